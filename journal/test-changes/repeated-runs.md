# Tests changed after the repeated runs

[The runs](../repeated-runs.md) have the causes. No bound, workload or seed has changed. These changes have had no second reader yet.

| Test | Before | After |
|---|---|---|
| `TestMostOfASmallNetworkOutweighsThePolls` | "The reader is strained" stayed open with 12 of 20 answers | **The product's rule has changed.** It stays open if the strain is the reader's own backlog, or if only 10 answer. It settles if the strain is only from peers, and 12 have answered in time. [The reason](../bugs/overload/warnings-outweigh-a-majority.md) |
| `TestEveryCallerOfABusyNodeGetsItsMarksItsBlocksAndItsOwnPublishes` | The lookup after a publish failed the test with any error | It is repeated after `ErrBusy` alone. The first that the node takes must succeed, and show the publish |
| `forgeries_through_*` and `a_resume_during_a_stop` | Any failure of `find` meant "not found". So a time-out failed a check that a torrent is found, and passed one that it is not | Only exit code 1 means that. After 3, a time-out, the lookup is logged and repeated. Any other code fails the test |
| `a_resume_during_a_stop` | Slept 3 s for the announces to be answered | Waits until qBittorrent shows each tracker as working, with no announce under way |
| The same, and `asleep_and_moved` | Went on as soon as SIGSTOP was sent | Waits until the kernel reports the node as stopped |
| `magnets,_find_and_scrape` | Read qBittorrent's count of seeders once | Waits for it with `timed`, as the story's other steps do |
| `TestScripts/long` | Killed the node 7 s after `provide` began | Also waits until `provide` reports progress. A command waits only for a node that has answered it before |

The first two follow failures of these runs. The others follow rarer ones at 48d5d43a, whose causes were inferred and did not show again.

`a_resume_during_a_stop` keeps its other sleeps. They give qBittorrent and the node time to act where neither shows that it has.
If one is too short, the story misses the race that it is meant to bring about.
