# Members whose routers filter IPv6 were taken for gone

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** With no fault, users who had IPv6 said "Too few peers" among 8 serving members. Their records were not saved when the eighth came, though a new call was.

**Cause.** A peer polls in both IP versions, and a miss at either of a member's addresses counted as its silence. Most routers let in only replies in IPv6.

**Fix.** A miss counts only at the address that the peer uses for that member.

**Test.** `TestMembersWhoseRoutersFilterIPv6AreNotTakenForGone` in `internal/dht` failed before. The tester's script passes.

**Cost.** None is known.
