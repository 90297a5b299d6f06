# What the audit found

[The audit](../audit/README.md) is a client that was written from the documents alone. The numbers are those of its findings.
Each cure has a story test in `internal/peer` that failed before it.

| | Found | Cause | Cure |
|---|---|---|---|
| 1 | An answer of several pages lacked an owner who updated meanwhile | A later page showed the update and raised the mark. That dropped the version on the first page, and the cursor skipped the new one as a repeat | The peer keeps the updates of the last 10 s, and gives one in place of the version that it outdates |
| 2 | A failed publish without `renew` ended the renewal before it | The intent was replaced when the call began | Such a call replaces it only once saved, and on disk before it returns |
| 3 | An owner on an old disk undid its withdrawal | A renewal counted upwards past any version that it had forgotten | The first renewal after a start goes by any version that is later than the intent on the disk. If it shares another key's walk, it asks 5 holders first |
| 6 | Nodes that only replies can reach said that they serve | One that had talked to everyone went by whether it saw a NAT. One on an empty disk took its last life's acquaintances for strangers | A probe also brings a Knock from a new port, and both cases wait for one |
| 7 | A node served without records that it was closest to | It caught up with 10 neighbours drawn at random, and so missed the few left in a deserted region | It takes the nearest to 10 evenly spaced points |

**Options not taken**, none of them measured. For 2, to keep trying the failed call: with a short lifetime, that too ends a saved
record after telling the caller no. For 6, to probe before talking to anyone: that delays every newcomer, and does nothing for the
empty disk, whose NAT is still open to all whom it could be introduced to.

**Real**, seed 2, one run before and one after. Other changes came between the two commits.

| | e643598 | ef42711 |
|---|---|---|
| answers that lacked a live record after a calm minute | 20 | 0 |
| withdrawn or changed offers returned, signed anew from an old disk | 937 | 0 |
| `false_serving` | 9 | 0 |
| `paged` | 98.59% | 100% |
| `behind` | 4 | 10 |

**That run failed.** All 10 are one node, which finished catching up 0.3 s after 30 others had left without a word. They made it
6th to 8th closest to 8 keys, for which it had been 31st to 35th. No node can know of a silent departure at once, so the check was wrong,
and [has been replaced](#the-check-for-catching-up).

**Simulated**, the cures cost nothing that shows: p99 of lookups went from 810 to 800 ms in `promise-1k`, and from 3,779 to 3,710 ms in
`bad-night`. A real devnet of 50 serves in 1.4 s.

**What is left.** A record does not say whether it was to be renewed, so an owner on an old disk renews a later offer that was meant to
run out, if it is still live or names the same addresses. Once holders have forgotten a withdrawal, nothing contradicts the old disk. And
a NAT that lets in every port of a known host passes the Knock, so after a quick restart on an empty disk it still fools its node for
some minutes.

## The check for catching up

`behind` asked a node that begins to serve for the records that it was among the 8 closest to at that instant. It now asks for the
closest 20, counts peers that left in the last 3 s, and gives 60 s for the records that only those peers excuse. The six old histories,
all real, were judged by both:

| Commit, seed | Old | New: lacking at once | New: not shown within 60 s |
|---|---|---|---|
| about 03a6af5, 1 | 0 | 24 | 0 |
| about 03a6af5, 2 | 4 | 24 | 3 |
| about 03a6af5, 3 | 0 | 8 | 0 |
| e643598, 2 | 4 | 20 | 13 |
| e643598, 3 | 0 | 0 | 0 |
| ef42711, 2 | 10 | 0 | 52 |

The last column says nothing of the node. Those runs asked for no list after a minute, and the check does not pass what it cannot see,
so only a new run can settle it. Of the last row's 10, 9 are among the 52, and one was let off.

Of the other 8 old breaches, 7 remain. In the eighth the node listed four copies of one record, one of them newer than was required, and
the audit had gone by the last in the list. It now goes by the newest, since the list does not say which home a copy is for.
