# N3: members did not follow a bootstrap name to its new address

**Found by** a tester of home networks, on real processes.

**How it showed.** A small community was down for about 40 minutes after its one reachable node had moved, although its DNS name had followed.

**Cause.** Names were looked up again only while the node's role was `joining`. A node keeps its role for as long as it lists anyone, silent or not.

**Fix.** They are looked up every 30 s while no peer answers, and otherwise every 10 minutes.

**Test.** `TestAClientFollowsItsOnlyMembersNameToANewAddress` in `internal/driver`. On real processes a member found records again 39 s after the move.

**Cost.** One DNS query for each name in 10 minutes.
