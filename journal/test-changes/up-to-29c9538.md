# A second reading of the changes to tests

A fault test's limits, timing, workload and seed must not be changed to make it pass, and a wrong test may only be replaced by one as strict.
This page is the check of that, by a reviewer who wrote none of them. The last commit read is cb348a5.

I read every change since 3bba735 that removed or altered a line of a test, checker, scenario, mutant, package or promise, and what was added to the simulator and the
tests' harnesses. Then I read the earlier changes that had followed a failing run or had no second reader. Where a reason could be tried, I ran the old test on the new code.

**No seed, scenario or bound of the lab has been changed since 3bba735, and no checker eased.** Some tests and one attacker had lost something needlessly, and have it back.
Two tests were eased for fixes that give something up, and expected failures now show what. The changes that I made myself have had no second reader.

## Since 3bba735

### Less strict than need be, and restored

| Change | What was lost | Now |
|---|---|---|
| The lab's Sybils answered every `Offer` with "held" | Strays used to be handed over in a `Store`, which the gang kept and replayed. Now it never got them, so the simulated world was kinder | They ask for the copies, keep them, and then say "held" |
| `TestAnArchiveIsPublishedAcrossPowerCuts…` noted the saved records before the last sync | Those saved last, which a cut is likeliest to hurt, went unchecked: 200 records for 205 | It reads them from the disk after the cut |
| `TestAMemberIsUnsureUntilItHasWhatItsOneBusyNeighbourHad` looked after 30 s, and not 60 | It passes at 60 s too | 60 s. By two minutes the member vouches for the key without its record, which is [what a later fix cost](../bugs/holders/x-unsure-for-too-long.md), and now an expected failure |
| `TestASmallNetworkIsAskedAgain…` withdrew through the table of leases | A withdrawal that the table is not told of | It tries both |
| `TestANeighbourWhoClaimsToLackEverything…` had the other members answer | The reason is true: at 3bba735 the test also fails if it begins 10 s later. But no case was left with silent members, and none had the new flag `catching_up` | Four cases, with the old bound on the first |

That last test shows a cost of the faster catching up: a neighbour who falsely says that it is catching up gets 20 allowances, and not one. All who say so share those.

### Less strict, and justified

| Change | Why no test could be as strict |
|---|---|
| `TestCopiesFromFarBeyondAHome…` has 13 busy members, and not one | [One busy liar](../bugs/lookups/k9-last-survivor.md) would hide the last survivor, and looks just like one honest member of a starved home. That does not show that 13 is the least possible. With 12 of 24 busy the lookup now settles on far copies after 8 s, which it did not before. `TestCopiesFromFarBeyondAHomeSettleNothingWhileHalfOfItIsBusy` is the expected failure |
| `TestMembersSendNothingToBeSeenOnline` became a bound on every peer's heartbeats | Without them a slow member is called offline. A saving was given up for a right answer, and the clients' bound is the same |
| `TestTheNearestTakeOverADeadHomesKeys…` counts unsure replicas until the dead lapse | The old form finds none. It demanded that members who cannot know what they lack vouch for it, which was bug R6. They must still hold and serve the record as soon |
| A stop without a lease publishes nothing, in three tests of leases and the tracker | They demanded bug G2, by which a stop withdrew an offer made by hand. Their order of calls is checked as before |
| `TestAFewStaleHoldersDoNotMakeAPage…` lets the first page come | The walk must still end in a time-out, so no answer claims to be whole. The old form hid all the other owners |
| The simulator gives a starting peer the network's size | Real links now have it too. The simulator's is at most a minute old, which is kinder than life. Nine kept seeds, among them 49, 74, 783, 11257 and 11523, also passed with no size, and with the largest that there had been. The others were not tried so |
| The Debian unit lost `PrivateUsers` | It hid a client's user from the check for VPNs. The threshold in `packaging/test` is the same |
| promises.md: the only reachable peer is indispensable, and upkeep is not logarithmic beyond 2 million | [The first cannot be otherwise](../bugs/commands/n9-contradictions.md). The second is a weaker promise and no fix, and has its expected failure |
| The threat model admits more: doubt that liars can cause, bluffers who are most of a home, and 20 addresses for a hot key where it took 45 | These describe what the fixes cost, and excuse nothing in a checker |

### As strict, or stricter

- The checker's `rollback` also binds a reader to withdrawals that it saw. Wrong answers are counted apart, and still fail as before.
- The mutants `first-answer`, `short-cursor`, `no-crowd-proof`, `no-repair` and `no-inheritance` follow their code. I ran the last two, whose edits changed most, and both were caught.
- The new mutant `jumping-cursor` and the new attacker `recant` were both rewritten, since the attacker fooled nobody. The mutant is caught.
- `TestAnOfferFromABackupIsNotRepeated…` watches for 10 minutes, and not 10 s.
- `TestALiarsRecordCannotTakeTheCursor…` forbids what it used to demand, which was bug R4, and then checks the old cursor too.
- Requests from other sites get 403 where they got 200. The flood from many subnets gets half a core. The test of strays compares whole sets, and `TestBounds` has the real limit.
- `maxWatched` in the tracker went from 20 to 40, and its test follows the constant. A bare magnet link's tracker is marked `unread`.
- The hoarding benchmark counts the refusal `NoMember` as held. The node does keep the record.
- Nodes of `rpctest` start with a confirmed clock, without which they would erase nothing. The driver's test takes one more write first.
- The rest follow new names, arguments and fakes. No old wire vector changed.

The lab's attackers do not yet lie with the new flags `unsure`, `owing` and `catching_up`, so its runs say nothing of those.

## Expected failures

I read each use of `internal/knownbug`. For seven I also took the trigger away, and the symptom went with it: K10, K12, P11, P12, R8, N7's witnesses and N9's lost disk.
Four accepted more than their symptom, and now demand it:

- R15 never looked at the reply.
- N7's thousand hosts took a wait of 4 s for the bug, which breaks no promise. The lookups do time out.
- K9's newcomers would have passed on a false not-found, which is worse than the time-out that it names.
- K12 took any refusal for a full store.

Three are models, and show the cause more than the bug. N9's lists evaluates the formula for their size, and would call growth by less than twofold fixed. N9's contacts
has a table with no network, so a cure by probing would not show. R10 plants its floor, and does not earn it with 100,000 marks.

## Before 3bba735

### Checkers and scenarios

| Commit | Verdict |
|---|---|
| f3e137d, a full page | Less strict on who keeps a place, and justified: the old rule and a fair chance for latecomers exclude each other. Stricter on spam targets, cursors and shares. **That the liars' limit ends at a quarter of the home is not justified in full.** The argument is for nearly half, and 20% Sybils are over a quarter of about one home in five. `unpadded` reports the rest, and nothing bounds it. I did not change that |
| a6b2b5d, the allowance | Less strict, and justified: two rules counted the same places. Leaving out padded pages widens the gap above, since between a quarter and a half no rule then judges them |
| a43a6f0, shared lotteries | Less power on hot keys, and justified: the pages are not independent, so the old rule failed a fair lottery. Two checks were added, and other keys are judged as before |
| 7e18d35, 05d5259, d6c5390, b005d1f | As strict. They label violations, which still count |
| 4dd0afe | Stricter for `make test`. It let `make soak` excuse unsolved seeds that had lost their path, which b29a38d took back |
| b29a38d | **Less strict, and only partly justified.** See below |
| cb992b5, a dead peer's new address | Right: nobody is there. It can only move a failure from unexplained to without a path |
| 05705c5, a settled start's dates | Right: a real holder dates a copy by its own clock. Both seeds were kept |
| 5425d51, the firewall's stamps | Right: a real kernel stamps a packet when it arrives. Delay, loss and blocks are applied as before |
| 302b37d, throttles | Less strict on `lost` under 10 packets a second, and justified, since a lookup takes more than such a peer can send. Only `brownout` has one, and the other rules bind |
| 47ae852, gauntlet's joins | More time, in the setup only. It follows a measurement, and is still under the first core's 24 minutes |
| c55eb39, gauntlet's eclipse | `region` is milder than `tight`, and justified, since the IDs now do their work. `eclipse-tight` and `eclipse-1k` keep the tight shape |
| 0a932aa, gauntlet's NATs | As strict. The test follows a scenario that was made harder |
| b8e7af3, the copy's offset | As strict. 25 is the layout's 9 and 16, also today |
| 8ba0fb5, found.txtar | Stricter. The file's name moved to the other stream, and is checked there |
| 9f1e099, a declined update | Reversed, and rightly: the old test demanded the loss of a saved record. Two bounds were tightened |
| 4d29ded, `behind` | Less strict for 3 s, and justified, since no node can know of a silent departure at once. Stricter in covering 20 |
| b7eba34 | Undone by c788c8e |
| `stale_excused` | Original, and no test could ask for a version of which no copy is up. It goes by the copies that a history knows of, so it may excuse too much. The report counts it |

**b29a38d** lets a kept seed pass if only peers that never had a path to an honest one went wrong. No lookup of theirs can succeed, so excusing `lost` is justified.
But it excuses `stale` too, and a time-out would have kept the promise. At 37748cf one kept seed of 50 peers or fewer passed only so: 10357, with 15 stale answers.
Which seed it is changes with every change to the core, so the expected failure forces the cause: `TestANewcomerWhoseLinkNamesOnlySybilsIsNotGivenAnOldVersion`.
The commit also stopped `make test` from demanding a known cause of the unsolved seeds. Of those 12, seven failed at 37748cf, each with such a cause. So that was needless.
**Both have since been undone.** The kept seeds pass without the excuse, but on other dice seed 74 does not, for [what is left of R7](../bugs/membership/r7-newcomer-among-sybils.md). So a change to the core can turn the build red.

### The audit

Its corrections are in bfc2d18, 8522e94 and d935b6e. Some were made before their first commit, so I could read only the result. I did not run it.

| Change | Verdict |
|---|---|
| Ports above 65,535 | A mistake in the script |
| `hasty` excuses a cursor | Justified. Only after the full 10 s, and the answer says that there is more |
| `overdue` allows 2 s for `online` | Justified. The API says so |
| A stall of 3 s, and time from the end of a squeeze | Less strict, and justified: a process that gets no processor keeps no deadline. It covers only the starved node, and also eases `expired` for it, which is bug R15 |
| Three hoarders, judged by their first 10 s | Stricter. It only decides when the stores count as full |
| Holders taken for caches | As strict. It changes what counts as tried, and not what counts as broken |

### The threat model

e2da647, 82d724a, a9cfc2d, 659d43a, 9f1e099, 539fadf, ecd6f1a, d8b67bb, 3bba735 and 96a8c02 wrote limits down after they had shown. But for 9f1e099 above, none removed a line from a test, a scenario,
the checker or promises.md. They were no fixes, and the threat model now says that such a case is an open bug.

## A third reading

This is by someone who wrote none of these changes. It covers the reviewer's own commits, and every change to an existing test, checker or attacker from cb348a5 to a4a50b8.
No seed, scenario or checker was changed in them.

### The reviewer's

| Commit | Verdict |
|---|---|
| 8878226, the archive | As strict as at 3bba735. It takes the same records, from the disk, and still demands 200 |
| 8878226, the lease | Stricter: both ways to withdraw |
| 8878226, the allowance | Stricter than the form before it, whose case and bound it keeps. It passed on 20 seeds. At 3bba735 the bound of one allowance was set with silent members, where it is now 20; the reason above holds |
| f1f1fda and 97da779, four expected failures | Stricter. Each new symptom implies the old one |
| f1f1fda and 03ad2b9, two new expected failures | They add checks, and take none away. For the second, see 8c2247a below |
| 9d2d232, the Sybils ask for strays | Harsher on the whole: they get copies to replay, and still take up an acknowledgement. It costs them one more round trip |
| 374ce2d, the unsure member at 60 s | As strict as its first form. **But it passes by luck: it failed on 9 of 20 seeds.** See below |

`TestAMemberIsUnsureUntilItHasWhatItsOneBusyNeighbourHad` ends the neighbour's refusals at 60 s, just as the member stops waiting for it. In the failures that I read, no routine session had brought the record 20 s later, and the member vouched without it.
That is the open part of K4, so looking at 30 s did hide a loss. The test has a fixed seed and repeats exactly, but any change to replication may turn it red. I left it as it is, since the fault is the system's.

### After cb348a5

| Commit | Verdict |
|---|---|
| 8c2247a, the castaway has six Sybils among eight contacts, and not four | Harder. The old form passes too, on three seeds. The commit also mended what `TestANewcomerWhoseLinkNamesOnlySybils…` showed, and left that expected failure red |
| deb61cd, the hurried key | **Less strict, and needlessly:** after a failure it timed an easier key. 4dd146e put the first form back exactly |
| deb61cd, the forgotten offer | Harder in one way, but it dropped the ordinary lease. 97e837e has both, and both pass |
| c595e32, the caches' scene | As strict. It adds a flag that is off in the old tests |
| 7eb5cad, the benchmark waits 3 ms after "busy" | **A gentler workload, after a run had timed out.** Every stranger must still be answered, and the pauses count against the rate. But it no longer shows that a node answers a client who asks again at once. That is a cost of [N7's fix](../bugs/overload/n7-floods-and-victims.md), and its rates for strangers cannot be compared with earlier ones. I did not run it |
| e7889d7, the desert's newcomers look after 8 s, and not 2 | **Less strict, after a failure.** At a4a50b8 the old form of `TestNewcomersDoNotTakeSlowMembersForDead` still gives a stale answer on 2 of 10 seeds. That is an open bug, and the same commit forces it in an expected failure, so it is not hidden |
| a4a50b8, a newcomer without a list | Stricter: the case that was mended is an ordinary test, and a link without a size is the expected failure |
| 96e58bc, Sybils who confirm a clock | Stricter: it demands that the copy lasts two hours, and expects the loss by three |
| 695fd97, all members restart | The expected failure takes a time-out at any of five members, and not at one. So it shows more easily, and a fix must cure all five. The starts are now 50 ms apart |
| 3573d51, a holder that was only away | Stricter: one more check, and a longer silence |
| The rest | They only add tests, or change a comment |

I made two changes myself, which have had no second reader: 97e837e, and 497080b. That one makes the link of eight Sybils an ordinary test, which demands a time-out.
The expected failure for what is left of it, and for what b29a38d excuses, is now `TestANewcomerWhoIsGivenFiveSybilsIsNotGivenAnOldVersion`.

## A last reading

Another reviewer, who wrote none of them, read the changes to tests up to 807733c. None alters a test that 3bba735 had, and all are as strict or stricter but one.
Since e7889d7, `TestNewcomersDoNotTakeSlowMembersForDead` looks 8 s after the start, not 2 s. An expected failure covers the newcomer that has no list yet.
Nothing covers one that has its list and looks sooner than 8 s. Looking as soon as the list is there would restore that, and has not been done.

## Since 6dda551

A reviewer who wrote none of them read every change to an existing test, checker, scenario, attacker or mutant from 6dda551 to 0c4b96a, and ran most of the altered tests' old forms on the new code.
No kept seed, no file in `scenarios/` and nothing in `audit/` was changed, and the lower seeds draw what they did. The tests that I added have had no second reader, and each was run on its one seed.

### Less strict, and the old form fails

| Change | What was given up | Expected to fail |
|---|---|---|
| Three tests of one newcomer and a holder that owes it copies became tests of 69 newcomers, which ask only that most of a home be unsure | Their stand-in named nothing, as [a liar would](../bugs/holders/x-one-doubt-for-all-keys.md), so I tried a real holder. If that is busy for 10 s when it is called, or refuses with `TooFar` and then offers, a newcomer among settled neighbours now vouches for the key without its record. At 6dda551 it was unsure. By my reading a reader goes by most of the home, and gets the same answer either way | `TestANewcomerWaitsForAHolderThatWasTooBusyToSayWhatItOwes`, `TestANewcomerWaitsAgainForAHolderThatHadLostItsPlace` |
| One of them demanded that the doubt end 30 s after the holder had left. Its successor first brings the records by another way | Without that, the doubt lasts for the rest of the newcomer's first 10 minutes | `TestANewcomerDoesNotWaitForAHolderThatHasLeft` |
| The last two members have `max_lifetime` and an hour to erase what is over, and not 3 hours | Room on the disk, for [K3's fix](../bugs/clocks/k3-fast-clock.md) | `TestTheLastTwoMembersComeToConfirmTheirClocks`, which has both bounds |
| A newcomer to a network that has shrunk is given a new link or a live inviter | With neither it now times out for good, where it worked after 150 minutes | `TestAnOldLinkWorksInANetworkThatHasShrunkAndLostItsInviter`, which came with the change |
| R10's expected failure became an ordinary test, with a real fold in place of a planted floor | Nothing that worked. But a floor whose marks are gone [still hides records](../bugs/lookups/r10-marks-hide-records.md), and no expected failure said so | `TestAFloorWithoutItsMarksHidesNoRecordThatWasNeverSeen` |

**Two mutants had survived, and were made easier to catch.** Both old forms still survive on seed 1, and the real node passes both old scenarios. They have no expected failure, since `make test` does not run mutants.

- `slow-is-dead` also takes away the budget for retries, and its scenario throttles 94% of the peers, not 85%. With 94% and only the first edit it is caught on two seeds of three, by 2 stale answers each.
- `no-announcement-check` is caught by a new bound on the slowest lookups, since 99% of them now succeed in spite of it. The real node is held to both bounds.

Both have since been [put back](../mutants.md#the-two-that-were-made-easier), with harder scenarios.

The old forms of these fail too, and I added nothing, because they demand what a fix has changed on purpose:

| Change | Reason |
|---|---|
| The test of a hot key has 40 readers, where it had none | Long answers alone let [one reader make a key hot](../bugs/pages/x-one-reader-and-a-forger.md) |
| Two tests of the queue fill it first, or with another purpose than repair | Lookups [no longer wait behind repair](../bugs/overload/x-survivors-uplinks.md). The checks are the same |
| An earlier release's provide gives way only after a real upgrade | The old history is that of [a user's own address](../bugs/leases/x-kubo-takes-users-address.md), which must stay |
| The store's tests have 25 MiB, and not 22 | They follow [the default](../bugs/holders/k12-declined-updates.md). In 22 MiB an archivist now has room for 38,757 records, where the test asks for 44,000 |

### Less strict than need be, and restored

All of these pass.

- The desert's newcomers must again have their list at 8 s. Those who look at 2 s and at 8 s each have a desert of their own.
- The liars make 150,000 marks again. Their number had halved with `MaxMarks`. The other tests of folds, and the hoarding benchmark, still fill only to that limit.
- The expected failures of P11 and K12 had become ordinary tests with other cases: a cap, and an owner who comes after the hoarders. The old cases are back beside them.
- One newcomer stays unsure while its holder is silent or restarts, now with a real holder.
- After all members have restarted, the empty key is looked up again two minutes later.

### As strict, or stricter

- The other expected failures that became ordinary tests keep their case, or have a harder one.
- N9's contacts renew as members do. The old workload no longer shows the bug and the new one does, so it stays an expected failure. K10's has two owners and real votes, and its old form still shows too.
- The soak no longer excuses a kept seed, and an unsolved one must fail for a known cause unless its file calls it open.
- The checker has one more rule. It excuses a peer whose clock has jumped as it does a paused one, takes a jump for an outage, and allows for a batch's traffic. No old scenario has such events.
- `no-salted-replicas` has a smaller constant, and is caught. Four datagrams among the wire vectors changed, and no message did.
- The rest follow new names, arguments and fakes.

## Since 0c4b96a

A reviewer who wrote none of them read every change to an existing test, scenario, simulator, mutant or promise from 0c4b96a to 4a70488, and the later change to the set-up of the hand-over tests.
No kept seed, checker or attacker, no file in `scenarios/` and nothing in `audit/` was changed. The figures are those of 4a70488, and kept seeds of over 50 peers were not run. The tests that I added have had no second reader.

### Less strict, and the old form fails

| Change | What was given up | Expected to fail |
|---|---|---|
| In P1's test of a third address, the user types a server's address, and not the node's own second one | [The fix](../bugs/publishing/x-restore-at-another-address.md) replaces that one too, which it did not before | The old case is back in `TestAnOfferThatWasChangedAtAnotherAddressFollowsABackupToAThird` |
| The neighbours of a slow holder keep their lists (5f1f0b2) | With empty disks they can miss its record for over a minute. That was so in 1 of 16 networks at 4a70488, and in 10 of 32 at ef7931d | None, since that has been fixed: `TestWhatOnlyASlowMemberHoldsIsCopiedByMembersOnEmptyDisks` passes |
| The simulator's links count the silent | With the old count, kept seed 783 has stale answers, and the others pass. I kept the change, since real links [count so too](../bugs/membership/r7-link-after-a-disaster.md). But half an hour later they have the small count again, and no test said so | `TestALinkThatIsMadeAnHourAfterADisasterStillShowsUpAnIslandOfSybils` |
| The simulator starts a client when a single peer is left | The last member's own lookups, which time out and count as `lost` and as a storm. I kept the change, since they [cannot be told from a link that is down](../bugs/lookups/r6-cut-off-member.md), and the client must find every record instead | `TestTheLastMemberFindsWhatItHoldsThoughNobodyElseIsLeft`, as before |

Kept seed 400 does not need that client on the present dice. On seeds 400 to 415 its scenario started it 12 times. Without it 11 of those fail, and with it 4 (402, 406, 407 and 415, not traced). The other four runs gave the same figures either way.

### Less strict than need be, and restored

The old form passes, and now stands beside the new one. It may fail on other dice, for a real bug.

- The holder in the test of the first members who serve had come to stay on all night. Both forms fail without their fix. The old one, with the holder off too, had one false "not found" in four networks.
  It also leaves out the first six seconds, in which there are many wrong answers: `TestMembersWhoHaveJustComeBackSettleNothingBeforeTheHolderIsListed` is expected to fail.

### As strict, or stricter

- The expected failures of K8, N5, P6, P10, P12 and R13 that became ordinary tests keep their case. R7's of the morning is split by the link's date, and a link without one still times out.
- G4's test of a container now has clients that listen, as real ones do, and also demands that the container's own torrent ends.
- Both mutants have their first edit and symptom again, and are caught on seed 1. The real node passes the new scenarios and the old `slow-peers`, and `forgers` keeps its bound.
- The test of a publish that is late to reach the core went when its fix was taken back. Both have since returned.
- The rest follow new names, arguments and fakes.

## Since 4a70488

A reviewer who wrote none of them read every change to an existing test, checker or promise from 4a70488 to b357186, and ran the old forms of the two tests that now accept what they used to refuse.
No kept seed, simulator, attacker or mutant was changed, and nothing in `scenarios/` or `audit/`. One kept seed was added. Tests that were only added were not reviewed.

### Less strict, not needed, and undone

**16cc33b let a kept seed pass with a `lost`,** if every asker timed out without a path, or in its first 30 s among the dead. It is not as strict as what it replaced, and nothing was added to make up for that.

- No seed that was run needs it. At b357186 the old form passes on all 45 kept seeds of up to 50 peers, among them 49, 166, 783, 11257 and 12042. The 73 larger ones were not run.
  By its author's count, 783, 11257 and 12042 failed on none of 18 other dice, and the one failure of 166 was not excused.
- The old form can demand too much, since no protocol helps a peer without a path. But the excuse is wider than that. It never asks whether anyone still holds the record, so a real loss passes if such peers are the ones who ask.
  And it excuses lookups that *begin* up to 30 s after a start, though silence ripens at 25 s. That wait is K9, which is listed as open.
- Its journal page said that `make soak` still counts the violation. For kept seeds it does not: it runs this same test, with `-large`.

It has been reverted, so a kept seed may not fail at all. If a later change brings up such a history, have the lab start an asker that has a path and has had its time, as it does for seed 400, and go on demanding the record.

### As strict, or stricter

| Change | Verdict |
|---|---|
| `TestACacheHoldsTheVeryLotteryOfItsSalt` | The old form fails, since it demands exactly 20 versions and caches now [keep spares on purpose](../bugs/pages/x-cached-pages-lack-spares.md). It was right for the old design. The new one demands the same 20 as the first 20, and exactly the holders' spares after them, with the same salts and owners. Keep it |
| Expected failures of N4, K9, P12 and R13 became ordinary tests, as did one of R8 that was new | Each keeps its history and its bound. P12's old case is the first of its ten, and what is left has a new expected failure |
| `once_test.go` left the race build | It needs a world that is not in that build, and `make test` still runs it |
| `returnersRollBack`, `look`, `library`, `awaitKubo` and `list` | The same histories and checks, rearranged |

The README drops only known issues whose expected failures became ordinary tests, and rewords P12 and K3 after their fixes.
One promise had become weaker, that a stopped node is offline within 65 s. [That fix](../bugs/presence/x-offline-across-a-partition.md) has since been taken back, and its new test became an expected failure. That, and the changes after b357186, have had no second reader.

## Since b357186

A reviewer who wrote none of them read every change to an existing test, helper, checker or promise from b357186 to 5cd99f6.
No kept seed, attacker or mutant was changed, and nothing in `scenarios/` or `audit/`.

### Changes to existing tests

| Commit | Test | Change | Verdict |
|---|---|---|---|
| 6d7e36f | "Kubo in a VPN" | No longer demands a 403 in what Kubo prints | **Less strict.** That was its only proof that Kubo had called at all: see below. It did fail in one run with 7456a6e undone |
| 28ae365 | `TestHalfOfANetworkDoesNotCallTheOtherHalfOffline` | Passed, and is now an expected failure (N1), since its fix was taken back | **Less strict, and disclosed** in the journal, README and bugs.md. Same cases, though any one of the three now satisfies it. The 65 s came back, with a test |
| ed96d02 | `TestARoundIsMadeUpForWheneverTheNodeWasOff` | The case of 25 hours passed, and is now an expected failure (G6) | **Less strict, and disclosed** in the journal, README and bugs.md. The case of 2 hours is as before. That commit added no test of the restore for which this was given up |
| aa77c93, 331c77b | `newHomecoming`, `TestTheFirstMembersWhoServeAgain…` | The holder is restarted with its cap before the night, and stays on in that test. The old case is back under another name | As strict. All hand-over tests also pass at 789c1c0 with the old helper |
| f602bb7 | `TestAFounderThatHasMovedWithoutItsStore…` | Became ordinary, with a network file that names the founder. The old case is still an expected failure, as `TestAFounderThatOnlyLinksName…` | As strict, and disclosed. But the set-up no longer checks that its publish was saved. With 12 members it can, and both tests pass so |
| 7456a6e | "undo at another port" | `Port=0` in place of a port that is taken | Another trigger, the same checks. Neither form was run |
| c6e6f32 | `TestSeedsThatOnceFailed`, `lab/check` | The excuse `helpless` is gone | Stricter |
| f5bbf0d, 04bcd1c | `…TheOnlyBridgeIsFarAway`, `TestARestoreDoesNotRenewAnOfferForOnceThatIsStillLive` | Expected failures became ordinary | Stricter, with the same history |
| 274c44d | `TestARecordSaysWhetherItIsForOnce…`, `TestQuickOffersForOnce…` | Two marks, and a new name | As strict |
| 74d87b6 | The tracker's `fakeNode` | Prints the offer's three old fields | As strict |
| 331c77b, 9c3ad8f | P1's third address, the backlog's turns | One more case each | Stricter |

### Tests that depend on the machine's speed

`ipfs add --fast-provide-wait` returns before the node lists anything. Three stories in `interop/ipfs_linux_test.go` read the library once, at once.

- **"Kubo before the link" (ed96d02) failed 7 times of 7 at 789c1c0,** run alone or with the five other VPN and link stories. The library has 0 keys, and 12 half a second later. With a wait it passes. It needs `testbed.Eventually`.
- **"Kubo's VPN drops" and "Kubo in a VPN" can pass without testing anything.** With 74d87b6 undone, the TCP case of the first passed, and failed once it waited 4 s. With that wait all three pass at 789c1c0, so the fixes hold. They should wait for proof that the call was refused.

The other new tests run on virtual time or wait for an event. Those with real sockets passed on one core, 30 times (api, door) and 3 times (node).

### With the fix undone

The other files of each of the 20 fixes in ed96d02..5cd99f6 were put back to its parent's. Where tests then did not compile, only the new declarations were kept. **Each fix has a test that fails so.** The two halves of 789c1c0 are told apart by its two tests.

- `TestARestoreRenewsAnOfferThatWasMadeBrieferAndHasExpired` **passes without 04bcd1c,** and its check passes at ed96d02 and 7d1b845 too. x-restore-ends-unchanged-offers.md says that it failed before. The other test on that page does fail.
- R6's new expected failure in `lookup` shows with or without the code that asks bridges, as it should.

### Documents

promises.md is unchanged.

- **rtorrent:** the guide's "found within a minute" now excepts it, with no fix and no expected failure. ed96d02 also changed bugs.md's rule to allow an open bug without a test ("unless its page says that it has none yet"), against step 6. The README lists it.
- **ipfs.md:** after a restart only records "that are still live" last 48 hours. That is G6, above. "While the daemon is off" became "while the machine has no link", and that journal page's symptom was rewritten without a reason. Nothing now says what an add without a daemon gets.
- **The threat model** allows liars 22 or 34 minutes of doubt and then a seventeenth of the time, where it was 10 in all. That is the recorded cost of 87f4098, and a test bounds it. The README says 20 minutes.
- **online.md** promises `offline` within 65 s without exception, though 0e5ec48 shows one. The README puts that at over two thirds of the nearby members, and the tester saw it with 18 of 30 stopped.
- The README's other new entries describe what is left of partial fixes, or new finds. Three have no expected failure: K1's doubt used up by three holders, K3's minute or two of doubt, and P1's offers for once by an earlier release (I saw none among the added ones).

### What was done about it

- The three Kubo stories now wait: for the refusal in Kubo's log while the library stays empty, or for the file to be listed.
- rtorrent has an expected failure with the real program, and bugs.md's rule is as it was.
- The page on restored offers no longer says that the test which passes either way failed before.

## Since 5cd99f6

A reviewer who wrote none of them read every change to an existing test, helper, checker or promise from 5cd99f6 to cc5743e.
No kept seed, attacker, mutant or checker was changed, and nothing in `lab/`, `scenarios/` or `audit/`.

| Commit | Test | Change | Verdict |
|---|---|---|---|
| 3299d53 | "Kubo announces its VPN's exit", and "…by QUIC" | No longer demands that the record loses its address, as the design has changed. Adds a second file and a move, and waits until no record has the home's address | **Less strict.** It waits a leak out, since Kubo's first round ends that after a minute. The QUIC case passes with 805a5dd and 3299d53 undone. A single look after the 20 s fails then, and passes at 9f6b37b. The TCP case does fail with 3299d53 undone |
| cf97da5 | `TestAnOutsiderCannotMakeAHolderWarnTheMembers`, `TestAnOutsidersStrays…`, `TestAnAbsenceIsNoReason…` | Passed since e2fdc01, and are now expected failures (K1), since that fix gave wrong answers | **Less strict, and disclosed** in the journal, README, bugs.md and threat model. Same histories |
| 5fc81f3 | `TestAHolderIsWaitedForThoughSeveralLiars…` (expected to fail) | Each liar picks a sample that is the member's to hold | A stronger attack, with the same check. With the old one the bug no longer shows. The journal does not say so |
| fe2b186 | "Kubo in a VPN", "Kubo's VPN drops" | Wait for the refusal in Kubo's log, while the library stays empty | Stricter |
| fe2b186 | "Kubo before the link" | Waits until the file is listed | As strict, and no longer a race |
| ef5179b | "Kubo's VPN has another name" | Kubo is stopped, so that its round cannot bring the address back | Stricter |
| 805a5dd | "Kubo announces its VPN's exit" | One more case | Stricter |
| d7f64e3 | `movedFounder` | Checks again that its key was saved, or is with all members | Stricter |
| 7ee9f62 | `TestAnOwnerChecksOnAListThatItWasGivenAgainOnABackup` | An expected failure became ordinary | Stricter, with the same history |
| fe2b186, ef5179b, b9d065c | `invite.txtar`, `packaging/test`, `settings.txtar`, `TestSoonest` | More checks | Stricter |
| 5fc81f3, 3299d53, cf97da5, 08f1845 | `poseAsHolder`, `startKubo`, `newSplit`, `reinstalledOnTheOtherSide` | Rearranged. `startKubo` waits for the node's address | As strict |

### Speed and chance

No new test failed in repeats: those on virtual time 2 or 3 times and in a 32-bit build, those of `lease` and `tracker` 200 times, and those with real clients 1 to 3 times.

**`replication` can pass its 15 minutes under the race detector.** Its tests run one at a time. In two full runs it took 585 s and 729 s. On a very busy machine, 113 of its 127 tests added up to 1,030 s. The new `apart_test.go` is about 160 s of that. The package compiles with that file as `!race`, and `make test` would still run it.

### Documents

promises.md is unchanged.

- **Half of the upload cap:** 9e30935 breaks it to keep records from expiring, and excepted that in the API's comment. a84f107 put the promise back, with an expected failure and a known issue (P5). design.md describes the borrowing.
- **The threat model** now lets a bound Kubo's records keep a public address that it named (3299d53), and lets an outsider cause doubt (cf97da5). Both are in the README.
- **A record may last up to a second longer than was asked** (9a3571d). That is a recorded cost.
- **A sole founder without its store** times out on empty keys for 10 minutes. 3c4a919 put that in the guide as meant, with no test.
- **Open without an expected failure,** against step 6: a Kubo whose first call comes just after its VPN has dropped, and the one check that is lost (x-list-hides-restore.md). The README has both.
- **No fix was tried,** their pages say, for the two gaps in x-same-list-hides-restore.md and x-second-restore-unswept.md, which give old versions, or for the leak in x-kubo-names-its-vpns-exit.md. Each has an expected failure and a known issue.

### Admitted, and not in the README

| Page | What is left |
|---|---|
| x-earlier-withdrawal-ends-lease.md | A second withdrawal under an earlier release is taken for the first, so a waiting lease stands |
| x-refused-kubo-carried.md | Kubo's files are unpublished if its VPN is down for two rounds |
| x-kubo-refused-for-another-socket.md | A Kubo in no VPN is still refused in two set-ups |
| x-busy-holder-never-warns.md | A library under a hundredth of a busy holder's store may go unnoticed for a minute or more. The README has only a holder that sends nothing |
| x-restore-renews-offer-for-once.md | One in 1,000 of some of an earlier release's renewals passes for an offer for once, and ends after a restore (older text) |
| results.md, and the leads in bugs.md | **An `unfair` in `old-providers`,** and a false not-found in `last-signer`. A peer's old port under overload. **A token that is printed** from `http://TOKEN@host`, though x-status-prints-token.md reads as fixed. An address from between two restores. A stop that is ignored after a restore |

### What was done about it

- The stories of Kubo's exit take a single look again, as the reviewer advised, and stop Kubo first.
- `apart_test.go` has left the race build. `make test` still runs it.
- Kubo's first call after a drop has an expected failure. The lost check of x-list-hides-restore.md still has none.
- The README now has what the last table lists.
- The tests of `replication` now run side by side, and are otherwise unchanged. One after another they took 13 of their 15 minutes under the race detector. No second person has read this, nor the stories that were added after cc5743e.
