# R13: real nodes under overload gave wrong answers, and still time out for a minute

**The known causes of wrong answers are fixed. The time-outs are partly open.**

**Found by** `make audit`, by runs of the scenarios on machines that were too small for them, and by the soak with upload caps.

**How it showed.** With seed 61, the play `rush` had `stale` 5, `old_cache` 6, `hasty` 188, `behind` 117, `lost` 1, `overdue` 4 and `interface` 1, and `caches` had `hasty` 106. Both had hundreds of settled answers that lacked a live record.

## Causes and fixes

| Found as | Cause | Fix | Test |
|---|---|---|---|
| `stale`, `old_cache` | A reader whose uplink is full loses its polls, takes everybody for dead, and sees no sign of overload. All that it heard was its own stray copy, and a member that had just woken on an old disk and corrected that. A far copy would do as well, and one that a relay had fetched was not even asked how far it came from | What a member shows while it is catching up settles nothing. Nor does a far copy while no reply at all is prompt. Fetched copies are judged like any other | `TestAReaderWhoseUplinkIsFullIsNotSettledByThoseWhoHaveOldCopies`, `TestWhatIsFetchedFromAMemberThatIsCatchingUpSettlesNothing` |
| `stale`, once more | Such a reader had used up its tries when its uplink cleared, and went by its own copy as soon as one reply was prompt | The silent must be asked in a round that begins after such a reply | `TestAReaderWhoseUplinkClearsAsksTheHomeBeforeItGoesByItsOwnCopy` |
| `hasty` | A call that had its first page gave up when the next was refused or timed out, and returned a short answer with a cursor, seconds before its deadline | It goes on trying until the deadline | `TestAMomentOfBeingBusyDoesNotCutAnAnswerShort` |
| `behind` | Silence does not count under strain. So a member that caught up then took the dead for alive, and served without the keys that it had inherited from them | It goes by its roll call all the same | `TestAStrainedMemberDoesNotServeWithoutTheKeysOfTheDead` |
| A collapse at the upload cap | Background work ranked above the answers to others' lookups | [It gets what lookups leave](x-survivors-uplinks.md) | There |
| A collapse after many restarts | While a home caught up, every lookup asked 20 more listers in each round. At the least cap that took two fifths of all uplinks, and the members needed minutes to catch up | No more listers are asked if the home is answering | `TestNoMoreListersAreAskedWhileTheHomeIsCatchingUp` |

`stale` did not show in the runs that were made to trace it. Its cause was read from three short pages of such readers, in the same seconds of the same play, and the test then gave old versions. `interface` has [a page of its own](r13-publishes-past-their-deadline.md).

Soak seed 1000044 restarts most of 43 members twice, at the least cap. With the first of the last two fixes it had 165 `lost`, and with both 1.

**Cost.** A call of several pages may take its whole 10 s where it gave a part sooner. A reader whose replies all take over a second no longer finds a copy far from a dead home. A member that catches up among slow neighbours fetches more than it needs.
An Answer from a member that is catching up now sets `filling`, which earlier releases ignore there.

## The audit since

Seed 61, one run each, on a machine with 5 to 15 times more to run than it had cores, so the runs are not alike. The later ones had other fixes too. Two of them asked for more explanations, so that `old_cache` had no breach but did not count as tested.
The later `caches` met every rate of success but `woken`, and the last `rush` all but `woken`, `newcomer`, `publish` and `online`. The other three missed nearly all.
The wrong answers of the last `rush` were all one call's, which ended 0.3 s after its reader's throttle. The second fix was inferred from that.

| Play | `stale` | `hasty` | `behind` | `lost` | `overdue` |
|---|---|---|---|---|---|
| `rush`, 6dda551 | 0 | 220 | 654 | 48 | 3 |
| `rush`, with these fixes but the second | 0 | 0 | 0 | 5 | 4 |
| The same again, at d59b464 | 1 | 2 | 0 | 0 | 9 |
| `caches`, 6dda551 | 0 | 281 | 5 | 2 | 61 |
| `caches`, with these fixes but the second | 0 | 0 | 0 | 0 | 0 |

In the later runs 331, 76 and 90 settled answers lacked a record. Each either had a cursor, or lacked only records with lifetimes under a minute whose newest known version had expired.

### After [the fix for late publishes](r13-publishes-past-their-deadline.md)

Seed 61 again. No run had a wrong answer, an `overdue` call or a write without an answer from a running node. **None passes,** since each misses some rates of success. Four calls of `caches` were late at squeezed nodes, which the audit excuses.

| Play | Seconds with more to run than cores | `lost` | `behind` | Success in calm times: `even`, `absent`, `newcomer`, `woken` |
|---|---|---|---|---|
| `rush`, 9456d22 | 45 | 1 | 0 | 99.7%, 96.4%, 80.7%, 80.8% |
| `caches`, ef7931d | 352 | 0 | 0 | 99.97%, 92.1%, 94.9%, 94.8% |
| `rush`, 3cedc10 | 513, at up to six times the cores | 1 | 8 | 85.4%, 52.5%, 69.1%, 42.9% |
| `rush`, 3cedc10, with six nodes ended from outside | 545 | 53 | 1 | 64.6%, 45.7%, 73.6%, 34.7% |

The `lost` of both whole runs of `rush` is a minute of time-outs and refusals in the play's overload, as below. The 8 `behind` are one member that began to serve 25 s after a pause, and 10 s after most of its home had left.
That fits the rule by which it gives up after 20 s, but was not traced further, nor were the missed rates. In the last run the six nodes that the play was holding stopped all exited in the same instant, most likely at a hang-up from the shell that had started it.

### What its `lost` is

`rush` was run twice more with seed 61, at ed96d02 and just before c50b09c, on a machine that had up to ten and six times more to run than cores. **Neither passes,** and their rates say nothing of a quiet machine. `caches` was not run again.

They had 143 and 96 `lost`, and no forged, expired, rolled-back, stale or falsely saved record. The report quotes the first and last lookup of each `lost`. In the second run all of those were refused as busy (120) or timed out (72).
Both histories were also searched for any answer without a cursor, or any 404, that lacked an owner whose offer had been saved for a minute and not withdrawn or run out. There was none.
So `lost` here is time-outs. The nodes are asked for more than the processor can do, they turn away whichever calls come when their queues are full, and some key has that happen for a minute on end.
The second run recovered 30 s after the play's overload ended, and in its last 45 s 4 of 11,000 lookups failed.

Its 19 `behind` are one member again. It had missed updates while it was overloaded, was restarted, and began to serve after 36 s, 8 s after most of their signers had left.
In the next minute no lookup of eight of those keys that were checked gave an old version or a "not found". They failed, or ended with a cursor.

## What is open

- **`lost`,** in some runs. Lookups of some keys are refused or time out for a minute on end. The play starves a home and then holds all nodes to one core, for 65 s together. None of those lookups gave a wrong answer.
- **`overdue`.** Time-outs came up to 2.5 s late while the whole machine was starved. No cause was found in the node.
- **`woken`.** A node that had just started [turned calls away](x-woken-node-is-busy.md), which is fixed. One that wakes after an exodus still has some slow lookups.
- **After an exodus** silence counts as death only after 25 s. `TestLookupsDoNotTimeOutAfterAnExodusThatLeavesHolders` is expected to fail: 20 of 24 members leave, and lookups time out for 30 s although the other four have the record.
  A reader sees the same when those four are Sybils and the rest are slow, as in `TestWhileHonestPeersAreSlowALookupIsRightOrTimesOut`, so no fix is known.
- **Until the dead lapse,** a publish to a home that is mostly dead asks again for 22 s, and costs some 80 kB. [Those of the next minute](r13-publishing-after-an-exodus.md) no longer do.
- Virtual time has no processor to run out of, so `overdue` has no test but the audit. `TestNoKeyGoesUnfoundForAMinuteAtANodeThatIsAskedForFarTooMuch` shows `lost` with the upload cap in its place, and is expected to fail.
- [`promise-1k` on ten cores](../../overload.md#real-processes) and `make surge` were not run again.

## At the least cap

Soak seeds 1000633, 1000638, 1000642 and 1000669 stormed after members had died or restarted. They pass since lookups [spare members who are long gone](../lookups/r12-lookups-among-the-dead.md), and members [no longer all wait to catch up](../holders/x-all-wait-to-catch-up.md).
Which fix mended which seed was not traced, and 1000633 passed before either, so a pass may be the dice.

Of 40 fresh seeds with that cap and a kill, none stormed, and none had a forged, stale or rolled-back answer. Ten had `lost`: lookups of some key failed for over a minute. Most have 3,000 to 9,000 records among 30 to 70 members, a fifth of them Sybils, and several accidents in a row.
In two whose traffic was counted by message, the members who were left were at or near their caps. In 2000156, five minutes after two thirds had restarted on old disks, a fifth of all bytes were their owners confirming their records, a quarter repair, and nearly half lookups that had to ask again.
[Giving repair less](x-survivors-uplinks.md) raised success in each of the eight that were run again, and seven of those still had `lost`. This stays open. A cheaper way to confirm records after a restart is left to try.

## Traffic that the earlier fixes added

Both rises are the cost of fixes (simulated, with shortened runs).

- **`mass-failure`** has twice the upkeep, because an owner now offers a record again until 24 members have signed, and not 8. That takes a last phase, and three times the bytes in the two minutes after the failure. Leaving out its listers saved a third of that, and was not worth a rule of its own.
- **`old-providers`** has twice the repair while 300 false providers arrive. Half of the rise is new holders asking [where those came from](../pages/k11-sources-after-repair.md), and the rest is mostly [hand-overs](../holders/k1-stranded-copies.md) and the calls for them. Before they arrive it is a fifth more.
