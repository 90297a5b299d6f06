# Two islands on one LAN could take an hour to merge

**Found by** a tester of the operator's tools, by reading. It was then shown on virtual time, and not on real processes.

**How it showed.** Two groups that had each founded the same network stayed apart, although one member of each had found the other by mDNS.

**Cause.** A peer on the LAN was compared with once, when it was first found. If that request was lost, or another visit was under way, nothing tried again.

**Fix.** A peer that has joined calls on one of its LAN's peers about once a minute, and compares lists with it if it is not listed.

**Test.** `TestIslandsOnOneLANMergeThoughTheirFirstMeetingIsLost`.

**Cost.** One Ping a minute for a peer that has found others on its LAN, and one Sync if that peer is a client.
