# Breaking the core after the census, testimonies and shards

This is an independent check of the changes since 676ef0fa. It ran on real processes on six cores, unless it says otherwise.

## What is promised, and what checked it

| Promise | Check |
|---|---|
| The four of [promises.md](../docs/promises.md), and those about deadlines, renewals, watches, libraries and unconfirmed records | `history-5/load5.py`, unchanged, with all 39 rules |
| No side of a partition denies what the other has saved | `split` in `history-6/stories.py`, whose stories are [now scripts of their own](scripts.md#where-they-went) |
| Members on empty disks do not deny records on the word of under a quarter | `emptied` |
| A shared reading is as fresh as the caller's own | `sharing` |
| Marks, blocks and a node's own records hold across shards | `shards` |
| A pass in place of padding fails no call when an address changes | `moving` |
| A last survivor is found though it is slow, for one owner or many | `slow` |
| One honest lister gives a writer the whole replica set | A variant of `TestOneHonestListerGivesAWriterTheWholeHome`, with mock peers |

`forget` was not tried, and no story had several zones.

## Histories

Each had a fresh seed, 36 nodes, 20% liars, 5% blocked pairs, 1% loss and steady churn. The shares are of single calls on a healed network that failed or took over 5 s, where 1% is promised.
Three ran side by side. Builds and tests shared the cores in the first round. In the second the cores were at least 19% idle for nine minutes, and **then nearly full for the last seven.**

| Faults | Build | Seed | Saved keys | Absent keys | Publishes | Broken rules |
|---|---|---|---|---|---|---|
| kill, pause, cut, old, empty, owners, all | f2446255 | 5147836 | **4.1%** | **6.4%** | 0.5% | `overdue` 9, `success`, `watch_behind` 5 |
| | 9b8356d7 | 9509849 | **4.3%** | **6.2%** | 0.2% | `expired` 1, `overdue` 1, `success`, `watch_behind` 2 |
| starve, power, late, squeeze, wave, deaf, loss, with placed IDs | f2446255 | 1846443 | 0.2% | 0.5% | 0.2% | `short_page` 8 |
| | 9b8356d7 | 7581584 | 0.2% | 0.5% | 0.1% | `senior` 3, `short_page` 15, `watch_behind` 5 |
| empty, cut, exodus, move, blackout, stall, suspend | f2446255 | 1476241 | **6.8%** | **48%** | **1.8%** | `lapsed` 3, `overdue` 1, `short_page` 17, `success`, `unsettled_form` 86 |
| | 9b8356d7 | 5675355 | **3.7%** | **36%** | **3.1%** | `lapsed` 3, `short_page` 26, `success`, `unsettled_form` 235, `watch_behind` 6 |

- In the first pair nearly all failures are `holders_catching_up` after every node has restarted, and last until the run ends. By reading, nobody has stayed who could outvote the liars who owe.
- In the third pair they begin with the exodus. Absent keys then mostly fail as `network_split`, and saved keys as too busy or `holders_catching_up`. In 1476241 each node's lookup traffic doubled, with a quarter fewer nodes.
- The `expired` record was noted 1.2 s after its expiry by the reader's clock, where the checker allows 1 s. It was a line of a bulk lookup, on full cores. The recorder may have been late, but that is not shown.
- `senior` is one first page of a light client, half a minute after a wave of joins. Placed liars had 14 of its 20 places, and it had a cursor. It was not traced, and looks like filled-home.
- The cases of `unsettled_form` that I read are bulk lines from a node whose disk is stalled. They have status 504 and a detail, but no reason.

## Whole pages in a partition

Forty honest members were cut in two, and ten liars answered both sides. Each side saved records, which the other then looked up. For over 30 s, pages came without a cursor and without the new owner.

A reader's polls are from before the partition for that long. Only an empty page was also held to the lookup's own requests, and a liar's decoy or an earlier owner made a page not empty.
Now every page is held to them, and an empty one takes a census if they show a fall by a fifth.

| Cut | Denials before | After |
|---|---|---|
| 20 and 20 | 20 of 120 | 5 of 240 |
| 18 and 22 | 12 of 120 | 6 of 120 |

The network was about 4 minutes old at the first cut before, and 3 after. One of 85 s had 22 denials in 120 before.
On an ordinary day more lookups now read a second page: 80 of 1,886 where it was 10 among 120 simulated peers, and 87 of 5,667 where it was 46 among 3,000. That costs two packets a lookup. The p99 of saved keys did not rise, and that of absent keys went from 500 to 548 ms among 3,000.

What is left is `first-seconds` in [the open bugs](../docs/bugs.md). The lookup's 24 requests show nothing if most of the key's holders are on the reader's side.

## Empty disks

Eighteen of 23 members came back on empty disks while the other five stayed off. Only the liars could have listed those five. Six liars are over a quarter of the rest, and about half of all lookups were denials until the five were back.

Five liars are under a quarter, and still caused denials in 3 of 6 runs. A log of each decision showed two ways.

- A lost member held the liars against those who had spoken, and not those whom it listed. One believed 2 of 7 while it listed 18. That is mended.
- A member that is not lost yet ends its first round while it lists 8, of whom 3 are liars, since the others are still joining. It cannot tell that from joining a community of 8. That is open.

Either way the member is then a witness for the next, and the whole island follows within a minute. I took the first for the only cause, but with it mended 4 of 12 runs still had denials. A member would have to take back its belief on finding that most of its neighbours are lost.

## What the older scripts and tests found

All 218 scripts were run at 36ba53fa, and 89 of them again at 60eb9a57. Four regressions came from changes that had passed the tests of their own subjects.

| Shown by | What happened | Cause | Cure |
|---|---|---|---|
| `far-survivor`, in 3 of 5 runs | A third of a last survivor's records stayed unconfirmed | The whole island now ends its loss at once, on a founder's word. It then waited for the dead owner, and the survivor's radius no longer reached most homes | Those who end a loss speak for the silent. 5 of 5 real runs pass |
| `late-peers-shown-offline`, in 6 of 9 runs | Newcomers called running owners offline | A check took its witnesses from a list of nine liars, and the list had grown by the verdict. The earlier census, which counted whoever was listed by then, had hidden that | A check goes by the lists at its start too. 8 of 8 real runs pass |
| `TestAReaderWhoseUplinkIsFull…` | A member that could reach one peer served old records after 10 s, where it had taken 27 | One answer counted as a quorum of those who answered, which spared it the second round | That takes eight. It now takes 30 s, and is then a last survivor as before |
| `TestACommunityInOneSubnet…` | Keys without records timed out | Probes sent only short names, and a list has only four members of a subnet | Whole names until a home's worth is known |

The first guess for `far-survivor` was lost records, since the script counts every status but 200 as missing. They were shown as unconfirmed all along. Keeping the survivor's earlier radius on disk was
not built: a founder that returns would then vouch for homes that it has not compared with.

`later-seeder-off-the-page` missed 1 of 20 downloads once, at a load of 250, and passed twice afterwards. That was not traced.

Two scripts no longer get through their set-up, and have adapted copies that pass, in `journal/bugs/scripts/adapted` at 4460e890. `small-side-stale` needs the smaller side of a partition to save. `restart-revives-expired-provide` needs a "not found"
after a night while one member is still off, which is the price of [the testimony rule](testimony.md) in a very ordinary case.

## What held

| Story | Result |
|---|---|
| `sharing`: 12 callers crowd a key while it is published and updated | 9,332 of 9,332 right |
| `shards`: own publishes, withdrawals and blocks, with three shards | 175 of 175 right. No rollback in 200 lookups after all holders went back to backups, though the shards had stopped by the end of that |
| `moving`: an address for each peer, for each datagram, or a new one every 3 s | 360 of 360 lookups and 45 of 45 publishes |
| `slow`: all holders but one die, and it is 0.28, 0.9 or 2 s late | 360 of 360 right, of which 5 took over 5 s |

A first form of `slow` paused the holders of one key after another. Repair spread the keys meanwhile, so it came to pause up to 49 of 64 members. Most lookups then timed out, and none was wrong.

If the only honest lister answers after its time, a writer hears 8 of the honest members, where a whole list gave it all. The same liars can already hide all of them by naming only Sybils, so I left that.
