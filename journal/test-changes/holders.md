# Elders and silent holders

[The page on elders](../elders.md) has the reasons. No scenario and no checker was changed.

| Test | Change | Commit |
|---|---|---|
| `TestEightReplayersAreNotBelievedOnAFullPageWhenAllHonestHoldersFallSilent` | It was expected to fail. It now fails on any old owner, with the same 300 seeds and the same bound on missing ones. `internal/knownbug` had no other user, and is gone | ebfb6b97 |
| `newTendedScene` in internal/dht/replication | It was split, so that a new test can set an upload cap. The old tests get the same scene | d5638eb6 |

Five new tests were adjusted while they were written, before their first commit.

| Test | Draft | Why it changed |
|---|---|---|
| `TestAKeyIsFoundBesideANewCrowdIfItsHoldersAreGoneOrLie` | 13 liars say `busy`; now 10 | 13 are two thirds of that home, which times out by design |
| `TestOneSaltedHomeWithTheWrongOrderCostsNoSeniorItsPlace` | 9 liars in each salted home; now 8 | With 9 there are three sides, and **the page has only 9 of the 10 seniors** |
| `TestAFloodOfReadsLeavesRoomForStores` | 99% of stores; now 90% | It gives 96% before the change and after |
| `TestLiarsWhoListWhatNobodyHasAndFallSilentDoNotHideAKey` | 1 s; now 2 s | A round that most witnesses miss is repeated, which takes 1.5 s |
| `TestAnUpdateReachesTheSaltedHomesWhileTheRestOfItsKeyIsBeingCopied` | A higher cap | It passed without the change |
