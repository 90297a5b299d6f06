# LM3: a busy reader left live owners off a page, and called it whole

**Found by** a model that tested the system at its limits, on real processes (`brink/busy-reader-drops-updated-owner`).

**How it showed.** While a node read 6,000 updated keys, 57 of 408 of its other answers lacked an owner who had just updated, and had no cursor.

**Cause.** A mark that one lookup raises hides the older version that another has gathered. [The newer record is remembered](r9-overlapping-lookups.md) for that case, but the table took no more once it had 4,096.
The reading then dropped the owner. If a quorum had answered, it took that to mean that the owner had shown its update to this reader alone, and gave no cursor.

**Fix.** The oldest update now makes room, so a lookup loses one only if 4,096 more come before it ends. And a page that lacks a hidden owner is no longer whole, whatever hid it. That also covers the 512 kept records and a gateway's marks in memory, which have no records.
The last page gets a cursor and the reason `newer_version`. A walk passes the owner, so that nobody can stop it, and ends with an error.

**What was rejected.** Counting every hidden owner would let one lying holder spoil all walks of a key, by showing a withdrawal of its own and later the version before it. So an owner whom under a third of the voters list still does not count when a quorum has answered.
That leaves out a last survivor's owner only if its update has also been pushed out of the table.

**Tests.** Those of `internal/dht/query/forgotten_test.go`. The first two overfill the table, before and after the update.

**Cost.** An owner whose record is saved can make a reader's walks end with an error, by showing it a newer version alone and then pushing that out of the kept records. All other records still come.
