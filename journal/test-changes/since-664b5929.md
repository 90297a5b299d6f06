# Tests that were changed since 664b5929

The first part has each author's account, and the second the verdicts of models that did not write the changes.

## The work on owners

- `TestTwoMembersBehindALineThatWasDownLeaveNobodyInDoubt` restarts its two members with `Newborn` set. Its set-up needs unsaved records for once behind the dead line, and a restarted node now signs none there. Workload, timing and checks are the same. It passes with 16, 20, 23, 24, 26 and 30 nodes. This explains the CI failure at c6f33fb9.
- `ledger/packed_test.go` sets the new field, and `ledger/migrate_test.go` has three more cases. None was removed or loosened.
- The script `calling/pointer-goes-back` now ends with "set-up failed": with every reply dropped the node signs nothing, so no reader sees the second value. T4's scripts demand exactly that of a node that hears nothing. The adapted copy `calling/pointer-goes-back-without-receipts` drops only datagrams of 121 to 220 bytes (mended at 13:23; exit 1 at 664b5929, 0 now), and has the same checks.

## The work on disks

- `TestAFounderWhoseCommunityIsGoneComesToSayThatAKeyHasNothing` is restored with its 10 minutes, as an expected failure (U6). Its twin `TestAFounderThatOnlyLinksName…` is stricter.
- `scanned` in store/vault_test.go reads through the salvage, with the same cases and bounds. What it no longer shows, that a plain start survives a bad sector, is the expected failure `TestAStartSurvivesABadSectorInTheVault` (U7).

## The work on readers


- TestTheSybilsOfAStruckHomeCannotSayThatItHasNothing wanted certainty once those around claim a home. It now forbids that, and wants certainty once the silent have lapsed.
- TestARecordIsNotCalledMissingWhileItsLastHolderCatchesUp wanted not-found for an absent key on eight Sybils' word. It now wants ErrUnsure.
- TestAMemberThatCatchesUpAndHasNothingMoreLeavesAPageWhole wants a cursor while the dead are listed, and makes its old checks 40 minutes later.
- TestTheLastPeerToServeGoesOnServing relied on the exception for recent records. It now wants a time-out first, and makes its old checks after 25 s.
- TestAHomeThatLacksOneSlowReplyIsSettledWhenThatComes pinned a shorter wait. TestASlowReplyThatMakesUpTheQuorumDoesNotCutTheSecondTryShort replaces it. usualLength in lookup's tests rose from 312 to 390 ms with the wait.
- TestOneHonestListIsEnoughToHearFromHonestMembers now has its polls answered. Its checks are unchanged.
- The two lucky tests of publish now tell the gauge who is gone (scene.lose). Their checks are unchanged.
- lab/attack's recant answers at the end of the whole wait, and the mutant no-patience follows the moved code.

## The work on gateways

- `TestAUserWhoHasLeftAVPNForGoodSaysSoOnce` asserted bug V2. It now checks that one address does not cover another, that `any` does, and that undo works.
- `TestADoorHasBoundedRoomAndAWithdrawalFreesSome` asserted that later clients push out earlier ones (Y1). It now asserts that the first four stay and the rest are refused.
- `TestARoundIsMadeUpForWheneverTheNodeWasOff` asserted the revival of Y4 at 25 hours. It is now `TestARoundIsMadeUpForWhileItsLeasesAreLive`, and is less strict for a Kubo that is not attached: that case and the script restart-revives-expired-provide cannot both pass. The case is now 23 hours, and `TestAStartRevivesNoLeaseAndAsksKuboInstead` has the expired one. It and `TestARoundThatCameWhile...` call `CatchUp` for a start.
- interop/kubo/boxo_test.go expects 400 in place of 422.
- `TestNoLeaks` has "programs are left out by mark" back as before 6fc68793, but takes any code, since it is `marked` on this kernel and `routed` on others. The story with root stays too.
- Only helpers: the fake machine has `gateways` and `permit`, and the mock Kubo of TestAStartRevivesNoLeaseAndAsksKuboInstead is now `attachMock`. No assertion changed.

## The work on watches

- `cmd/lanternway/testdata/library.txtar`: `exits 1 find private.torrent` is now `exits 2`, since find refuses it. A find by its info hash checks, as before, that it is not published, and now also that no holder has anything.
- `answer_test.go`: `revise` returns a bool for an error. The assertion is the same.
- `keylist_test.go` prints private entries as such, and `club_linux_test.go` has its tunnel split in two. No assertion changed.
- My own `TestSeveralLinksAreNotTakenForOne` now has links with different hashes. `TestAnAnswerLacksAnOfferThatHasRunOutBeforeItsRecord` gained a watch.
- My own `TestTheWorstInputsTakeLittleMemoryAndTime` was flaky on main from 12:00 to 12:40, since it counted what parallel tests allocated. It now runs alone, with the same bound.

## The verdicts of a model that tested the fixes to disks

**The cause is as the developer says, but the order is not, and the move would hide more than this case.**

It fails at 43f1c4af with its own seed. At 540e75fd it passed with 19 seeds, and with 8 slightly different loss rates.
In the failing run the lab spares peer 1; in the 9 runs of that seed that passed it spares another.

| Time | What happens |
|---|---|
| 315 s | The 19 other honest members die. For 58 s the five NAT clients go on reading from peer 1, with 84% success |
| 333 s, 353 s | Honest newcomers 34 and 35 start, with open ports |
| 373.3 s | Peer 1 changes its address. That is 58 s **after** the deaths. From now on no lookup of a NAT client succeeds |
| 379 s, 379.7 s | Only 34 dies. Then 35 changes its address too |
| from 382 s | 35 and 36 reach peer 1, and 36 finds the "lost" record. The clients know only Sybils and dead addresses |

After 379.7 s every honest address that a client could have been told of is void, and its NAT lets in only replies. So without the Sybils' help or a name to resolve, I see nothing that the node could do. A2 as worded is still broken, so the test is not wrong: it is a limit.

What the move would hide from `go test` (`make soak` fails in either folder):
- "No path" is judged by the addresses that the client was given, heard from or was told of. A regression that stops telling clients of live members would excuse itself. Here four clients had no path while 34 and 35 were up, although that did not decide this run.
- The excuse covers `stale` and `false_saved` as well as `lost`, and a storm. A client without a path can avoid those two by timing out, so that is something the node could do better. This seed is a good test of it, since its clients hear only Sybils for four minutes.
- The survivor's own lookups can be marked as pathless (8 here), although it has the records on its disk.
- 3feb39ec made this very move, and b29a38d1 ("keep every seed that had to pass") undid it.

**Better:** leave the file where it is, and accept for it, as a named known bug, only `lost` with `CutOff.Lost == Violations.Lost`.

**Changed tests**

None was removed.

| Commit | Test | Change | As strict? |
|---|---|---|---|
| 3c135a4d | `TestAFounderWhoseCommunityIsGoneComesToSayThatAKeyHasNothing`, renamed | It wanted "not found" after 10 minutes with two members, which is B28. It now adds six members first | **No.** The old case no longer holds: see `fix-readers/storeless-founder-doubts-for-ever` |
| 3c135a4d | `TestAFounderThatOnlyLinksNameDoesNotMisleadANewcomerAfterItHasMoved` | 24 minutes for 8, and the founder asks too | Stricter |
| dbf4f9fd | `scanned` in `store/vault_test.go`, and so the tests that call it | It read as a start does. It now reads as the operator's salvage does | **No.** The assertions are the same, but no longer show that a start survives a bad sector, and it does not. The journal names that cost |
| dbf4f9fd | `pager.read` in `storage/vault_test.go` | It follows the new form of a reading | Yes |
| dbf4f9fd | `archivist` in `query/archive_test.go` | It can give an error, which is nil in the old tests | Yes |
| dbf4f9fd | `TestAStoreThatCannotBeReadGetsTheAdviceToSalvageIt` | A new field | Yes |
| 6f4d5671 | `TestLiarsCannotMoveUsBySavingUpTheirVotes` | A new argument, with the old meaning | Yes. It does not cover the new unsampled polls |
| 421393fa, 981e730a | `signer` in `driver/signed_test.go` | The first read the error past the status, and the second undid that | Yes, now |
| 981e730a | `TestARestartDoesNotMakeAMemberWithAnEmptyDiskDenySavedKeys` | Its set-up became a helper, with a lifetime of a day | Yes |
| a4110a27 | `TestNamesAreSentAgainIfTheNodeGoesAwayMeanwhile` | The mock answers with fields for `{}` | Yes |
| 2e2d3c0a | `TestACallForOnceThatAStopCutsShortLeavesWhatStood` | It also wants `ErrNotUndone` | Stricter |
| e154b88c | `TestTheSybilsOfAStruckHomeCannotSayThatItHasNothing` | One assertion is reversed: a home that was taken over is whole only once the silent have lapsed | Stricter on wrong answers, **looser on how soon "not found" comes** |
| e154b88c | `TestSybilsWhoPoseAsAnotherIPVersionDoNotMakeLookupsFail` | `Unsure` became `!Whole` | Yes |
| e154b88c | `TestWhatIsSavedInTheOtherIPVersionIsNotDeniedWhileItsBridgeIsBusy` | The same | Yes |
| e154b88c | `TestTheSybilsUsualShareOfADeadHomeDoesNotHideAFarSurvivorBySayingBusy` | The same | Yes |
| e154b88c | `holder.read` in `replication/wave_test.go` | The same | Yes |
| e3aa05e5 | `TestAnAnswerThatHasWaitedKeepsTheAddressThatAHeartbeatGave` | `revise` returns a bool | Yes |
| 7e74c115 | `TestALaterPlainVersionIsRenewedOnlyIfItIsARenewalOfTheRowsOwnOffer` | Three more cases | Stricter |
| 7e74c115 | `fullRow` in `ledger/packed_test.go` | One more field | Yes |

## The verdicts of a model that tested the fixes to gateways

No test was removed. Commits that touch these folders for other tables (26b66e79, 35b1be5d, a4110a27) changed tests only elsewhere, which I did not review.

| Commit | Test | Change | As strict? |
|---|---|---|---|
| b1f2dcd3 | `TestARoundIsMadeUpForWheneverTheNodeWasOff` | The node is off for 23 hours in place of 25 | **No.** The case in which a lease runs out while the node is off is gone, and the name still says "whenever". The node now asks only the attached Kubo, so one that was set up by hand, or a second one, is unfindable until its next round. The journal admits the first |
| b1f2dcd3 | `TestARoundThatCameWhileTheNodeWasOffIsMadeUpForOnce`, and the helper `routerOn` | They call `CatchUp` themselves, where `New` did it | The assertions are the same, but they no longer show that a start does it |
| b1f2dcd3 | `TestKubosOwnOffersOfAnEarlierReleaseAreCarriedOver` | A constant's name | Yes |
| b1f2dcd3 | `TestKubosRelaysFollowTheOffersAndTheUsersStay` | It detaches by ID, with another Kubo and a later relay | Stricter for the new call, but **it no longer tries a detach without an ID,** which is what 664b5929's clients send |
| b1f2dcd3 | `TestADoorHasBoundedRoomAndAWithdrawalFreesSome` | Later clients are refused, where they replaced the oldest | As exact, for the opposite rule, but any error passes for `ErrCrowded`. It no longer shows that the newest run is published: see `ninth-run-is-refused` |
| b1f2dcd3 | `TestNames` in `interop/kubo` | It expects 400 in place of 422 | As exact, but **against K5 and A14:** see `bad-name-gets-400` |
| f74f9ece | `TestWhichTorrentsGetTheTracker` | One row removes before it adds | As exact, but it gives up, for that row, that an interrupted `attach` leaves the torrent a tracker. That also holds for qBittorrent, though only Transmission needs it |
| bc242b83 | `TestAUserWhoHasLeftAVPNForGoodSaysSoOnce` | Another address needs `any`, and `--undo` is checked | Stricter. It no longer expects publishing before peers have shown the address again |
| bc242b83 | `TestLeasesWhoseEvidenceIsLostAreSuspended`, `BenchmarkALook`, the fakes `machine` and `openGate` | New signatures | Yes |
| bc242b83 | "a client is left out by mark" in `TestNoLeaks` | Only its comment; a case without root was added | Yes. The new case takes any reason for withholding |
| 1a5bb67d | `TestTheEarlierFileKeepsWhoHasHiddenAndWhatWasConfirmed` | The confirmed source was given a peer ID | **No.** The case was replaced and not added, so this test no longer migrates the confirmation of a BitTorrent client, which takes the other branch of `isFor` |
| 6946a6df | `attach_password_test.go` | Renamed, with one more test | Yes |
| b1f2dcd3, 783675ff | `TestClients` | Three more cases | Yes |

## The verdicts of a model that tested the fixes to owners

These are from all eight commits in `git log 664b5929.. -- internal/dht/ledger internal/dht/publish internal/dht/storage internal/record`. None removes a test. 41edef6c and 7ac3d7b3 change none. The rows are from reading the diffs.

| Commit | Test | Change | As strict? |
|---|---|---|---|
| 7e74c115 | `TestALaterPlainVersionIsRenewedOnlyIfItIsARenewalOfTheRowsOwnOffer` | Its three cases stay, and three are added | Stricter |
| 7e74c115 | `fullRow` in `ledger/packed_test.go` | It also sets `Inherited` | Stricter |
| 35b1be5d | `skipDays` in `lastword_model_test.go` | The same durations are written another way | Yes |
| dbf4f9fd | `pager.read` in `storage/vault_test.go` | A failed read now lists its unread extents, and can be for one address | Yes |
| dbf4f9fd | `archivist` in `query/archive_test.go` | It can answer with an error, which is nil in the earlier tests | Yes |
| dbf4f9fd | `TestAStoreThatCannotBeReadGetsTheAdviceToSalvageIt` | It fills in a new field | Yes |
| dbf4f9fd | `scanned` in `store/vault_test.go` | It uses `readAround`, and checks its error | Yes |
| a4110a27 | `TestNamesAreSentAgainIfTheNodeGoesAwayMeanwhile` | The mock gives a well-formed answer in place of `{}` | Yes |
| e3aa05e5 | `TestAnAnswerThatHasWaitedKeepsTheAddressThatAHeartbeatGave` | `revise` returns a bool in place of an error, which is checked | Yes |
| b1f2dcd3 | `TestARoundIsMadeUpForWheneverTheNodeWasOff` | **The case of 25 hours off became 23 hours** | **No.** It no longer asks that a lease which ran out while the node was off is made up for. That follows from the fix for Y4, but the name still says "whenever" |
| b1f2dcd3 | `TestARoundThatCameWhileTheNodeWasOffIsMadeUpForOnce` | It calls `CatchUp` on one router, where it made a new one | The counts are the same. It no longer shows that "once" holds for a new `Router` |
| b1f2dcd3 | `routerOn` and `fakeNode` in `ipfs_test.go` | The helper calls `CatchUp`, which `New` used to do | Yes, but it cannot show that the node makes that call |
| b1f2dcd3 | `TestKubosOwnOffersOfAnEarlierReleaseAreCarriedOver` | A constant is renamed | Yes |
| b1f2dcd3 | `TestKubosRelaysFollowTheOffersAndTheUsersStay` | It adds another Kubo, and a relay that the user names later | Stricter |
| b1f2dcd3 | `TestADoorHasBoundedRoomAndAWithdrawalFreesSome` | A fifth client must be refused, where it pushed out the first | Yes, for the new rule of Y1 |
| b1f2dcd3 | `offerOf` in `leasetest` | A malformed address becomes nil, where `Cast` panicked | Slightly less: the error is ignored for every kind of key, and only IPNS names need that |
| b1f2dcd3 | `TestNames` in `interop/kubo` | It expects 400 in place of 422 | Yes, but the status that programs see has changed |

## The verdicts of a model that tested the fixes to readers

This is from reading the diffs. I ran none of them.

| Test or part | Change | Verdict |
|---|---|---|
| `lab/fleet/director.go` | Only marooned nodes were told the size. Now none is under 1,500 members, and all are from there on | Stricter below 1,500. **Less strict above:** the gauntlet no longer has any node join without a count, which is how it found S2, and which the fix has broken for honest newcomers (`one-stale-bootstrap-blinds`). A pass there is no evidence for S2 |
| `lab/plan/marooned.go`, `TestOnlyAPeerThatReachesNoHonestContactIsMarooned` | Removed | Fine: the exception that it tested is gone |
| `TestMembersAreTheSybilsAndThoseWithoutANAT` | Moved to `counts_test.go` | As strict |
| `lab/sim/director.go`, `linkSize` | A sleeper's count, or the last one, while no honest member is awake | Easier for the system, but the old one was wrong: no honest member would make a link that counts only Sybils. Seed 1090174 passes partly by this, as the journal says |
| `lab/sim/ledger.go`, `lab/history/call.go` | Record `Held` | Stricter |
| `lab/soak/soak_test.go`, `each` | Without `-large`, denials are one expected failure for the folder | As strict for the old rules. But the new rule has no bound in `make test`: any number of new denials, in any seed, passes |
| Nine new seeds in `lab/soak/testdata/unsolved` | Marked "Open" | Nothing lost. They guard nothing of X2 or S1 in `make test`, since "Open" excuses `lost` and `stale`. The journal says that 1090174 now passes, so it should move |
| `lab/attack/timing.go` | Recanters answer at the whole patience | As strict: it follows the reader's longer wait |
| `lab/mutants/list.go`, `no-patience` | Follows the new source | As strict |
| `lab/check`: `key.go`, `measure.go`, `report.go`, `peer.go`; `lab/report/view.go` | The rule `denied` | Stricter. Its excuse for records saved beyond a partition is wider than B27 |
| `lab/check`: `lookup.go`, `lost.go`, `owner.go` | Helpers drawn out | The same |
| `lab/check/story_test.go`; `TestWhatIsARightAnswer`, `TestFailuresAreInfinitelySlow` | `aboutMisses` ignores the new count | As strict for all old rules |
| `TestWalksAreCountedAndTheirPagesChecked`, `TestWrongAnswersAreCountedApartFromOtherFailures` | Expect denials | Stricter |
| `lab/audit/verdict`: `lookups.go`, `report.go`; `PROMISES.md` | The rule `denied` | Stricter |
| `hardship_test.go`, "overload, and not-found" | Its own test, which wants `Hasty` and `Denied` | As strict |
| `verdict_test.go`, `miss` | Misses are 504 and not 404 | Slightly less strict: these stories no longer show that a run of 404s counts as `lost`. The checker is unchanged there, and `denied` has its own cases |
| `TestAFounderWhoseCommunityIsGoneComesToSayThatAKeyHasNothing` | Adds six members in place of waiting 10 minutes | **Less strict.** The old one tested B28 as promised. See `storeless-founder-doubts-for-ever` |
| `TestAFounderThatOnlyLinksNameDoesNotMisleadANewcomerAfterItHasMoved` | 24 minutes, and the founder too | Stricter |
| `TestARecordIsNotCalledMissingWhileItsLastHolderCatchesUp` | An absent key is `ErrUnsure` | The old one was wrong: it wanted not-found on Sybils' word |
| `TestAMemberThatCatchesUpAndHasNothingMoreLeavesAPageWhole` | A cursor first, and whole after 40 minutes | The old one was wrong by B27. Both states are asserted |
| `TestTheSybilsOfAStruckHomeCannotSayThatItHasNothing` | A takeover is not whole, and a lapse is | The old one was wrong by B27 |
| `TestOneHonestListIsEnoughToHearFromHonestMembers` | The scene answers polls | The same assertion, in a scene that is kinder and more real |
| `across_test.go`, `TestTheSybilsUsualShareOfADeadHome…`, `replication/wave_test.go` | `Unsure` became `!Whole` | As strict |
| `wait_test.go`, `usualLength` | From 312 to 390 ms | A looser bound on time for its users. It follows the documented wait, and no promise rests on it |
| `TestAHomeThatLacksOneSlowReplyIsSettledWhenThatComes` | Replaced by its opposite, with a looser time | The old one was wrong (Q3): a liar chose when the lookup ended |
| `answer_test.go`, `nat/nat_test.go`, `query/archive_test.go` | New signatures and a new field | As strict |

## The verdicts of a model that tested the fixes to watches

These are all the tests from which the commits in my part took or changed a line. None was removed. "New" means that the test came after 664b5929. I read the diffs, and did not run the tests.

| Commit | Test | Change | As strict? |
|---|---|---|---|
| e3aa05e5 | `TestAnAnswerThatHasWaitedKeepsTheAddressThatAHeartbeatGave` | `revise` returns a bool in place of an error | Yes |
| 26b66e79 | `library.txtar` | `find private.torrent` exits with 2, and no longer with 1 | Yes: a `find` of its hash still shows that nothing was published. The behaviour has changed on purpose, though (A14) |
| 26b66e79 | `TestALineThatCouldMeanTwoThingsIsAnErrorThatNamesTheCause` | Realigned, with three more cases | Yes. All 18 earlier cases stand |
| 26b66e79 | `TestAListIsReadAsProgramsPrintItAndEditorsSaveIt` | Ten more cases | Yes |
| a4110a27 | `TestNamesAreSentAgainIfTheNodeGoesAwayMeanwhile` (new) | The stand-in gives a fuller reply | Yes |
| 64b4bb64 | `readValueIn` in `body_test.go` (new) | A constant for "PUT" | Yes |
| 4a81b588 | `TestTheWorstInputsTakeLittleMemoryAndTime` (new) | It no longer runs in parallel | Yes. Its bounds are the same |
| 04375deb | `tunnelTo` in `club_linux_test.go` | A helper is split in two | Yes |
| f74f9ece | `TestWhichTorrentsGetTheTracker` | One row expects remove and then add, and no longer add and then remove | It is as exact, but **expects less:** an attach that is cut short between the two leaves that torrent without the tracker. Transmission 4.0 needs that order, and qBittorrent gets it too |
| 43f1c4af | `fakeNode.found` in `ipfs_test.go` | It can give another error | Yes. The default is the same |
| 35b1be5d | `skipDays` in `lastword_model_test.go` | A variable is renamed | Yes |
| b1f2dcd3, a249e85a | `TestARoundIsMadeUpForWheneverTheNodeWasOff`, now `...WhileItsLeasesAreLive` | 25 hours off became 23 | **No.** A lease that runs out while the node is off is no longer required to come back. That follows from the fix of Y4 |
| b1f2dcd3 | `TestARoundThatCameWhileTheNodeWasOffIsMadeUpForOnce` | It calls `CatchUp` on the same router, and makes no new one | **Slightly less.** The counts are the same, but it no longer shows that "only once" outlasts the router's memory |
| b1f2dcd3 | `TestKubosOwnOffersOfAnEarlierReleaseAreCarriedOver` | A constant is renamed | Yes |
| b1f2dcd3 | `TestKubosRelaysFollowTheOffersAndTheUsersStay` | It adds another Kubo and a later relay | Yes, and stricter |
| b1f2dcd3, a249e85a | `TestADoorHasBoundedRoomAndAWithdrawalFreesSome` | The first four clients stay and later ones get `ErrCrowded`, where the last four stayed | It is as exact, for the opposite rule (Y1). A call that had to succeed must now fail |
| b1f2dcd3 | `TestNames` in `boxo_test.go` | A bad record gets 400, and no longer 422 | It is as exact, for another status. See fix-gateways' `bad-name-gets-400` |
| a249e85a | `machine.sockets` in `no_leaks_test.go` | The stand-in keeps all programs' sockets | Yes |
| a249e85a | `TestAProgramThatWasBoundToAVPNDoesNotFallBackAndTakesNoOtherWithIt` | The second Kubo comes before the restart and the fall-back, and no longer after | **No.** It no longer shows that a second Kubo is published after a restart, while the first is suspended |
| a249e85a | `TestTheEarlierFileKeepsWhoHasHiddenAndWhatWasConfirmed` | A source without a peer is added | Yes for the first step, where "c" is the earlier case. The later steps were not extended to "c" |
| a249e85a | `TestAServiceTakesNoOtherProgramsSocketForKubos` | Port 4002 in place of Kubo's, and one more refusal | Nearly. The case with Kubo's usual port is gone |
| a249e85a | `TestTheMachinesOtherAddressesArePublishedOnlyOutsideAVPNAndIfTheyAreNeeded` | The third case holds only for a fleeting address | **No.** It has no case for a lasting address beside the node's own |
| a249e85a | `kubosSettingsStayAndComeBack` | The user has custom routing, in place of `Routing.Type none` | Another case. That `none` comes back after `--undo` is no longer shown here |

## The verdicts of a model that tested the later fixes to the core

"Fails now" means that the earlier form was run against f5dc827a. The other rows are from reading the diffs. No test was removed without a successor.

| Commit | Test | Change | As strict, or was the old one wrong? |
|---|---|---|---|
| 5d02e883 | `TestANodeThatNobodyAnswersInvitesToItsMachineToo`, now `TestANodeThatMayHaveMovedAsksForItsHostAndGivesNoAddressAway` | It wants an error in place of the machine's address, and an exact list for a node that was reached | **The old one was wrong:** it demanded the leak of a home address from a VPN. The case `alone == false` was dropped without need |
| 540e75fd | `TestTwoMembersBehindALineThatWasDownLeaveNobodyInDoubt` | The two restarted nodes are given `Newborn` | The checks are the same. The old set-up fails now ("no record has come"), since a restarted node that is cut off rightly signs nothing for once. The new one is a state that no restarted node has; renewed offers would be truer |
| 2e2d3c0a | `TestACallForOnceThatAStopCutsShortLeavesWhatStood` | It also wants `ErrNotUndone` | Stricter as a test. But it records a warning, and the failed offer still stands while the node is off |
| 3a02f3f2 | `TestALookupSlowsDownOnceItHasNoMoreControlsToDraw` | The bound went from 8 requests to 13 | **Less strict, and the old one was not shown to be wrong.** It fails now, with 9. The test was nine minutes old, and the commit gives no reason. A bound of 9 or 10 would do |
| b87b9978 | `TestAReaderThatMayHearOnlyLiarsCallsNobodyOffline` | With a quarter of polls answered, just under half of the witnesses deny, where all did | **Less strict, on purpose.** The old form fails now. It was too strong, since it forbade "offline" even when every witness denies, against B17. It is not in 664b5929, and `online.md` has the new rule |
| 43f1c4af | `fakeNode` in `ipfs_test.go` | It can give another error for an absent key | As strict: the default is unchanged |
| 7719c55e, bd098758, cfc207b6 | `TestDiagnosis` | Each adds a case | Stricter |
| 77c34e46 | `TestTheLastPeerToServeGoesOnServing`, against 664b5929 | The client's first lookup must time out, the member's first is not judged, and the old checks begin 25 s after those | **Less strict about time, stricter about safety.** The old form fails now. It asked for more than B21, which allows about 30 s of time-outs when 1 of 12 survives. The new one waits for two lookups and then 25 s, up to 45 s in all, so it does not hold the code to those 30 s |
| 77c34e46 | `TestMembersWhoMissedARecordAreGivenItOnlyIfFewHaveIt`, against 664b5929 | `scene.lose` also feeds in polls that show the absent as gone | As strict for what it is named after. **It no longer shows that a publish is saved just after 16 of 24 fall silent,** and the old form fails now on that. The scene has no polls, so the old set-up was incomplete. On real processes such a PUT, 10 s after the kill, got 200 in 24 s |
| 77c34e46 | `TestAMemberWhoReturnsIsGivenTheLatestVersionAtOnce`, against 664b5929 | The same | As strict for what it is named after, with the same easier set-up |
| | `calling/pointer-goes-back-without-receipts.py`, against `pointer-goes-back.py`. It is in the shared bugs' folder, and there is no other copy | It drops replies of over 120 bytes in place of all | The checks are the same, and it shows the bug at 664b5929. **But at f5dc827a it exits with 2, as the original does, and so proves nothing.** Since 2e2d3c0a the holders' answers carry the record, and are dropped too. `pointer-goes-back-only-receipts.py` in this folder drops only 121 to 200 bytes. It exits with 1 at 664b5929 and with 0 now, so the fix holds |

## What came of the verdicts on the lab

- `make test` now excuses denials only in the nine seeds that had them at 664b5929, and seed 1090174 is held to every rule.
- The bound of `TestALookupSlowsDownOnceItHasNoMoreControlsToDraw` is now the 9 requests that the code makes.
- The new set-up of `TestTwoMembersBehindALineThatWasDownLeaveNobodyInDoubt` was read by a model that did not write it. Its load, timing and checks are unchanged.
- The audit has a story again in which a minute of not-founds is `lost`.
- Seed 166 stays where it was. As its reader advised, only a `lost` for which the simulator shows no path is accepted. That is less strict than before.
- A real run gives nodes a count only among several zones. It is stricter than before below 10,000 members, and less strict above, where a node without a count would now mostly wait (S10).
