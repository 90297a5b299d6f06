# R12: known liars chose who was on a first page

**Found by** the soak, in simulation: seeds 60240 and 64785.

**How it showed.** For minutes after a disaster, four of a key's 24 providers were on no first page at all. This had been put down to owners whose subnet is unknown (K11), but lifting that limit changed nothing.

**Cause.** A first page is an election among the replicas. The Sybils were most of those who were left, and listed the same 20 real owners to every reader. The reader had caught them forging, and still let them vote.

**Fix.** A known liar has no vote. What it shows is still taken, since a record is its own proof.

**Test.** `TestKnownLiarsDoNotChooseWhoIsOnAFirstPage` in `internal/dht`.

**Cost.** None. Sybils who are most of a home and have not been caught can still do it, as in K10.
