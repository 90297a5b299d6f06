# The audit of the present core

[The audit](../lab/audit/README.md) is a separate client. It records what real nodes are asked and what they answer while they fail under load, and holds that
record to the promises. It was written for [the first core](audit.md). This page is about extending it, by someone who wrote neither core, and what that found.

**It does not pass.** Eleven faults are mended. [Those that are open](#what-is-open) include stale answers and false receipts under overload.

## The promises, and how each is checked

[audit/PROMISES.md](../lab/audit/PROMISES.md) has the exact rules and their excuses. A name in `this type` is a line of the report. Those in bold are new.

| Promise | Source | Check |
|---|---|---|
| Saved means receipts from 8 of the closest 20 reachable peers | the brief | `false_saved`, `unready` |
| A saved record stays findable while one signer survives | the brief | `lost`, `forgot`, `short_keep` |
| No forged or expired record, early ones included | the brief | `forged`, `expired` |
| No lower number than a client has seen, across restarts | the brief | `rollback`, `revived` |
| An update is seen after 60 healed seconds | the brief | `stale` |
| 99% of lookups succeed within 5 s, also for newcomers and behind NATs | the brief, promises | `skewed`, `even`, `flash`, `newcomer`, `nat`, `paged`, `peer` |
| Calls end by their deadlines, and publishes get saved | promises | `overdue`, `publish` |
| A peer that returns catches up before it speaks, and recovers by itself | promises | `behind`, `not_serving`, `false_serving`, `crashed` |
| The API is as described | API | `interface` |
| A hot key is served well, and caches are at most 30 s behind | caches | **`hot`, `old_cache`** |
| The first providers stay on the first page, and later ones have an equal chance | promises | **`senior`, `unfair`** |
| Overload costs only time, and ends with its cause | promises, overload | **`hasty`**; every other rule binds meanwhile, and every rate from 60 s after |
| A restart that reuses its lists is as right as any peer | overload | **`woken`**, `stale`, `false_saved` |
| A stopped node is offline within 65 s, a running one never, and those online come first | online | **`false_online`, `false_offline`, `presence`, `online`** |
| With under 8 holders a record is findable at once, and saved when the eighth comes | founding guide | **`few`, `unfindable`, `left_unsaved`**, `false_saved` |
| A batch goes on across a restart | join guide | **`unfindable`** |
| A full store evicts nothing, and has room for an owner who holds little | promises, design | **`beside a hoard`**, `forgot`, `lost` |
| A failing disk gives no false receipt, and needs no restart | protocol, troubleshooting guide | `forgot`, `rollback`, `behind` |
| The status names overload, a failing disk and too few peers | overload, troubleshooting guide | **`unsaid`** |

**Not checked:** anything that takes an attacker, more than one zone, hours, or a real power cut; bounded upkeep; and the tracker, the IPFS router and the commands.

The old script is now the play `storms`, and for a given seed is the same as before. `rush` adds a key that is read 165 times a second, starved processors, thin
uplinks and failing disks. `founding` is a community that grows from one holder to twelve. `caches` is a rush among 220 members. I had meant `rush` to test caches, and
learned only from its first run that a network of under 192 members uses none.

## Results

All runs are **real**, on a shared machine of 32 cores whose load was between 20 and 500. "Late" counts the seconds in which the audit's own wire was over 250 ms behind.

No answer in any run was forged, expired or rolled back, no node crashed, and none that had stopped was called online for too long.
"Cures" are those of the next section that the node had. Counts are of records, and one answer can have several.

| Play, seed | Cures | Late | `even` | `hot` | Broken |
|---|---|---|---|---|---|
| `storms` 31, the audit as it was | none: cfbaa7e | 0 | 100% | | `lost` 1, `forgot` 13, `behind` 77, `paged` |
| `storms` 31 | all but 4 | 0 | 100% | | only the new `unfair`, 10 |
| `founding` 51 | none | 0 | 100% | | `unfindable` 717, `false_saved` 1; the stores were not filled |
| `founding` 51 | 1, 2, 5 and 7 | 0 | 100% | | none, but `beside a hoard` was not tried |
| `founding` 51 | all but 4 | 0 | 100% | | **none** |
| `founding` 52, 53 | all but 4 | 1, 0 | 100% | | `behind` 14, and 6 |
| `founding` 52 | all | 1 | 100% | | **none** |
| `founding` 53 | all | 0 | 100% | | `behind` 1; `beside a hoard` was not tried |
| `rush` 51 | none | 8 | 99.97% | 99.94% | `stale` 534, `old_cache` 537, `hasty` 5,599, `false_saved` 1, `behind` 170, `unfindable` 841, `interface`, `overdue`, four rates |
| `rush` 51 | all but 4 | 14 | 97.57% | 96.70% | `stale` 176, `old_cache` 204, `hasty` 4,805, `false_saved` 2, `lost` 1, seven rates |
| `rush` 52 | all but 4: 2a24554 | 27 | 93.83% | 96.07% | `hasty` 525, `behind` 336, `lost` 17, most rates |
| `rush` 53 | the same | 56 | 90.64% | 83.56% | `hasty` 349, `behind` 253, `lost` 38, `overdue` 14, most rates |
| `caches` 51 | 1, 2, 5 and 7 | 189 | 81.98% | 61.19% | `stale` 7, `old_cache` 7, `hasty` 225, `behind` 35, `false_offline` 4, `lost` 1, `not_serving` 19, `interface`, `overdue`, all rates |
| `caches` 51 | all but 4 | 385 | 55.47% | 44.88% | Most rules. The wire shed 53% of all packets, which is an outage that the history does not show |
| `caches` 52 | all but 4: 2a24554 | 330 | 76.03% | 68.59% | `hasty` 246, `behind` 203, `lost` 17, `false_offline` 2, `overdue` 1, all rates |

Other work on the core landed between these runs. During seeds 52 and 53 of `rush` and `caches` the machine had up to 19 times more to run than cores. So their rates, `lost` (the cases that I read are
runs of time-outs and refusals) and `overdue` do not tell the machine from the node. That does not excuse `hasty`, `behind` or `false_offline`.
**`caches` has not had a fair run,** and has had only two seeds.

## What was mended

Each has a test on virtual time that failed before its cure.

| | Found as | Cause | Cure |
|---|---|---|---|
| 1 | `lost`, `forgot`: a record saved for an hour was gone after 2 minutes | Its owner came back on an old disk, took up the later version, and renewed it with the earlier offer's lifetime of 36 s. Then it lost its disk | A renewal lasts as long as the version that it replaces |
| 2 | `behind`: a newcomer served without 74 records | The dead stay listed. It had tried only 12 of those beyond its neighbours, and so did not know that their keys were its own | Catching up pings everyone whose death would matter |
| 3 | `behind` | A node whose disk refused every write counted its sessions as whole | Such a round does not count |
| 4 | `behind`, beside a hoard | A round ended after its minute with thousands of records still coming | It is repeated if the store grew by half |
| 5 | `unfindable`: 717 answers | An offer with `renew` false was called findable, and seconds later the offer before it was signed anew over it | An offer that is called findable replaces the intent, as a saved one does |
| 6 | `unfindable`, under overload | A node that heard 1 of 100 members called its record findable | Where 8 or more are listed, most must have signed |
| 7 | `false_saved`: "saved" among 7 holders | An owner on an old disk called a withdrawal saved that it had merely found | It offers that version, and goes by the receipts |
| 8 | `peer`: a wrong port for the rest of the run | A node on an old disk trusted its saved address record, though the holders had a later one | The address record is signed anew after each start |
| 9 | `hasty`: pages and whole listings lacked owners | A reader dropped what most holders had listed if they were slow to show it, and ignored their late replies | Under strain it waits for those, or times out |
| 10 | `interface`: 21 records for a limit of 20 | A dead version took no place, and was then replaced by an update that the reader had seen | The page is cut to its limit |
| 11 | `false_saved`: a newcomer passed over 13 of the closest 20 | **Inferred, not proved:** it took its young list alone for the rings | It asks the listers too |

The cures changed the order of random draws, and three older tests then failed that had passed by luck. None of them was changed.

- Of neighbours who restart together, one refused to compare until its first tick. That test failed on 66 of 100 seeds, before and after. It now fails on none.
- A request from before a member's return timed out after it, and marked the member silent again.
- In soak seed 794 the last member left was an owner, and answered with its own old version. Signing now replaces the copy that the owner holds.

## What is open

This is how things stood then. [R13](bugs/overload/r13-overload-on-real-nodes.md) says what has become of it. The first two are reproduced on virtual time. The causes of the rest are read from histories and code.

| Found as | What happens |
|---|---|
| `stale`, `old_cache`, `hasty` | **A reader whose own uplink is full takes everyone for dead.** Its echoes are dropped and not delayed, so it sees no overload, and sends up to 1,400 packets for a lookup. It settles on its own stray copy or a far ring's, minutes out of date. All 80 stale lookups of the second `rush` 51 were by throttled readers. On virtual time it begins after 30 s, and in that run within seconds, while the key's home was starved too |
| `false_saved` | **A publisher passes over a home that has just become slow.** With 14 of the closest 20 late and 40% of the listed members gone, it is "saved" by others within 2.3 s. Three tries make a member unreachable, and polls of the whole network do not show a local fault. A member would have to be silent for as long as the polls wait before it counts as gone |
| `hasty` | While a key's home is starved, readers still settle on pages that lack owners. Cure 9 helps only a reader that knows itself to be strained |
| `behind` | On a very busy machine, newcomers after the exodus again serve with too short a radius. Probably their roll call marks nobody, since silence does not count under strain, and the round ends all the same |
| `unfair` | After the storms, 10 owners of one key were on first pages half as often as their share. Probably their copies came by repair, and all such owners count as one source. That is the price of [the subnet rule](pages.md), and the promise does not mention it |
| `false_offline` | A running member whose replies take over a second is called offline, since its witnesses wait no longer. Six of 15,000 checks in `caches` |
| `behind`, 1 | A full store declines a hoarder's own saved record, and serves without it. The quota and the promise to catch up disagree here |
| `woken`, `newcomer` | A node that has just started turns lookups away as busy at 7 to 10 a second: 11 of 187 in the second `rush` 51 |
| rates after the exodus | Lookups time out for about 40 s in the later runs of `rush`, and did not in the first. A busier machine and changes to the core came together, so it needs a quiet run |

An old disk is also still trusted for provider records that name the owner's own address, until their next renewal. A hoarder that is over its share is told only that its call timed out.

## Changes to the new checks after they had run

The old checks are as they were, but for a starved node's stall of 3 s in `expired`, `overdue` and the polling of roles, which `storms` never has. These were my own mistakes, and want a second reader.

- The script made ports above 65,535, which the node rightly refused.
- `hasty` blamed an answer that ran out of time between pages and had a cursor, which the Go API describes. `overdue` left out the 2 s that `online` may add.
- `overdue` took a squeezed process to stall for at most 3 s. With 278 on one core, even a refusal took 24 s. Its time now runs from the end of the squeeze, and the report counts those calls.
- One hoarder was too slow to fill the stores, so there are three. A refusal now counts by its first 10 s, since the hoarder's calls end only at their deadline.
- Holders beyond the home were taken for caches under overload, which only inflated how often `old_cache` was tried.
