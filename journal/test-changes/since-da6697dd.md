# Tests that were changed since da6697dd

The first part has each author's account, and the second the verdicts of models that did not write the changes.

## The work on owners

- **Weaker, because S4 forbids what they demanded:** TestANetworkThatLosesFiveSixths... accepts "findable" up to minute 36, and now also looks each record up. outage_test.go's set-up, and one test there, want "findable and not saved" from a side of 12 of 60, where they wanted "saved". Their later checks are the same.
- S4's threshold went from 1/1,000 to 1/200, and "over a third" to "a third", after TestAKeyInADesertedHalfCanBeSaved and TestMembersWhoMissedARecord... failed. Those two are unchanged.
- TestAMonthOldBackupWaitsForMoreThanAHousemate fails only if the backup's word is signed, and no longer for the later word.
- The tests' follower waits as watch.go does (watching.Retry) after a time-out. It retried within 20 ms.
- T11's expected failure is now a test of both look-alike histories. The ledger model's excuse unheardOf is gone again.

## The work on disks

A tester checked all but the last two: fix-disks/TESTS.md.
- `TestAHomeOnOldDisksDoesNotServeWhileTheHolderIsPaused` is **narrower**: it checks the duty for each owed key, and readers' answers, in place of the member's role. The role is `serving`.
- `TestASegmentThatCannotBeReadLosesNothing…` has 17 bad sectors, since one is now U7's case.
- Three tests of salvage and the vault allow for the new entries. `TestALargeLibraryIsListedInOrderAfterARestart` runs in parallel again; it passed in one run of its package.
- `TestMembersWhoNeverHeardThePausedHolder…` also runs with 10 members.
- **To be checked:** `TestKilledNodeKeepsAllThatItConfirmed` goes on after a call that ends with `ErrFewHolders`, and does not count it. It needs as many confirmed calls as before. The old form failed whenever a sync took over 2 s (reproduced with `strace`). The system is unchanged: two other tests require that answer within 3 s.

## The work on readers

Each needs a check by someone else.
- TestOneBusyMemberHoldsOffCopies…AndNoLonger is removed, since it had the very scene of Q3's expected failure with the opposite verdict. Its case is now in TestTheSybilsUsualShareOfADeadHome…, whose scene now has the silent known as gone. That is weaker on findability in the first 25 s.
- TestAnAnswerIsWholeOnlyIf…: the whole case has 11 members, not 10.
- TestClocksMinutesApartWorkTogether wanted "not found" from the fast clock, which is the bug. It wants ErrUnsure.
- `Plan.Empty` is gone, so five tests of lookup and one helper of replication no longer set it. One case of TestASlowSurvivorIsHeard… became a duplicate and is removed.
- TestOwnersWhoStopWithMostOfTheirWitnesses…: 3039ad3a made it wait without a bound for the lapse. That wait is now at most 2 minutes, which is still weaker than at da6697dd.
- The tester's verdicts on all but that bound are in fix-readers/TESTS.md.
- The mutant slow-is-dead follows heardOut to verdict.go.

## The work on overload

- TestOwnersWhoStopWithMostOfTheirWitnessesAreUnknownUntilThoseLapse checked after 65 s + Lifetime, when six stopped members were still listed, so it passed by chance. It now waits until none is listed, and asserts the same. **Someone else must check this.** I did not find out why their announcements outlast Lifetime.
- lookup/scene_test.go follows the Directory's new methods.

## The work on gateways

fix-gateways/TESTS.md has a tester's review of those up to 83120da4.
- The two that it found weaker are restored. TestAVPNThatIsDownIsExpectedBack now asks for one peer and not for the whole node. TestALinkThatComesLaterMakesNoLineAVPN keeps the later gateway while the address changes.
- Narrower on purpose: TestAServiceTakesNoOtherProgramsSocketForKubos and TestAConfirmationStaysWithItsKuboWhenContainersSwapAddresses no longer expect a new, untraceable name to be published, which was forwarded-name. TestAConfirmationDoesNotOutlastAReturnToTheSameVPN checks the next call, since it expected the withdrawal of open-namesake.
- Deleted: TestTheHomesAddressIsRememberedInAVPN with its mechanism, and egress's half of the upnp-in-vpn knownbug, whose fix is in ipfs.
- Not reviewed: Y4's library test now clears the fake ledger's memos at a restart, as a real one does, and also holds a live client.
- The two lost lease tests have successors: TestAStopInAFullTableTakesEffectAfterARestart and TestABadCallLeavesALeaseAlone. TestARoundWhosePublishesFailKeepsEveryLeaseThroughARestart covers the failing round.
- **Not tightened:** TestNATMatrix's 6 minutes (qBittorrent announces again only after five), the 228 datagrams and the 5 lookups (both follow changes of design in journal/test-changes/introductions.md), and boxo's own network. I read their reasons and did not try the old bounds. TestNoLeaks has had its node that is not root since before da6697dd.

## The work on newcomers

- `TestASilentGuideIsNotWaitedForWhereTheHomeIsAsDenseAsItSaid` now gives its newcomer a count. Without one, a new test wants the wait.
- The change to the simulator's links, 88bf27e7, was undone after the verdict below.

## The verdicts of a model that tested the fixes to disks

These are the changes from da6697dd to cb04b00e, that of da6697dd itself, and those to `lab/calls/pointers_test.go` since 664b5929. Only the first row was measured. The others were read.

| Test | Change | Verdict |
|---|---|---|
| `TestALiarWhoHasMoreAndSendsNothingDoesNotHoldUpAJoin` (da6697dd) | The bound went from 8 s to under 20 s | **The old one was wrong, and the new one is looser than it need be.** At da6697dd the join takes 9 s, so 8 s failed with the fix. It takes 27.6 s with the fix taken out, which the new bound catches, and 7.5 s with no liar. A bound of 12 s would do. The bound is also the product's own `fillGap`, and grows with it |
| `TestTheCheckerHoldsPointersToEachPromise` (f73379c6, the only change to that file) | Four forged cases also expect `Denied: 1`, and the lost one `Denied: 7` | As strict. Every earlier count stays. The old counts went out of date when d309924e added the rule, since each of these answers lacks the due record and claims to be whole |
| `TestAHomeOnOldDisksGivesNoOldVersionHoweverLongTheHolderIsUnheard` | Moved, and no longer an expected failure | Stricter. It has the same history, and now forbids old versions and denials. Despite its name it reads only once, after 3 minutes |
| `TestAHomeOnOldDisksDoesNotServeWhileTheHolderIsPaused` | Moved, and no longer an expected failure. It checks `Duty` for each owed key in place of `CaughtUp`, and cuts the holder off in place of an hour's lag | Stricter as a test, since the old one passed on the bug. **Its goal is narrower:** a member may count as caught up and serve other keys. That is the new design, and readers' answers are now checked too |
| `TestSleepersWhoReturnWithEmptyDisksMakeNobodyDenyTheirKey` | No longer an expected failure. It adds 8 empty disks, a newcomer, a restart and the recovery | Stricter |
| `TestAStartSurvivesABadSectorInTheVault` | No longer an expected failure | Stricter. Its count includes two entries that are not records, so it allows the loss of two more than it seems to |
| `TestASegmentThatCannotBeReadLosesNothingUntilItsOperatorSaysSo` | 17 bad sectors in place of one, and the allowed loss grows in step | **Narrower, on purpose.** The old one required that one bad sector stops a start, which was bug U7. The test above now has that case, and checks that the file stays whole. No test has exactly 16 sectors |
| `TestAllThatCanBeReadOfADamagedLogIsSalvaged` | Also expects the entry `forgot` | Stricter |
| `TestTheArchiveIsStillAskedAfterASalvageHasLostItsFloors` | Gives `Marks` only the entries of its shelf | As strict. The salvage now adds one to another shelf |
| `pager.boot` in `storage/vault_test.go` | Skips the shelf `Peers` | As strict. The list of segments is new there. These tests do not check that a kill never leaves it naming a missing file |
| `TestALogThatIsDeletedWithItsLockIsWrittenAnew` | Follows a renamed field | As strict |
| `holder.read` in `wave_test.go` | Drops the deleted field `Empty` | As strict. No assertion changed |
| `scratchedSystem` | Gains two fields | As strict. Their zero values do what it did |
| `TestALargeLibraryIsListedInOrderAfterARestart` | Runs in parallel again | As strict |
| `withoutKnownBugs` in `lab/soak` | Excuses denials in one seed in place of nine, and only for readers without a path | Stricter |

Two new tests promise more than holds.

- `TestMembersWhoNeverHeardThePausedHolderDoNotOutvoteThoseWhoDid` has 16 members. With 10, three such members do outvote the rest: see three-late-members-give-old-versions.md.
- No test restarts a member whose debt another holder has settled: see restart-revives-settled-debt.md.

## The verdicts of a model that tested the fixes to gateways

This covers `internal/gateway` and `libp2prouter` up to faf8ebb6. The judgements come from reading, unless a find is named.

| Test | Change | Judgement |
|---|---|---|
| `TestAVPNThatIsDownIsExpectedBack` | Replaced by `TestACallWhileTheVPNIsDownTakesNoEarlierLeaseWithIt`, with the opposite expectation | **Weaker.** The old one was wrong to expect a VPN back for good, but it guarded N3. The new one expects the later source to stay suspended, and does not see that a round moves every earlier lease to that source. See round-while-vpn-is-down-ends-all |
| `TestALinkThatComesLaterMakesNoLineAVPN` | Rewritten as a story | **Weaker.** The old one held that the line is no tunnel while the later link has a gateway. The new one removes that gateway before the address changes, and so avoids the case that now fails. The old one was right. See ppp-line-loses-records-at-new-address |
| `TestAServiceTakesNoOtherProgramsSocketForKubos` | Each call now has an earlier lease | **Narrower.** It no longer holds that a new name of a plain Kubo is published. That expectation was the cause of forwarded-name. The changelog names the cost for keys from `ipfs key gen`, but Kubo's own name before its first provide is withheld too |
| `TestAConfirmationStaysWithItsKuboWhenContainersSwapAddresses` | The published name is now the peer's own ID | **Narrower,** by a cost that the changelog names. Its check that the other Kubo's name is suspended now holds for any new name from a container, so it shows less |
| `TestAConfirmationDoesNotOutlastAReturnToTheSameVPN` | Checks a new call, and not the earlier source | As strict for new keys. The old one wanted the open client's records withdrawn, which was the bug open-namesake |
| `TestTheHomesAddressIsRememberedInAVPN` | Deleted with `WasHome` | Nothing is lost, since every public IP is now replaced in a VPN, and that is tested |
| `TestARoundInAVPNBringsBackNoAddressOfTheHomes` and `TestTheMachinesOtherAddressesArePublishedOnlyOutsideAVPNAndIfTheyAreNeeded` | The router is no longer told which address is the home's | As strict or stricter |
| `TestRecordsWithAnAddressOfTheHomesDoNotFollowTheNodeIntoAVPN` | `Shows` in place of `ShowsMachine` | As strict |
| The known bugs ppp-over-ppp, forwarded-name, line-beside-link, inherited-confirmation and V5, and the upgrade of open-namesake | They now expect the right result | As strict. The third, fourth and fifth have further checks |
| `TestAnOpenClientKeepsItsRecordsIfItStartsAfterANamesakeInAVPN` | Expects the right result, and has more steps | As strict in the old steps. The new ones accept that an open client which restarts alone is withheld, which da6697dd did not do if both had run side by side. See confirming-frees-stopped-namesake |
| `TestAKuboThatNamesTheHomeFromInsideAVPNIsNotPublishedAsItIs` | Deleted | The fix is in `ipfs`, where `TestAHomeAddressThatKuboHasFromItsRouterIsNotPublishedInAVPN` is now stricter. No test has an AutoTLS name from outside the VPN. See tls-name-spells-home-in-vpn |
| `TestAKuboThatFindsNoBlockIsConnectedToTheFilesPresentProviders` | The fake Kubo gives a listening address | As strict |
| `TestDiagnosis` | `Waiting` in place of `Left`, and one more row | As strict |
| The fake machine's inodes, and `Kept` in the fake gates | Harness only | No expectation has changed. `Kept` returns nothing in the fakes of both the tracker and the router, so their tests do not cover a renewal that stays under its earlier source |

## The verdicts of a model that tested the fixes to owners

These verdicts are from reading, unless a run is named.

| Change | Verdict |
|---|---|
| 6564d0a2, ledger model: the excuse `unheardOf` | **Weaker, and the old test was right.** It excuses the loss of a user's acknowledged offer. With the excuse taken out and the old window of 7 days, `TestTheLastAcknowledgedWordWinsInEveryHistory` fails at seed 3681 ("port 8 is lost"). Real nodes show that loss, and da6697dd does not: see restored-owner-outranks-other-writer.md. The journal admits it, but bugs.md has no row |
| The same: the user's word is judged for 14 days, not 7 | Stricter |
| The same: `confirmed` | It follows the publisher's new state, and removes no assertion. Real rows are also confirmed by audits and inquiries, which the model does not play |
| The same: `lostOffer`, `plainEnds`, `inquire` | As strict for the old histories, which have no plain versions |
| 6564d0a2, T9's expected failure | Stricter: the same history must now give port 2 |
| 6564d0a2, T10's expected failure | Stricter: all 600 keys must have both words, and a second history restarts the holders |
| 6564d0a2, T11's expected failure | **Not a fix.** The outcome that was called a bug is now asserted as right, and its row has moved to limits.md. The argument that two histories look alike seems sound, and the list was only accepted, never saved. So the old test asked for more than can be had. The changelog rightly claims no fix |
| 1aafbe65, keylist | As strict, since cases were only added. They miss the regressions in misfit-rows-change-sides.md |
| 0196248f, `TestAFoundersSecondMachineWorksWithoutAHairpin` | Stricter than the expected failure, but narrower than its name. The laptop only looks up. Its provide still fails: see housemate-has-no-address.md |
| 0196248f, `TestDiagnosis` | As strict. It follows a renamed field |
| b1739b89, `TestASilentGuideIsNotWaitedForWhereTheHomeIsAsDenseAsItSaid` | Narrower, since its newcomer now has a count. The old test was wrong to demand haste without one, and a new test demands the opposite there |
| 8b7349a3, `TestALightClientFindsARecordWhileHalfOfASmallCommunityIsOff` | Stricter: it must now find the record |
| `TestALargeLibraryIsListedInOrderAfterARestart` | At least as strict. It now runs beside other tests |
| 88bf27e7, the simulator's links | **Easier than before, although the old links were unrealistic.** A member's real link does name its maker. But when the count is over 4/3 of those who serve, every starting peer now gets a maker who is honest and was awake in the last minute, as a bootstrap peer beyond those that the scenario chose. So after a mass failure that leaves an honest member awake, newcomers with only liars, or with a link whose maker has died, are hardly played. That is the case which 0196248f has made wait without end. Among several zones the second condition, on the maker's contacts, probably restricts nothing. Runs without such a failure are unchanged, unless the maker overestimates the size by a third. No scenario was run for this |

## The verdicts of a model that tested the fixes to readers

These were judged by reading. None was run.

| Test | Verdict |
|---|---|
| `TestClocksMinutesApartWorkTogether` | The old one was wrong. It expected "not found" for a live record. The new one requires `ErrUnsure` and no record |
| `TestAnAnswerIsWholeOnlyIfItsHomeAndMostOfTheNetworkAreHeard` | Weaker on time-outs: 11 must answer, where 10 did. The old case conflicted with the cure of Q2, and limits.md states the change |
| `TestTheSybilsUsualShareOfADeadHomeDoesNotHideAFarSurvivorBySayingBusy` | Weaker: the rest of the home is now marked as long gone. The old scene conflicted with the cure of Q3. limits.md states the 25 s |
| `TestOneBusyMemberHoldsOffCopiesFromFarBeyondItsHomeUntilTheDeadlineAndNoLonger` | Deleted. It required what Q3 called a bug. Its case lives on in the row above, with that precondition |
| `TestOwnersWhoStopWithMostOfTheirWitnessesAreUnknownUntilThoseLapse` | **Weaker.** It waits without any bound for the witnesses to lapse, so it no longer checks "about half an hour". The commit does not show why an announcement may outlast `Lifetime` by over 65 s. It should have a bound |
| `TestOneBusyMemberOfASilentHomeHoldsOffAFarCopy`, `TestTenLiarsCannotDenyAKeyWhoseHonestHoldersAreAllSilent`, `TestAReplayDoesNotTakeBackAMoveAfterARestart`, `TestALightClientFindsARecordWhileHalfOfASmallCommunityIsOff` | Stricter. Expected failures became assertions |
| `TestASilentGuideIsNotWaitedForWhereTheHomeIsAsDenseAsItSaid` | Narrower: its newcomer now has a count. The old one required the shortcut that misled a newcomer without one, which a new test covers |
| Those in desert_test.go, leads_test.go, lookup_test.go, overload_test.go and wave_test.go that set `Plan.Empty` | As strict, since the field is gone and the dropped case equals another. Two names still say that a version was shown, which their scenes no longer arrange |
| `withoutKnownBugs` in lab/soak | Stricter. Eight seeds lose their excuse for `denied`, and soak-166 keeps it only for readers who are cut off |
| `TestAFewListersWhoNameCachesOfAQuietKeyAddLittleTime`, and scene_test.go | As strict |

These were both added and changed after da6697dd.

| Test | Verdict |
|---|---|
| `TestARecordIsNotDeniedWhileItIsLiveByMostHoldersClocks` | Weaker than at c14dbd05: 13 holders must list the record, where 10 did |
| `TestAFastClockDeniesNoRecord` | Stricter by one case |
| `TestALookupDoesNotWaitForLessUrgentRequestsThatFillTheCap` | Its bound went from 2 s to 100 ms, but its lookups are 5 s apart in place of 1 s. Frequent lookups are no longer covered |
| scenarios/no-honest-contact.toml | Deleted. docs/results.md gives its result, with 12 `lost`, but no scenario guards it |

## The verdicts of a model that tested the later fixes to the core

These verdicts come from reading the changes. The tests were not run.

| Test | Change | Verdict |
|---|---|---|
| `TestARenewalOnABackupOutranksTheProgramsWordThatReadersHaveSeenSince` | It was deleted when the lag came back. | **Weaker, and the commit does not say why.** No harm showed on real nodes in `restored-offer-hidden-from-readers.py`, in 2 runs. The new row of limits.md speaks only of a lost disk among under 8 members. |
| The ledger's model | The excuse `unheardOf` is gone. With the owner off, the user's word is judged for 7 days instead of 14. `Confirmed` takes the model's own `healed`. | The first is stricter. **The second is weaker,** and F4 says 14 days. The third gives the owner perfect knowledge of partitions, whereas `hearsNetwork` is true with up to two fifths silent. |
| `TestANetworkThatLosesFiveSixthsOfItsMembersWorksBeforeAndAfterTheyLapse` | For 36 minutes a publish may be only findable. It must now be found by another member. | Weaker on saving, as the new rule requires and limits.md says. It accepts either result, so it does not test that rule. |
| `restoredInAnOutage` and `TestAListThatIsGivenAgainWhileTheHoldersAreAwayOutranksAForgottenWithdrawal` | They expect `ErrFewHolders` instead of saved. | The old expectation was wrong by S4. The tests on this set-up no longer cover an offer that was saved on its own side. |
| `TestAMonthOldBackupWaitsForMoreThanAHousemate` | It allows a new version that has the later port. | Looser, but it still forbids what its message names. The old condition was wider than the promise. |
| `TestOwnersWhoStopWithMostOfTheirWitnessesAreUnknownUntilThoseLapse` | It waits until the stopped have lapsed. | **Weaker, since the wait has no bound.** If they never lapsed, it would hang. |
| `follower` in watches_test.go | It retries by `watching.Retry`, and no longer at once. | The old helper was unlike the real node. The new one matches it, but for busy lookups. Part of the fall in W5's cost may come from this. |
| `TestWatchesOfKeysWithoutRecordsCostUnderAKilobyteASecondWhileMostMembersAreOff` | A known bug became an assertion. | Stricter. |
| `TestEightWhoMayAllBeLiarsDoNotSaveARecordWhileTheRestAreAway` | A known bug became an assertion, with recovery. | Stricter. |
| `TestAFoundersSecondMachineWorksWithoutAHairpin` | It also records S7. | As strict. |
| `TestMembersWhoNeverHeardThePausedHolderDoNotOutvoteThoseWhoDid` | It also runs with 10 members. | Stricter. |
| lookup/scene_test.go | The stubs follow the interface. | As strict. |
| lab/sim | Links name no maker. | Stricter. |
| soak-70093 | It has left `unsolved`, with the same settings. | Stricter. |

All other changes only add tests.

## The verdicts of a model that tested the later fixes to gateways

These were read and not run.

| Commit | Test | Verdict |
|---|---|---|
| b8220ac7 | `TestALibraryWhoseClientHasGoneEndsHoweverOftenTheNodeRestarts` | It is stricter. It now demands the right outcome of the same story, and that a live client keeps its lease. |
| b8220ac7 | `TestAnAnnounceOfATorrentThatTheClientLacksIsNotPublished` | **It is narrower.** The old known-bug test had a client that shakes hands for nothing. That announce is still published, and the new test demands so. The old test was wrong to take that alone for a forgery, since a client without encryption looks the same. But that case of V5 remains, and has lost its known-bug test and its row in docs/bugs.md. The threat model names it, while the changelog says that a redirect "can do neither". |
| b8220ac7 | `TestBitTorrentAtHome` | It only gains three stories. By the journal, the redirect did nothing through Transmission before the fix either. |
| e2aec24e, fc137a41 | None | They only add tests. |
| 8dd8ab8c | `TestALinkThatComesLaterMakesNoLineAVPN` | It is stricter, since the address now changes while the other gateway is there. |
| 8dd8ab8c | `TestAVPNThatIsDownIsExpectedBack` | It is back, for one peer at a time, and also checks another peer and a confirmation. |
| 8dd8ab8c | `TestTheNewestHostComesFirstAndOneThatHasLeftMakesRoom` | It is stricter. The first host stays and must come second, and eleven that leave still exceed the eight places. |
| 8dd8ab8c | `openGate` | It gains a method, and no check changes. |

The new `TestAStopOfATorrentThatTheClientServesEndsNothing` checks the lease and not the reply, so it misses resumed-transmission-only-sends-stops.

## The bound on lapsing witnesses

`TestOwnersWhoStopWithMostOfTheirWitnessesAreUnknownUntilThoseLapse` has a fixed time again, and no loop that waits. It also checks that none of the stopped is listed then.
Announcements had outlasted `Lifetime` because a member dates its first one at the start of its next epoch, up to 10 minutes after it has joined. The test's members stopped after 6.

| Members stop after | All must have lapsed by | At da6697dd | Time to spare |
|---|---|---|---|
| 6 minutes, as before | `Lifetime` and 4 minutes, the end of that epoch | `Lifetime` and 137 s, when some were still listed | 44 s |
| 11 or 31 minutes, which are new | `Lifetime` | | 104 s |

Only its author has read this change.

## The later work on owners

- The ledger's model judges the user's word for 14 days again, and passes 40,000 histories. Those do not reach T13, which has a test of its own.
- `TestARenewalOnABackupOutranksTheProgramsWordThatReadersHaveSeenSince` is back with its old story, as the expected failure T14.
- `soak-74` is no longer an expected failure. **Weaker:** the storm in `soak-11523` is now one. Its violations are judged as before, until the storm ends the run 13 s early.
- **To be checked:** the short record in `TestClocksMinutesApartWorkTogether` has a lifetime of 1 minute, and no longer 5. Its owner is 4 minutes slow, which used to come off the lifetime. So it ends at the same true time as before, and the assertions are the same.

## What is left unchecked

Seed 74 lost its mark as an expected failure when it passed, and has it again, since it denies a record on other dice. The weaker tests that the verdicts above name have not all been restored. Nobody else has read 749149e8.
