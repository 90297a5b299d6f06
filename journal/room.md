# Room that cannot be taken

A node holds records and high-water marks for strangers, in memory, and may not forget either early. This page is about who gets that room.
Memory figures are real. The others are counts from tests on virtual time, one run each.

## The problem
[The first quota](quotas.md) booked a copy to its owner, and to the host and subnet that sent it. An outside review filled a whole home from one address with 43 IDs, for three reasons.
The sender was not on disk, so a restart forgave it. Repair booked the hoard to the honest neighbour who passed it on. And longer versions had a lenient rule of their own.
The quota also counted signed bytes and not memory, and a reader's million marks could be used up by liars, after which it could not even publish.

## The store
Every copy is charged, at the memory that it takes, to the identity that caused it. An identity may take more only while its total is within the **share**, which is the same for everyone.
The share halves each time another 80th of the quota is used, until in the last quarter it is one short record. A key may take no more room than is left free.

**Who pays.** The owner, since its signature is the only thing about a copy that survives repair and restarts, and since an identity costs work while a source address can be forged.
But an owner does not sign the home, so anyone can replay an honest record to 340 salted homes. A salted copy is therefore charged to the peer that sent it, in an account apart from that peer's own records.

**Why it halves.** A step is 282 KiB. Crossing the one whose share is *s* takes 282 KiB / *s* fresh accounts, so each step needs twice as many as the one before, and the last quarter needs 20,000.
The obvious rule, a fixed fraction of the free room, lets each ID in turn take that fraction. The free room then falls exponentially in the number of IDs, and not with its logarithm.

| IDs, each taking all that it can in both accounts, in turn | none | 1 | 10 | 100 | 1,000 | 10,000 |
|---|---|---|---|---|---|---|
| Part of the quota used | | 59% | 66% | 70% | 74% | 97% |
| Short records that a new owner then has room for | 44,000 | 1,024 | 64 | 8 | 1 | 1 |

`go test ./internal/dht/storage -run 'Hoarders|Archivist' -v` prints these. The first column and the last pull against each other. With an eighth in reserve and not a quarter, an archivist had 62% of the store and not 55%, but 7,000 IDs took 99% of it.
We chose the attacker of 10,000 IDs over the largest archive. In a network of 50, one owner now has room for about 78,000 files. It was about 190,000, at more than 64 MiB.

**Longer versions.** There were three options.

| | Records in a store | If a longer version does not fit |
|---|---|---|
| Charge every copy at the greatest size | 26,700 | Cannot happen. But 10,000 IDs then fill the store, and an archivist gets a third as much |
| **Decline it** | 80,000 | The holder goes on serving the older version |
| Decline it, and keep a stub | 80,000 | The holder serves nothing, and refuses older versions |

A stub is the new version without its addresses. It was built first, since we would rather miss a record than return a stale one, and a review took it out. Holders fill alike, so an update that one declines is often declined by all.
It is then never acknowledged, the older version is still the saved one, and the stubs had erased it everywhere, which breaks the first promise. Nor did they prevent a stale answer, since any Sybil can replay the older version. Sizes are rounded up to 64 bytes, as the allocator does, so a usual record can gain an IPv6 address at no cost. A withdrawal is never longer, and always fits.

## Repair and salting
A quota is no use if repair stops working beside it. Each row is a test in `replication/abuse_test.go`, run on the code before and after.

| Attack | Before | After | The change |
|---|---|---|---|
| Ten holders are filled with different hoards. One then gets 20 honest records | 200 of 200 copies missing after 5 minutes; 175 with the new quota alone | 0 | A second session compares only the records of those who hold little |
| One owner updates 50 records every 10 s | 134 of 200 missing | 0 | The allowance for pulling counts updates as well as the store |
| The only neighbour answers every Pull with new versions, for 30 minutes | 20,020 Pulls | 1,716 | A neighbour who keeps replacing the whole store is rested |
| The same with new keys | 641 Pulls | 425 | Declined copies cost a session its credit. The old quota stopped one such neighbour too |
| One owner updates a record in a crowded home 100 times | 18,762 Stores to salted homes | 1,908 | Salting runs up a debt for the owner, paid off at 20 bytes a second |
| One owner stores 2,000 salted copies | 102 lookups an hour by each holder | under 60 | The same debt |

My first cure for the third row took away the session's credit. That punishes an honest neighbour who merely holds a restless owner's records, and the honest records beside them, so it now only waits longer between sessions.

## Marks
Forgetting a mark allows a rollback, unless something at least as strict takes its place. A **floor** is one mark for all of an owner's keys that have none of their own. With more than 100,000 marks, the owners who have the most give up their older half for a floor.
The floor goes to disk before the marks are erased. The peer's own marks are not counted and never folded, and raising a mark cannot fail for lack of room.

Two designs lost on paper. Dropping the oldest under one floor for everyone lets liars, whose records are always the newest, shut out every honest record. That is now only the last resort, above 25,000 owners.
Refusing new marks by the store's rule would leave an owner blocked for two days, where a floor is passed by its next renewal.

## Memory
`make full-store` gives a real node full marks and a neighbour, fills its store, restarts it, and updates records until the log is compacted. The figure is the peak resident size in MiB, with the program's text.

| | Records at the end | Most owners | Smallest | Largest |
|---|---|---|---|---|
| Quota of 25 MiB, filled | 47,000 to 91,000 | 56.5 | 56.0 | 57.9 |
| restarted | | **100.2** | **104.0** | **92.7** |
| restarted, reading entries one at a time | | 60.3 | 60.3 | **64.8** |
| Quota of 22 MiB, restarted | 41,000 to 80,000 | **65.8** | 54.4 | 58.5 |
| With a ceiling for the collector, filled | | 51.6 | 49.9 | 54.2 |
| restarted | | 55.2 | 56.0 | 56.5 |

I expected the smallest records to be the worst, and the filling to be the peak. It was the restart, and after that the garbage of compaction, which outruns the collector's pace by a different amount each time: three more runs of the 65.8 gave 56 to 60.
This node lists two members. Lists of full size take about 3 MiB more, which has not been measured together with a full store.

Copies were one sorted slice, which each insertion moved half of and each growth copied whole. They are now in runs of up to 256.

[The threat model](../docs/threat-model.md#room) says what an attacker can still do.
