# After going back to an earlier release, a node remembered no peer

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A node whose link's peers had left was cut off for good under 3bba735, and a founder served as a network of one.

**Cause.** N6's fix put the lists where earlier releases do not look. The one entry that they read was empty once 16 members were listed.

**Fix.** That entry also has 16 members from all over the zone. This release leaves out those that it lists when it reads them.

**Test.** `TestAnEarlierReleaseIsLeftSomeMembersToJoinThrough` in `membership` failed before.

**Cost.** About 1 kB on disk.
