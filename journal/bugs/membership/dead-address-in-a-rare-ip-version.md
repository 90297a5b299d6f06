# N4: an address stayed announced after it had died, if few members had its IP version

**Problem.** A member whose IPv6 had died could not tell that from the four other members having lost theirs, and in the second case it must go on serving. The two histories were thought to bring it the same datagrams.

**They do not.** Each datagram has a flag that says whether both versions work for its sender. It stays set only in the first history. So a member that is silent in a rare version is asked in the other, and its silence counts if the flag is set.
That costs one Ping in 6 s while the version is dead. The peer also does not take the address up again as a pioneer for 10 minutes after such an answer, or it would have at the next poll.

**Liars** can set the flag and stay silent. They could already make the version seem common with 8 IDs, and any request that comes in at the address keeps it.

**What is left.** With only two members in a version, both flags go off, and both keep their addresses.
