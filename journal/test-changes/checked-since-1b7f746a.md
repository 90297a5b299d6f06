# A second reader's check since 1b7f746a

A reader who wrote none of the changes read the diff of the tests, the checker, the audit, the scenarios and the Makefile. The verdicts are model-labelled, and figures are simulated unless they say otherwise. The check ends at d208cc15.
Each new limit was asked two questions. Could the node send a packet, or read its disk, to tell the two histories apart? Does a promise demand an answer in the second?

## The promise that the limits rest on

Every false "not found" below is kept so that a key without records is answered in the other history. None of the four promises demands that, and promises.md did not have it, although the scenarios and the histories are judged by it.
It is there now, and limits.md calls these cases a choice. The node does not keep that promise throughout: 7 missing members are denied, and 8 time out for two days.

## Rejected

A ping that the reader spares itself tells these apart, so they are in bugs.md again. None was cured, since the pings are what `third-return` has no upload for.

| It had become a limit that | Evidence | Test that is expected to fail |
|---|---|---|
| A page with records takes no census from 65 members on | Among 70, 33 of 34 readers called a page whole without the owner beyond the partition. The key was chosen so that no holder was cut off | `TestAPageIsNotCalledWholeAsAPartitionOfOver64MembersBegins` |
| A count stands for ten seconds during an outage | Among 50 with 8 dead, 16 of 16 readers denied a saved key. **Before 74c66e64 none did** | `TestAPartitionThatBeginsDuringAnOutageCausesNoDenial`, in which a reader with a fresh count does not deny |
| A sample errs among over 192 members | Among 200, with 90 cut off and 10 liars, 12 of 20 readers denied such a key 11 s into the partition | None, since it takes half a minute. It is in the row first-seconds |
| An owner is called offline on a lucky sample (Q8) | A census would show the 40 of 100 who are silent | `TestTheLuckiestSampleOfALargeNetworkMakesNoOwnerOffline` |

Liars who outvote a holder that "answers and gives nothing" had no pair. That is a limit only if the holder refuses every read. One that is late can be waited for, which is the bug late-holder.

The empty list that a seed gets beyond its ration is a bug again too. The node knows that it has looked nothing up, and no other program forces its silence.

## Accepted

In the holders' pairs, whoever could tell is off, and those who are on stopped before the histories parted or lie. So their disks are the same, and nobody has a packet to give.

| Limit | Verdict |
|---|---|
| Under 8 missing members leave no doubt after a night | **Accepted, narrowly.** It turns a time-out into a wrong answer. Its pair had 12 newcomers, which made it look far-fetched: a shift of 7 needs only one newcomer or one liar. That is now a pair too, and the README says so |
| Holders who were off for under 12 minutes | **Accepted, but it was misstated.** limits.md said that under 8 must be unheard, and promises.md that 8 are always waited for. With no liar and no newcomer, a key that 9 of 20 had saved was denied once they had lapsed, and at once if they had lapsed before. The rule is older than 1b7f746a. Waiting for them would leave every power cut under churn in doubt for two days. It now has a pair and its true words |
| Disk images of minutes ago, a server whose line was down, first-day-image | Accepted |
| Two liars beside a lost founder | Accepted. The test's two are an island and its friends are not, but liars could replay what friends say |
| A fifth of liars beside a smaller shift | Accepted. A proof of having been on would not help, since the liars can have been |
| A third who have left, and a side that saves | Accepted. The test pings everyone, and the outcome is a time-out |
| Liars on both sides who are over a fifth, or 25 to 29% cut off among over 192 | Accepted by the argument. The second has no pair, and is what is left of liars-on-both-sides |
| S10 and link-from-before-a-collapse | Accepted. Both time out, and their tests show the way out |
| Eight who stay off one evening, and a folder that is moved after a holiday | Accepted. The first times out, and the second's record has expired |
| Forged announces | Accepted, by reading. Only a token in the URL would tell a script from a redirect, and the documented scripts have none |

The other programs' limits were not checked against their sources.

**Clubs with shifts.** 58 random clubs of 12 to 36 members played five shifts each, with gaps of a minute to four hours, and every key that had been saved was looked up in the later shifts.

| The clubs | Clubs | Lookups of saved keys | Denied | Absent keys answered |
|---|---|---|---|---|
| Honest | 14 | 660 | 0 | 13% |
| With a newcomer in half of the shifts | 14 | 696 | 0 | 16% |
| With 20% liars who say that they stayed | 15 | 762 | 0 | 15% |
| With 20% liars who say that they were off | 15 | 762 | 8, in 2 clubs | 28% |

One of the two had 6 honest signers and 7 of 20 missing, which is the new limit. The other had the short absence. The shifts were about equal, so 8 or half were mostly missing, and unequal ones would be denied more often.
`known-morning-denies-evening` passed on real processes, in one run. Its shift has 9 members, so two liars or newcomers among them would make it fail.

**What was not built.** `tooFew` could count a fifth of the members as signers, which is sound against 20% liars up to about 30 members. With three in ten off, a club of 20 would then answer absent keys on 11% of its evenings where it now does on 77%, by arithmetic.

## Tests that were made stricter

| Test | Change |
|---|---|
| The pairs in `holder_lookalikes_test.go` | The history that saved took up to an hour longer, so a clock told the two apart. Both now take the same time, and `lookAlike` demands that. All still pass. They compare counts and not bytes |
| The copy of `morning-doubts-absent-keys` | It had no bound on the hand-over but its own length, so it passed while bugs.md said that it showed the bug. It demands the minute again, and in one real run failed only for that, with 79 s. So does its port in `lab/scripts` |
| `lab/check`, among over 192 members | It excused any side of over 40% with the liars, to allow for a census's error. That error is a bug, so it now excuses only the two limits. Five of the two dozen large soak seeds with partitions were run with that, and pass |

## Tests that are still weaker

| Test | How |
|---|---|
| `TestHalfOfAClubDeniesNothing…`, and the end of `TestTheMorningsMembersDenyNothing…` | They no longer forbid a denial while under 8 are missing. That is the limit above |
| The copy of `morning-doubts-absent-keys` | Its members join through the one holder, which makes that trusted. It accepts `network_split`, which hides the holders' doubt. The original fails |
| The copy of `diary.py` | It excuses the denials of the moved folder's limit, and only of expired records |
| `TestASeedBeyondItsRationIsToldThatNothingWasLookedUp` | It came and went with the warning |
| `make test` | Most tests on real processes now keep their folders in memory, run four packages at a time, and have the simulations niced. No package is left out, but only four groups still meet a real disk's stalls. The simulations may take an hour where they had 30 or 45 minutes |
| The gateways of the `gauntlet` | One at 150 lookups a second failed, and the plan then got three at 50, with no trace of the cause and no run on free cores. A pass shows only 50 a second. The failure is now in bugs.md |
| The links of the `gauntlet` | The plan picks an inviter that it knows to be honest, and an inviter is a voucher. So a pass does not repeat the earlier runs for nodes that have only `--bootstrap` and few honest contacts, and no link is a Sybil's. The 8 contacts are as before, and one more than `invite` gives |
| `world` | Its longer warm-up is harder for upkeep and easier for waits. It has not been run so |
| `TestASecondWaveIsSentOnlyIfSomeoneStillWaits` | It no longer demands that the count is over. The pings are still bounded |

## Tests that are as strict

| Test | Why |
|---|---|
| The audit's port 0 | Only a signed port of exactly 0 in a claim without addresses is read as the bare IP, and the shown addresses must still be equal. The node's form came with 695dd0ac. Its readers lose nothing that they could dial |
| `unconfirmed.txtar` | Every assertion is the same. Its member now must have signed, where a sleep made that likely, and one fewer is missing |
| The rest of `lab/check`, and the storm watch | They excuse less |
| `TestAParentThatSeesAnOutageAdoptsNoDenial` | It tested a rule that is gone. The outcome is still demanded of shards |
| `TestAnInvitationNamesOnlyPeersThatAreUp` | Its 200 after half had stopped was the fault |
| `TestAReadingAboutOwners…`, `TestWhatATallyLeavesInDoubt`, the tests of `forget`, the vault, the tracker, `attach` and `wire` | As their authors say |
