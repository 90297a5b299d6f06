# What the roll call backs

[The roll call](roll-call.md) first backed only a member's "not found" and a record's "saved". This page is about the rest: light clients, spot checks, caches, settled records and withdrawals.
Every figure is simulated, from one seed.

## Light clients

A light client has no list. It went by its own requests, which show nothing if most of a key's holders are on its side.

**It now draws cells of the key space,** of 9 to 18 expected members each. Its lookup's directory peers name who stands there, and it pings those. It draws 16 cells, and 64 if the outcome is in doubt.
It counts answers for each unit of space. So a lying directory peer can only lower the count, and two for each cell are enough to begin with.

| Option | Why not |
|---|---|
| A whole lookup of each of several other homes (not built) | By arithmetic each takes 21 requests for lists, where a cell takes 2 |
| The share of the named members who answer (not built) | It has less sampling error. But liars could leave the far side out of their lists, or name dead IDs |
| Asking members whether their own calls pass (not built) | Their last call may be from before the partition, and a new one for each stranger would amplify traffic |
| A panel for every page of providers | See the second row below |

These are the lookups of saved keys by light clients in `light`, cut down to 3,000 nodes and 60 lookups a second. Each client is started for one lookup, beside a fifth of mixed attackers.

| Design | Median | p99 | Bytes |
|---|---|---|---|
| The old sample | 711 ms | 2,609 ms | 76 kB |
| A panel for every page, from 4 cells up | 2,066 ms | 4,756 ms | 205 kB |
| **Among over 128 members, none for a first page with records** | 693 ms | 3,867 ms | 86 kB |

The last is chosen. Such a page has a cursor and the reason `unverified_network`, and a caller who follows that gets a roll call. By the first two rows a panel costs about 130 kB and 1.3 s. Absent keys always take one.

These are with light clients only, and a fifth of the keys absent. The bytes are the lab's figure for a saved key.

| Attackers | Design | Saved keys within 5 s | Their p99 | Bytes | Absent keys settled | Their median |
|---|---|---|---|---|---|---|
| Mixed | The panel | 99.9% | 3,193 ms | 97 kB | 99.6% | 1,872 ms |
| Silent | The old sample | 99.1% | 3,498 ms | 55 kB | 98.4% | 703 ms |
| Silent | The panel | 99.0% | 4,575 ms | 153 kB | 85.1% | 2,766 ms |

Beside a silent fifth only 68% answer, and even 64 cells often cannot tell that from 60%.

What is left:

- Cells are drawn from the key's zone. An attacker who puts far more than a fifth of IDs into one zone, of 4,000 members or more, counts for more there.
- Without a voucher, the size is the link's unless most directory peers give more. So the bar is too low if the network has grown since, and liars are most of them.
- Members who are short of their rolls do not count. So absent keys time out for some minutes while a network shrinks.

## Spot checks and caches

A spot check of a whole page now calls the roll beside its three requests, wherever a full lookup would. Readers of caches had called it all along, by accident: no cache's answer was noted as having a page, so every group counted as empty.
They now call it as readers of holders do, which spares a hot pointer the call. Gateways and shards needed no change.

A cached page can still lack an owner who came in the last 30 s, which is the open bug [cached-whole](bugs/lookups/x-cached-whole.md).

## A small side settles nothing

A reader must hear **over a third of the roll** to call a record the newest. It looks the key up as before, with all its retries and follow-ups, and then hands the page over as unconfirmed.

Its own requests stand in for the call if they clear the bar by three standard deviations, which takes about 15 of 24 holders. By arithmetic that fails for 1 lookup in 1,000 on an ordinary day, and for a fifth beside silent liars. Only those call the roll.
A newcomer that waits for the list of a network of over 128 members goes by the density of the replica set, as before.

**Why not two fifths.** With half of the members off, and 15% of the rest dead or blocked, 42.5% answer. A full panel needs 44.6% to clear two fifths, and 37.7% to clear a third. A third is also the most that the Sybils can be.

These two histories look alike, and are what is left. `TestFiveOfTwelveWhoAreLeftLookLikeFiveWhoAreCutOff` plays both.

| | Half are off | A partition |
|---|---|---|
| What happens | Seven of 12 stop, or six stop and one is blocked from the reader | Seven are cut off. With one liar who answers on both sides, they save an update |
| What the reader hears | Five members, who have the record | The same five, who have the version before |
| What it owes | A settled answer, since saved keys must work with half of the members off | An unconfirmed one |

The brief's own promises hold in both, since freshness is owed only on a healed network. So this is a choice between two of our own promises, and a bar of three fifths would make the other one.

**What it costs.** Once two thirds of the members are gone for good, every record is unconfirmed until the roll falls. That takes the longest lifetime, or `lanternway forget`. So is every record during a shift of a third of a club or fewer.
An unconfirmed page has no cursor, so only 20 owners of a key are shown at a time. An IPNS name is never returned unconfirmed, and so cannot be resolved meanwhile.
Members who are still new do not count, so the same holds if newcomers have replaced two thirds at once.

`last-signer`, cut down to 1,000 nodes and 5 keys, is no worse: all 1,729 lookups of those keys settle, with a p99 of 4.7 s in place of 5.1. There most of the network lives on.

A reader's sample can be fooled by IDs that are placed around the key, which weigh as a full replica set. In a large network it also errs by chance, about 3 times in 1,000 for a side of just a third.

## Withdrawals

A withdrawal takes the writer's roll call like any record. A failed call has its own error, `quorum.ErrOutnumbered`.

## Soak seeds

98 fresh seeds of up to 100 peers ran on the first build of the roll call, under the checker without its excuse for partitions: 54 ordinary ones, 8 at home and 36 at night. None had a wrong answer.
Seeds 2810000 and 2810024 ended with `lost` records, which were unconfirmed as `holders_catching_up` long after most members had come back on backups. That is the open fault of seed 2083171. Seed 810073 stormed while its network was being founded, and passes since.

186 more, of up to 50 peers, ran on 50254a65, which has all of the above: 141 ordinary ones, 12 at home and 33 at night. Eight failed. None was `stale` or `false_saved`.

| Seed | Result | Cause |
|---|---|---|
| 830180 | 111 `denied` | **The liars are a fifth of the peers, and 6 of the 22 members,** since a third of the honest peers are behind NATs. With their help both sides of a partition pass, with 15 and 13. The bars allow for a fifth of the members, and the brief for a fifth of the IDs |
| 840025 | 15 `denied` | In the one that was traced, the saved version had expired during a partition, and its owner had renewed it on the smaller side. The history has no renewals, so the checker takes such an owner for live and saved. It needs to know whether a renewal was called saved |
| 2830010 | 2 `denied` | Four fifths of the members had just come back on backups, and only liars could answer for the key. Commit 6c279caf denies 3 |
| 2830034 | 1 `denied` | All members went back to backups 2 s after the save. Commit 6c279caf denies 2. This was not traced further |
| 1830010 | 17 `lost` | Half of the members had died, under heavy churn, and records were unconfirmed as `network_split`. Probably newcomers made up for them in the checker's count, and not in the roll call's |
| 1830017 | 9 `lost` | A reader's calls broke at once after clocks had jumped. This was not traced |
| 1830004, 830096 | Storms | The first has the lowest upload cap, and storms at 6c279caf too. The second was not traced |
