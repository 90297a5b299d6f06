# Q2: six ways to "not found" went around the rule of evidence

**Found by** the model that wrote [the rule](q2-silence-taken-for-absence.md), a model that tested it, and the soak.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Caches denied a key on the small side of a partition, and a walk through caches forgot a gap | A group was only asked whether it was unsure, and a fill dropped its doubt if the page was full | A group must be `Whole`. If it only fell short of answers, an empty reading goes home | `TestCachesDoNotDenyAKeyOnTheSmallSideOfAPartition`, `TestAFullPageFromAnUnsureHomeIsCachedAsUnsure` |
| A first page in a crowd was always whole | The rule was skipped there | The elders have the seats. Without elders a salted home must be `Whole` | `TestANewCrowdDoesNotSpeakForTheSilentElders`, `TestAFirstPageInAnOldCrowdIsWholeOnlyIfItsSaltedHomesAreSure` |
| `soak-74` had 100 denials. Its clocks are up to 3 minutes off, and its records live for 3.6 | The reader's clock alone decided that a version had run out | Such a version is still not returned. But the page is partial if it may be live by the agreed time, or is on most voters' pages | `TestAFastClockDeniesNoRecord`, and the seed |
| What was saved in the other IP version was not found | Only a bridge that said "busy" raised a doubt | The doubt stands until a bridge brings an answer | `TestWhatIsSavedInTheOtherIPVersionIsNotDeniedWithoutABridgeThatAnswers` |
| An IPNS name was not found although its holders were unsure | `copiesOf` dropped the error once it had any copy, even a superseded one | It returns both | `TestAnOldCopyAmongUnsureHoldersDoesNotMakeANameNotFound` |
| Ten liars denied a key whose honest holders were silent | Two fifths of the seats were enough | At most 13 seats may be open | `TestTenLiarsCannotDenyAKeyWhoseHonestHoldersAreAllSilent` |

For the clocks, the agreed time alone left 5 denials, since it is a median of a few replies. Adding the pages of two fifths of the holders left 1. So the agreed time now has a margin, which is twice the median deviation of the polled clocks. That is nothing where clocks are set automatically, and a minority cannot stretch it.
A later page disregards a version in the last tenth of its lifetime, or most walks of a large key would end in an error under a clock that is seconds fast. It [no longer does](../clocks/x-later-page-omits-record.md) where most holders list that version.

## The last row only moves a line

Eleven liars beside 13 flooded holders send a reader just what 11 honest members do beside 13 who are silent Sybils, blocked or gone. The second must be answered for 99% of absent keys.
I measured where the line can be, on `promise-1k` with half of the lookups for absent keys, and with the lab's stallers changed never to answer. Each run is simulated, and has about 4,500 such lookups.

| Members who must answer | Absent keys answered, seed 11 | Seed 12 | Homes with so many liars, by arithmetic |
|---|---|---|---|
| 10 | not run | not run | 2.5% |
| **11** | 99.40% | not run | 1.0% |
| 12 | **98.95%** | 99.65% | 0.4% |

So 12 breaks the promise, and the rest is [a limit](../../../docs/limits.md). Three other ways were weighed and not built. A line that follows the polls falls back as soon as the Sybils keep silent elsewhere.
Empty answers that relays bring would make up for blocked pairs, but lying relays would fill the honest seats. The members around a home cannot fill seats, since they take over from silent holders.

## What a partition still denies

In `long-partition` no answer breaks the rule `denied`, but 144 of 19,605 lookups did not find a record that had been saved beyond the partition. About three quarters of them were on the larger side, whose 70% look like an ordinary day with silent Sybils.
The rest were on the smaller side from its twentieth minute on, as the others lapsed. To doubt for longer would time out absent keys all night wherever most members switch off in the evening.

A checked history of real processes had 17 whole answers that lacked a record in a partition. I ran its seed again with the first three faults, and got 19 of 1,123. In each, the owner was among the 26 nodes that were cut off, and had had its record saved since the cut.
Most of those records lived for 30 or 90 s, so the version from before had run out. The 12 liars answered on both sides, so each side heard over half of the members.
With silent Sybils an ordinary day has about 70%, and by arithmetic a bar of even 58% would then time out over 1% of absent keys. So this is a limit too.

**Cost.** On `promise-1k` as it is, success stayed at 100% for saved and for absent keys, and the p99 at 670 ms. That is simulated. Where two IP versions have no bridge at all, keys without records now time out.
