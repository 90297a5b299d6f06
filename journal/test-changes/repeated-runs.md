# Tests changed after the repeated runs

[The runs](../repeated-runs.md) have the causes. No bound, workload or seed has changed.

| Test | Before | After |
|---|---|---|
| `TestMostOfASmallNetworkOutweighsThePolls` | "The reader is strained" stayed open with 12 of 20 answers | **This change has been undone.** It stayed open if the strain was the reader's own backlog, or if only 10 answered. It settled if the strain was only from peers, and 12 had answered in time. [The reason](../bugs/overload/warnings-outweigh-a-majority.md) |
| `TestEveryCallerOfABusyNodeGetsItsMarksItsBlocksAndItsOwnPublishes` | The lookup after a publish failed the test with any error | It is repeated after `ErrBusy` alone. The first that the node takes must succeed, and show the publish |
| `forgeries_through_*` and `a_resume_during_a_stop` | Any failure of `find` meant "not found". So a time-out failed a check that a torrent is found, and passed one that it is not | Only exit code 1 means that. After 3, a time-out, the lookup is logged and repeated. Any other code fails the test |
| `a_resume_during_a_stop` | Slept 3 s for the announces to be answered | Waits until qBittorrent shows each tracker as working, with no announce under way |
| The same, and `asleep_and_moved` | Went on as soon as SIGSTOP was sent | Waits until the kernel reports the node as stopped |
| `magnets,_find_and_scrape` | Read qBittorrent's count of seeders once | Waits for it with `timed`, as the story's other steps do |
| `TestScripts/long` | Killed the node 7 s after `provide` began | Also waits until `provide` reports progress. A command waits only for a node that has answered it before |

The first two follow failures of these runs. The others follow rarer ones at 48d5d43a, whose causes were inferred and did not show again.

`a_resume_during_a_stop` keeps its other sleeps. They give qBittorrent and the node time to act where neither shows that it has.
If one is too short, the story misses the race that it is meant to bring about.

## The second reading

A model that had written none of these changes read them, and tried the two changes of the reader's rule.

| Test | Verdict |
|---|---|
| `TestMostOfASmallNetworkOutweighsThePolls` | **The old case was right, and is back.** The change of the rule is undone, with its own test |
| `TestEveryCallerOfABusyNodeGetsItsMarksItsBlocksAndItsOwnPublishes` | The old one was wrong, since `ErrBusy` is a documented answer. As strict on the first answer |
| `forgeries_through_*` and the lookups of `a_resume_during_a_stop` | Stricter on the answers, since a time-out no longer passes for "not found". A single time-out of a torrent that is there is now only logged |
| The other waits of `a_resume_during_a_stop`, `asleep_and_moved` and `TestScripts/long` | As strict. Each waits for what the story had assumed, and no assertion has changed. `asleep_and_moved` was only read |
| `magnets,_find_and_scrape` | It demands the same count, within two minutes and no longer at once. Nothing promises when qBittorrent shows it |

### A majority under strain

The change spoke of warnings, but it also waived polls that show the members to be slow. Those polls draw a crowd no more often than the space that it stands in.
So they were what stopped placed IDs that are most of those asked.

This was simulated with 26 members that answer 12 s late, 32 prompt IDs that are placed around the key, and a reader behind a NAT. Four seeds ran with each rule, for 15 s of lookups.

| The placed IDs | Wrong answers before the change | With it |
|---|---|---|
| Replay an old version | 1 of 9, and none on three seeds | 17 of 21, and some on every seed |
| Say that there is nothing | 12 of 18 | 11 of 20 |

The other lookups timed out. With 20 members and 24 placed IDs, nearly all answers were wrong under both rules. So the rule before [has a hole too](../bugs/lookups/x-placed-and-slow.md), which the change widened.
Real nodes showed that hole, and no difference between the rules: 5 of 60 lookups said "not found" without the change, and 3 of 60 with it. Replays were not tried there.

Without placed IDs the change let nothing more through. In 24 simulated histories, 8 of 20 members had saved a version and were then slow or silent, and 4 of the others lied. Each history had wrong answers under both rules or under neither.

### A list that comes of age

This change stays. It lets a lookup do what one that begins a moment later may do anyway. A reader was restarted among 16 members, whose honest ones were slow, with 4 of them lying or with 12 or 20 placed IDs.
All 120 simulated lookups ended the same way with the change and without it. Only some of them began with a young list.

### The tracker

The tests of both fixes fail when the fix is taken out. The stories with qBittorrent, Transmission and aria2 passed once each: only uTP, the bare magnet link, the three forgeries, the magnets and the resume during a stop.
One run cannot show a refusal of 1 in 256, and aria2 was not made slow in it.
