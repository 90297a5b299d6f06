# The audit of the present core

[The audit](../audit/README.md) is a separate client. It records what real nodes are asked and what they answer while they fail under load, and holds that
record to the promises. It was written for [the first core](audit.md). This page is about extending it, by someone who wrote neither core, and what that found.

**It does not pass.** Eleven faults are mended. [Those that are open](#what-is-open) include stale answers and false receipts under overload.

## The promises, and how each is checked

[audit/PROMISES.md](../audit/PROMISES.md) has the exact rules and their excuses. A name in `this type` is a line of the report. Those in bold are new.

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

RESULTS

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

OPEN

## Changes to the new checks after they had run

The old checks are as they were, but for a starved node's stall of 3 s in `expired`, `overdue` and the polling of roles, which `storms` never has. These were my own mistakes, and want a second reader.

- The script made ports above 65,535, which the node rightly refused.
- `hasty` blamed an answer that ran out of time between pages and had a cursor, which the Go API describes. `overdue` left out the 2 s that `online` may add.
- `overdue` took a squeezed process to stall for at most 3 s. With 278 on one core, even a refusal took 24 s. Its time now runs from the end of the squeeze, and the report counts those calls.
- One hoarder was too slow to fill the stores, so there are three. A refusal now counts by its first 10 s, since the hoarder's calls end only at their deadline.
- Holders beyond the home were taken for caches under overload, which only inflated how often `old_cache` was tried.
