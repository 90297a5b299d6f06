# The bugs as they stood at 29c9538

Every bug that has been found since the present core took over at 3bba735, and where it stands. The README of that commit describes
the open ones for users. Each page in the journal says how a bug showed, its cause, its fix and what that cost.

A bug that is open, wholly or in part, has a test that is expected to fail. Such a test really runs (`internal/knownbug`, which is in 368544a6), and breaks the build
once the bug no longer shows. `go test -v -run NAME ./PACKAGE` prints its symptom.

## The first search

Seven independent searches on real processes, with what the simulator and the audit had shown. The letters stand for keeping records, publishing, reading, the gateways and the node.

| | State | Journal | Expected to fail |
|---|---|---|---|
| K1 | **partly open** | [a holder stopped offering copies when its range shrank, before anyone had them](holders/k1-stranded-copies.md) | `expectDenial` (internal/dht/replication)<br>`TestAHomeThatIsStillBeingHandedItsUpdatesByABusyHolderGivesNoOldVersion` (internal/dht)<br>`TestMembersWhoHaveJustComeBackSettleNothingBeforeTheHolderIsListed` (internal/dht)<br>`TestOneLiarLeavesAHomeOfNewcomersUnsureOnlyBriefly` (internal/dht/replication)<br>`TestANewcomerDoesNotWaitForAHolderThatHasLeft` (internal/dht/replication)<br>`TestHomesInAnotherZoneHearOfAHolderWithinAMinute` (internal/dht/replication)<br>`TestAHolderIsWaitedForThoughThreeHaveLeftInTheMiddleOfAHandOver` (internal/dht/replication)<br>`TestAHolderIsWaitedForThoughSeveralLiarsHavePosedAsHolders` (internal/dht/replication)<br>`TestAnOutsiderCannotMakeAHolderWarnWhileAThirdOfItsNeighboursAreSilent` (internal/dht/replication)<br>`TestAnOutsiderCannotMakeAHolderWarnTheMembers` (internal/dht/replication)<br>`TestAnOutsidersStraysDoNotMakeAHolderWarnTheMembers` (internal/dht/replication)<br>`TestAnAbsenceIsNoReasonToWarnOfWhatHasComeSince` (internal/dht/replication)<br>`TestTwoMembersBehindALineThatWasDownLeaveNobodyInDoubt` (internal/dht)<br>`TestAnOverloadInWhichSomeMembersSleptLeavesNobodyInDoubt` (internal/dht) |
| K2 | fixed | [a network that had shrunk took every key for attacked](pages/k2-shrunk-network.md) |  |
| K3 | **partly open** | [five minutes with a fast clock erased records and marks](clocks/k3-fast-clock.md)<br>[what a wrong clock that most members share still does](clocks/x-slow-clock-disowns-saved.md) | `TestTheLastTwoMembersComeToConfirmTheirClocks` (internal/dht)<br>`TestARecordThatFastClocksHaveSavedCanBeFoundOnceTheyAreRight` (internal/dht)<br>`TestMembersWithTheRightTimeAreNotRefusedWhileTheyCountThoseWithStaleClocks` (internal/dht) |
| K4 | fixed | [a node served before it had caught up](holders/k4-serving-before-catching-up.md) |  |
| K5 | **partly open** | [a founder that lost its store served as a network of one](membership/k5-founder-without-its-store.md) | `TestAFounderThatOnlyLinksNameDoesNotMisleadANewcomerAfterItHasMoved` (internal/dht) |
| K6 | fixed | [an announcement was dropped, and not repeated for 20 minutes](membership/k6-dropped-announcements.md) |  |
| K7 | fixed | [after a raise at short notice, newcomers listed only each other](membership/k7-short-raise.md) |  |
| K8 | fixed | [one bad byte stopped a running node's writes for good](disks/k8-bad-block.md) |  |
| K9 | **partly open** | [the last surviving signer was passed over](lookups/k9-last-survivor.md)<br>[chance in the polls kept the last survivor from being found](lookups/k9-polls-after-a-collapse.md)<br>[a newcomer took up to a minute to get its list](lookups/k9-newcomers-after-a-disaster.md)<br>[the last member stops serving when a new client comes](lookups/k9-last-member-and-a-new-client.md) | `TestNewcomersFindTheLastSurvivorsRecordAtOnce` (internal/dht)<br>`TestTheLastMemberGoesOnServingWhenANewClientComes` (internal/dht)<br>`TestCopiesFromFarBeyondAHomeSettleNothingWhileAQuarterOfItIsBusy` (internal/dht/lookup)<br>`TestASlowSurvivorInAnotherZoneIsHeardThoughOthersHaveShownAVersion` (internal/dht/lookup) |
| K10 | **partly open** | [a key's first providers lost their places for good](pages/k10-seniors-lost.md) | `TestAHomeThatIsMostlyLiarsMisleadsANewHolder` (internal/dht/replication)<br>`TestAFewLiarsMisleadAHomeThatCaughtUpWhileAKeyWasBorn` (internal/dht/replication)<br>`TestTheFirstOwnersOfAPartitionsSmallSideKeepTheirPlaces` (internal/dht/replication) |
| K11 | fixed | [providers whose copies came by repair got under half their share of pages](pages/k11-sources-after-repair.md) |  |
| K12 | fixed | [a full holder declined a longer update, and went on vouching for the version before it](holders/k12-declined-updates.md) |  |
| P1 | **partly open** | [after a restore from a backup, a list was called saved and nothing was sent](publishing/p1-old-disk-trusted.md)<br>[restored at a third address](publishing/x-restore-at-another-address.md) | `TestAnOfferThatWasChangedAtAnotherAddressFollowsABackupToAThird` (internal/dht)<br>`TestABackupThatIsMadeDuringACallDoesNotUndoIt` (internal/dht)<br>`TestARenewalThatIsDueWhileTheHoldersAreAwayDoesNotUndoAWithdrawal` (internal/dht)<br>`TestAWithdrawalThatWasNumberedTooLowStandsThoughItsOwnerHasGone` (internal/dht)<br>`TestAWithdrawalThatWasNumberedTooLowOnABackupIsSignedAgain` (internal/dht)<br>`TestARestartDoesNotMakeAnOwnerGoByWhatAFastClockSignedJustAfterAStart` (internal/dht)<br>`TestARestoreDoesNotRenewAnOfferForOnceThatAnEarlierReleaseMade` (internal/dht) |
| P2 | fixed | [a store did not say whose it was](publishing/p2-whose-store.md) |  |
| P3 | fixed | ["saved" without 8 of the closest 20](publishing/p3-saved-without-the-closest.md) |  |
| P4 | fixed | [after a sleep or an outage records stayed expired, and were listed as saved](publishing/p4-expired-and-listed-as-saved.md) |  |
| P5 | **partly open** | [among few members most of a library expired](publishing/p5-few-members-starve-renewals.md)<br>[the first renewals after a start](publishing/x-restart-lets-library-lapse.md) | `TestALibraryThatIsShortOfTimeKeepsToHalfOfTheCapAfterARestart` (internal/dht)<br>`TestALibraryDoesNotLapseAfterARestartWhileItsOwnerLooksUp` (internal/dht) |
| P6 | fixed | [a key that was tried with a fast clock could not be provided or withdrawn](clocks/p6-fast-clock-spoils-keys.md) |  |
| P7 | fixed | [a record was called saved with its address left out](publishing/p7-saved-without-address.md) |  |
| P8 | fixed | [a member that was cut off said "the withdrawal is in effect"](publishing/p8-findable-on-own-receipt.md) |  |
| P9 | fixed | [a failed withdrawal was never tried again if the owner had lost its store](publishing/p9-withdrawal-dropped.md) |  |
| P10 | fixed | [offers for once came back, or ended early](publishing/p10-offers-for-once.md) |  |
| P11 | **partly open** | [liars kept publishes from being saved](publishing/p11-liars-block-saving.md) | `TestACrowdThatWillNotSignDoesNotStopAPublish` (internal/dht/publish)<br>`TestASilentCrowdThatIsTooLargeToAskDoesNotStopAPublish` (internal/dht/publish) |
| P12 | **partly open** | [all holders of an update die, its owner lives, and an older copy is served](publishing/p12-update-outlived-by-older-copy.md) | `TestAnUpdateWhoseHoldersDieIsFoundThoughItsOwnerIsBlockedFromTheSurvivor` (internal/dht)<br>`TestAnOwnerOfUpdatesInVeryManyHomesNoticesThatOneHasLostItsUpdate` (internal/dht/publish)<br>`TestAnOwnerNoticesARestoreThoughItUpdatesItsLatestListAgain` (internal/dht)<br>`TestAnOwnerOffersAllItsUpdatesAgainAfterASecondRestore` (internal/dht) |
| P13 | fixed | [a PUT got 200 while its intent was not on disk](publishing/p13-acknowledged-before-on-disk.md) |  |
| R1 | fixed | [a reader went back past a withdrawal that it had seen](lookups/r1-withdrawals-unmarked.md) |  |
| R2 | **partly open** | [a holder that was put out took what it had listed with it](lookups/r2-holders-put-out.md) | `TestEightReplayersAreNotBelievedWhenAllHonestHoldersFallSilent` (internal/dht/query) |
| R3 | fixed | [404 for a key with live providers, when its first page was dead](pages/r3-dead-first-page.md) |  |
| R4 | fixed | [one liar had the cursor skip owners](pages/r4-cursor-skips.md) |  |
| R5 | fixed | [caches vouched for what they had not heard](pages/r5-caches-vouch.md) |  |
| R6 | **partly open** | [a member whose link was down answered from its own store](lookups/r6-cut-off-member.md)<br>[members who took over a silent home said that its keys had nothing](lookups/r6-silent-home.md)<br>[one liar spoke for a home that was catching up](lookups/r6-home-catches-up-beside-a-liar.md) | `TestTheLastMemberFindsWhatItHoldsThoughNobodyElseIsLeft` (internal/dht)<br>`TestWhatIsSavedInTheOtherIPVersionIsNotDeniedWhileItsBridgeIsBusy` (internal/dht/lookup) |
| R7 | **partly open** | [a newcomer who heard only Sybils took them for the network](membership/r7-newcomer-among-sybils.md)<br>[a link that was made after a disaster](membership/r7-link-after-a-disaster.md) | `TestAnOldLinkWorksInANetworkThatHasShrunkAndLostItsInviter` (internal/dht)<br>`TestAPeerThatReturnsToOnlySybilsIsNotMisled` (internal/dht)<br>`TestALinkThatIsMadeAnHourAfterADisasterStillShowsUpAnIslandOfSybils` (internal/dht)<br>`TestMembersWhoStartWithALinkFromLongAfterTheyLeftWorkThoughMostAreOff` (internal/dht) |
| R8 | **partly open** | [where the honest members are starved or flooded, the Sybils are all that is heard](lookups/r8-only-sybils-are-heard.md) | `TestReplayersAreNotBelievedWhileAFloodSilencesAllTheHonest` (internal/dht) |
| R9 | fixed | [a lookup that overlapped an update and a second lookup left the owner out](lookups/r9-overlapping-lookups.md) |  |
| R10 | fixed, unless marks are lost | [a reader's marks hid a live record](lookups/r10-marks-hide-records.md) | `TestAFloorWithoutItsMarksHidesNoRecordThatWasNeverSeen` (internal/dht/query) |
| R11 | fixed | [up to 7% of `online-day`'s pages lacked an owner](pages/r11-seniors-drift.md) |  |
| R12 | **partly open** | [a withdrawn record came back, since its withdrawal was kept for too short a time](publishing/r12-forgotten-offer-returns.md)<br>[known liars chose who was on a first page](pages/r12-liars-choose-the-page.md)<br>[Sybils kept a reader's window shut](overload/r12-liars-shrink-the-window.md)<br>[a newcomer among known liars went by its own word](lookups/r12-newcomer-trusts-itself.md)<br>[lookups among the dead filled the upload caps](lookups/r12-lookups-among-the-dead.md)<br>[what the soak still finds after a disaster](lookups/r12-no-path.md)<br>[an owner did not notice a second collapse](publishing/r12-second-collapse.md)<br>[three tests failed when the dice were rolled again](lookups/r12-tests-on-other-dice.md)<br>[honest members were voted to a Sybil's address, where it said "busy" for them](membership/r12-voted-to-a-liars-address.md) | `TestAReaderThatIsBlockedFromTheOnlyHonestSurvivorIsNotMisled` (internal/dht) |
| R13 | **partly open** | [real nodes under overload gave wrong answers, and still time out for a minute](overload/r13-overload-on-real-nodes.md)<br>[after many members had left, brief records were never saved and renewals fell behind](overload/r13-publishing-after-an-exodus.md)<br>[on a starved machine, publishes ended 10 seconds after their deadline](overload/r13-publishes-past-their-deadline.md)<br>[in a flash crowd, liars chose who was on a key's first pages](pages/x-liars-win-a-swamped-election.md) | `TestLiarsDoNotWinAnElectionHoweverManyAnswersAreLost` (internal/dht/query)<br>`TestLookupsDoNotTimeOutAfterAnExodusThatLeavesHolders` (internal/dht)<br>`TestNoKeyGoesUnfoundForAMinuteAtANodeThatIsAskedForFarTooMuch` (internal/dht)<br>`TestAPeersFirstLookupsOverAThinUplinkEndWithinFiveSeconds` (lab/sim) |
| R14 | **partly open** | [the mix of attacks, `decoy`, `freeze` and `eclipse-region` had never run to their end](overload/r14-unfinished-runs.md) |  |
| R15 | **partly open** | [an expired record from a node that was starved of processor time](overload/r15-expired-under-starvation.md) | `TestARecordThatExpiresWhileTheReplyIsBeingWrittenIsLeftOut` (internal/gateway/api) |
| G1 | fixed | [a web page published and withdrew through the tracker's port](vpns-and-doors/g1-page-announces.md) |  |
| G2 | fixed | [a stranger's link withdrew records, or filled the tracker](vpns-and-doors/g2-strangers-announces.md) |  |
| G3 | fixed | [leases and calls by hand overwrote each other](leases/g3-claims.md) |  |
| G4 | **partly open** | [a restart or a busy moment lost leases and stops](leases/g4-leases-on-disk.md) | `TestAClientThatNeverReturnsAfterARestoreIsForgotten` (internal/gateway/lease)<br>`TestAnOfferForOnceBesideALeaseEndsInTimeAfterARestore` (internal/gateway/lease) |
| G5 | **partly open** | [home addresses and private torrents were published](vpns-and-doors/g5-vpns-and-private-torrents.md) | `TestBitTorrentAtHome` (interop)<br>`TestClients` (interop)<br>`TestANodeThatRestartsOutsideItsVPNRenewsNoBoundLease` (internal/gateway/lease)<br>`TestALeaseWhoseVPNIsBackWaitsUntilTheNodeIsSeenThere` (internal/gateway/lease) |
| G6 | **partly open** | [Kubo lost saved records, or hung](leases/g6-kubo.md)<br>[a missed round](leases/x-missed-round-not-made-up.md) | `TestARoundIsMadeUpForWheneverTheNodeWasOff` (internal/gateway/ipfs) |
| G7 | fixed | [a hybrid's magnet link withdrew only half of it](commands/g7-hybrid-links.md) |  |
| G8 | **partly open** | [BitTorrent clients did not meet](leases/g8-clients-that-did-not-meet.md)<br>[rtorrent](leases/x-rtorrent-hears-late.md)<br>[a resume during a stop](leases/x-resume-during-stop.md) | `TestBitTorrentAtHome` (interop)<br>`TestATorrentThatIsResumedDuringItsStopIsPublishedAgain` (internal/gateway/tracker) |
| G9 | fixed | [lists and folders did less or more than they said](commands/g9-lists-and-commands.md) |  |
| N1 | **partly open** | [a running peer was called offline](presence/n1-running-peer-offline.md)<br>[across a partition](presence/x-offline-across-a-partition.md) | `TestAFewWhoAreCutOffFromTheRestAreNotCalledOffline` (internal/dht)<br>`TestHalfOfANetworkDoesNotCallTheOtherHalfOffline` (internal/dht)<br>`TestOwnersWhoStopWithMostOfTheirWitnessesAreOffline` (internal/dht) |
| N2 | fixed | [a node with a stalled disk failed every call and passed its health check](disks/n2-stalled-disk.md) |  |
| N3 | fixed | [members did not follow a bootstrap name to its new address](membership/n3-moved-name.md) |  |
| N4 | **partly open** | [a dead IP version or address was never given up, and replies left from the wrong address](membership/n4-dead-addresses.md) | `TestADeadAddressIsGivenUpThoughFewMembersHaveItsIPVersion` (internal/dht) |
| N5 | fixed | [a founder that was cut off passed its health check](membership/n5-cut-off-founder.md)<br>[a second node in the home](membership/x-housemate-hides-outage.md) |  |
| N6 | fixed | [the earlier release called an upgraded folder corrupt](disks/n6-going-back.md) |  |
| N7 | **partly open** | [floods from forged or many addresses kept readers from being served](overload/n7-floods-and-victims.md)<br>[what pages, redirects and proxies could do at the local doors](vpns-and-doors/n7-local-doors.md) | `TestAThousandHostsCannotKeepAReaderWaiting` (internal/dht)<br>`TestIDsAnnouncedAtAVictimsAddressBringItNoTraffic` (internal/dht)<br>`TestAnOwnerWithNoHonestWitnessIsNotCalledGone` (internal/dht/presence)<br>`TestAStrangerBehindAPlainForwarderNeedsTheToken` (internal/gateway/door) |
| N8 | fixed | [a release's bytes depended on the umask](commands/n8-umask.md) |  |
| N9 | **partly open** | [the documents contradicted each other, and promised less than the brief](commands/n9-contradictions.md)<br>[a large minority of liars can take half of a first page](pages/n9-padded-pages.md) | `TestAReaderThatHasLostItsDiskDoesNotGoBack` (internal/dht)<br>`TestListsGrowOnlyWithTheLogarithmOfTheNetworksSize` (internal/dht/membership)<br>`TestAMinorityOfLiarsPadsAPageOnlyWithinItsAllowance` (internal/dht/query)<br>`TestAtMostOneContactInTwelveIsUnusable` (internal/dht/routing) |

## Found since

By testers of 3bba735, and by testers of the fixes above. Several were caused by those fixes. Each page says so, and whether anything is left of its bug.

- [An announce made a list's offers for once end early, and they were called saved](leases/x-announce-ends-listed-offer.md)
- [The backup and the advice for a doubtful link did not fit the Debian service](commands/x-advice-misses-the-service.md)
- [With one bad sector in its store, a node neither started nor salvaged it](disks/x-bad-sector.md)
- [A paused terminal stopped the node](disks/x-blocked-log.md)
- [Bluffers who were most of a home hid a key by answering the roll call](lookups/x-bluffers-answer-the-roll-call.md)
- [Sybils got past a newcomer's test of density by naming honest IDs](membership/x-borrowed-names.md)
- [The bootstrap line named an address at which the node could not be reached](membership/x-bootstrap-line-is-shut.md)
- [**A Kubo that is bound to the LAN loses its address when the default route moves (open)**](vpns-and-doors/x-bound-kubo-loses-address.md)
- [A node died when the reader of its log went away, and systemd did not start it again](disks/x-broken-log-kills-node.md)
- [A withdrawal that met a busy node was never tried again](commands/x-busy-503-never-retried.md)
- [Holders that had only been switched off took a key's first providers' places away](pages/x-absent-holders-lose-seniors.md)
- [**Overloaded holders can warn everyone though nothing is wrong (open)**](holders/x-crowded-holders-warn.md)
- [The Debian package's bytes depended on the file system](commands/x-deb-depends-on-file-system.md)
- [A restart dropped leases that had come after a list's withdrawal](leases/x-earlier-withdrawal-ends-lease.md)
- [A founder's first invitation came with a warning that it may not work](membership/x-first-invite-warns.md)
- [The first members to serve after a night settled lookups on their old versions](holders/x-first-to-serve-settle-alone.md)
- [Members who all had much to catch up on waited for each other, and most lookups failed](holders/x-all-wait-to-catch-up.md)
- [`HeldSoonest` returned nothing for the largest limit](disks/x-held-without-limit.md)
- [A link that was made while no member answered named only its maker](membership/x-invite-while-nobody-answers.md)
- [A Kubo that announced the node's address lost it with a change of link, or followed the node out of a VPN](leases/x-kubo-announces-and-links-change.md)
- [The home address was published for a Kubo that named its VPN's public address](vpns-and-doors/x-kubo-names-its-vpns-exit.md)
- [A Kubo in no VPN was refused for where its API listened](vpns-and-doors/x-kubo-refused-for-another-socket.md)
- [A second socket on the LAN let a Kubo in a VPN be followed home](vpns-and-doors/x-kubos-other-socket-follows-home.md)
- [After one drop of its VPN, a Kubo with a socket on the LAN was followed home at the next](vpns-and-doors/x-lan-socket-sticks.md)
- [A holder that came on after the others was not waited for](holders/x-late-holder.md)
- [A reader of a popular key went back past a withdrawal that it had seen](lookups/x-live-owners-crowd-out-marks.md)
- [**After a restore, an offer for once beside a lease lasts as long as the lease did (open)**](leases/x-once-outlives-restore.md)
- [A new link or network file took away the founder's DNS name](membership/x-raise-drops-dns-name.md)
- [The home address stayed published for a Kubo that had moved into a VPN](vpns-and-doors/x-refused-kubo-carried.md)
- [**After a restart, brief records expire if their owner makes several lookups a second (open)**](publishing/x-restart-lapses-under-lookups.md)
- [**A torrent that is resumed while its stop is unanswered stays withdrawn for five minutes (open)**](leases/x-resume-during-stop.md)
- [A second upgrade forgot that Kubo was bound to a VPN](vpns-and-doors/x-second-upgrade-forgets-vpn.md)
- [After going back and upgrading again, a client's stop was ignored](leases/x-second-upgrade-ignores-stop.md)
- [A second upgrade withdrew what the earlier release had kept renewing](leases/x-second-upgrade-withdraws.md)
- [A client that was slow to accept connections was taken for gone](leases/x-slow-client-taken-for-gone.md)
- [A slow `Early` callback gave a false "not found"](commands/x-slow-early-not-found.md)
- [A hot key's first pages were short once an owner had left](pages/x-cached-pages-lack-spares.md)
- [After a partition, and among newcomers, homes did not send readers on to the holder](holders/x-homes-that-did-not-lag.md)
- [A start, a stop and a start that had waited together could end the lease](leases/x-start-stop-start.md)
- [`status` printed a token that was given in the node's URL](vpns-and-doors/x-status-prints-token.md)
- [After a hold-up, a client's stop and its announce took effect in the wrong order](leases/x-stop-overtakes-start.md)
- [After a partition, readers of unsure homes kept a young network overloaded (partly fixed)](overload/x-unsure-homes-multiply-reads.md)
- [Members who came back called the roll before their lists had the holder](holders/x-roll-call-misses-holder.md)
- [After members had moved, lookups timed out for 20 seconds](holders/x-movers-taken-for-late-holders.md)
- [Newcomers did not wait for a holder that was too busy to say what it owed](holders/x-busy-holder-is-not-waited-for.md)
- [A download got no peers while the node was busy with another client's seeds](leases/x-busy-node-starves-download.md)
- [A client on another machine was published at the node's address](leases/x-client-beside-the-node.md)
- [In a small community, the vote on the clock stopped the wrong member](clocks/x-clock-in-small-communities.md)
- [A reader and an owner whose clocks were both tolerated disagreed about a record](clocks/x-clocks-apart-false-not-found.md)
- [A running peer was called offline by a reader whose clock was over 11 minutes from its own](clocks/x-clocks-apart-false-offline.md)
- [The commands took any JSON for a node's answer, and missed a node at `http://0.0.0.0`](commands/x-commands-and-other-programs.md)
- [A clock that had been fast for seconds left a node without members for minutes](clocks/x-corrected-clock.md)
- [The tracker and the router cut their answers before choosing what a program can use](leases/x-cut-before-choosing.md)
- [An owner could make its record pass for another's in repair](holders/x-colliding-fingerprints.md)
- [After a pause, a call that had been given up undid the one that followed it](publishing/x-given-up-call-overtakes.md)
- [A client in a VPN that had hung up had the home address published](vpns-and-doors/x-hung-up-caller-passes-check.md)
- [The home address was published for a Kubo in a VPN that also listened on loopback](vpns-and-doors/x-kubo-in-vpn-with-loopback.md)
- [A Kubo in a home with IPv6 was not published in IPv4](leases/x-kubo-with-ipv6-loses-ipv4.md)
- [The home address was published for a Kubo whose VPN had dropped](vpns-and-doors/x-kubos-vpn-drops.md)
- [A round of Kubo's that came while the node was off was often not made up for](leases/x-missed-round-not-made-up.md)
- [Beside Docker's bridge, a file that was added without a link lost its IPv6 address](leases/x-offline-add-drops-ipv6.md)
- [Adding a file while the machine had no link took Kubo's addresses away](leases/x-offline-add-wipes-addresses.md)
- [Any site could have the node look a key up by having a link loaded ahead](vpns-and-doors/x-page-looks-up-by-prefetch.md)
- [A private torrent from a bare magnet link was published again when it was resumed](vpns-and-doors/x-private-magnet-published-again.md)
- [A member that took up a raise on an empty disk stayed listed without its stamp](membership/x-raise-on-empty-disk.md)
- [A cut-off `provide` took a minute for every 16 keys](commands/x-cut-off-list-takes-minutes.md)
- [A store that was deleted under a running node went unnoticed, and its offers were lost at the stop](disks/x-deleted-store.md)
- [When most of a key's holders came back on empty disks, its first providers lost their places](pages/x-empty-disks-lose-seniors.md)
- [After a failed call for once, an announce ended the offer that was saved before it](publishing/x-failed-call-ends-saved-offer.md)
- [An announce published an offer for once that had failed long before](publishing/x-failed-offer-comes-back.md)
- [After a restore, a failed call for once brought back an offer that had been withdrawn](publishing/x-failed-call-revives-withdrawn.md)
- [Five seconds with a fast clock dropped a saved offer, and had later stops ignored](clocks/x-fast-clock-ends-claims.md)
- [Members who shared a fast clock took themselves for the network](clocks/x-fast-clocks-form-an-island.md)
- [Members with the right time refused their own clocks for minutes](clocks/x-right-clocks-refused.md)
- [Two nodes with one fast clock spoiled a key until that date](clocks/x-fast-pair-blocks-key.md)
- [An offer that two fast clocks had spoiled was not found until it was provided again](clocks/x-fast-pair-offer-stays-unfound.md)
- [Members whose routers filter IPv6 were taken for gone](membership/x-filtered-ipv6-silences-members.md)
- [A flood from forged addresses had a running node shown as offline](presence/x-flood-makes-peer-offline.md)
- [Members that had become clients kept their home from saving anything](publishing/x-former-members-block-saving.md)
- [A withdrawal that met a full disk was forgotten at the next restart](publishing/x-full-disk-forgets-withdrawal.md)
- [With a full disk, a node that was given a new link did not start](disks/x-full-disk-refuses-start.md)
- [With 12 of 20 members' disks full, a publish timed out](publishing/x-full-disks-time-out.md)
- [Holders with full disks declined a record, and went on vouching that there was none](holders/x-full-holders-vouch.md)
- [An offer by hand that filled its record hid a program, which was told that it had been published](leases/x-full-record-hides-lease.md)
- [After a restart, a full tracker ignored stops](leases/x-full-tracker-ignores-stop.md)
- [`Invite` and `SetNames` worked after `Close`](commands/x-go-calls-after-close.md)
- [After going back to an earlier release, a node remembered no peer](disks/x-going-back-forgets-peers.md)
- [An offer that was withdrawn under an earlier release came back](publishing/x-going-back-revives-withdrawn.md)
- [One owner's withdrawal kept a reader from all of a key's records](lookups/x-hidden-owner-blocks-key.md)
- [In a small network nobody waited for a holder from beyond a partition](holders/x-small-network-no-doubt.md)
- [**When its VPN comes back, a Kubo's records have the home address for some seconds (open)**](vpns-and-doors/x-vpn-back-publishes-home.md)
- [Holders warned everyone of records that had never been saved (partly open)](holders/x-warnings-without-absence.md)
- [A holder that reached both sides of a partition warned nobody](holders/x-bridged-holder-never-warns.md)
- [Two members behind one dropped line make everyone doubt (open)](holders/x-housemate-warns-of-unsaved.md)
- [A holder whose cap was full when a partition ended warned nobody, or handed over too slowly to be waited for (partly fixed)](holders/x-busy-holder-never-warns.md)
- [A partition that ended in two steps left members unaware of a holder](holders/x-healed-in-two-steps.md)
- [A holder that left in the middle of a hand-over used up the members' doubt](holders/x-doubt-used-up.md)
- [A holder whose cap was full let readers go with old versions (partly fixed)](holders/x-full-holder-lets-old-versions-stand.md)
- [A holder that was down for 75 seconds in a hand-over was not waited for when it was back](holders/x-holder-restart-ends-the-wait.md)
- [Just after a home had died, a reader who was blocked from its survivor was told "not found"](lookups/x-hollow-home-not-found.md)
- [A short pause of a holder made newcomers say that saved keys had nothing](holders/x-holder-that-was-only-away.md)
- [Records that were always about to expire made a hot key unreadable](pages/x-hot-key-rechecks.md)
- [A second node in the home hid an outage from a member](membership/x-housemate-hides-outage.md)
- [Two members in one home voted each other to a private address](membership/x-housemates.md)
- [After a restore, an offer that a fast clock had dated undid a later withdrawal](clocks/x-intent-dated-ahead.md)
- [A kill undid a saved call that followed the end of a lease](leases/x-kill-undoes-call-after-stop.md)
- [A cache that had missed one renewal vouched that there was no further one](pages/x-cache-misses-a-renewal.md)
- [A clock in doubt still ended Kubo's leases in two ways](clocks/x-carry-and-sleep-under-doubted-clock.md)
- [A Go program that changed its working directory could publish nothing more](commands/x-chdir-loses-folder.md)
- [A restart took Kubo out of a live record that the user also provided](leases/x-restart-drops-kubo-beside-offer.md)
- [rtorrent does not hear of a later seeder for over five minutes (open)](leases/x-rtorrent-hears-late.md)
- [When one of two qBittorrents quit, the other's torrent was withdrawn](leases/x-second-copy-quits.md)
- [The Debian service never started with an identity that root had copied back](commands/x-service-cannot-read-identity.md)
- [A reader took Sybils from far around a group of caches for a quorum of it](pages/x-sybils-from-far-around-a-group.md)
- [A newcomer at the edge of a dead home said that its keys had nothing](lookups/x-newcomer-vouches-for-a-dead-home.md)
- [Newcomers asked a hot key's holders for lists, and swamped them](overload/x-newcomers-swamp-hot-holders.md)
- [`attach --undo` withdrew nothing if qBittorrent's port was left to chance](commands/x-undo-goes-by-configured-port.md)
- [A lease that was unpublished at a stop undid later calls, after a restore or after going back](leases/x-unpublished-lease-undoes-calls.md)
- [Kubo's records stayed without addresses when its VPN came back under another name](vpns-and-doors/x-vpn-returns-renamed.md)
- [A node that had just started turned lookups away as busy](overload/x-woken-node-is-busy.md)
- [Over a thin uplink, half of a peer's first lookups take over 5 s (open)](overload/x-first-lookup-overflows-thin-uplink.md)
- [Kubo's provide removed an address of that Kubo which the user had published for once](leases/x-kubo-takes-users-address.md)
- [With no fault, 40% of a Kubo's 900 pins were never published](leases/x-kubos-round-never-completes.md)
- [With the API on a LAN address, the node's own machine was refused](vpns-and-doors/x-lan-api-refuses-own-machine.md)
- [Two islands on one LAN could take an hour to merge](membership/x-lan-islands.md)
- [A newcomer on a LAN said "not found" in its first second](membership/x-lan-newcomer-false-not-found.md)
- [A renewed record that had lapsed once waited behind a whole library](publishing/x-lapsed-waits-behind-library.md)
- [A member whose bootstrap name resolved late served as a network of one](membership/x-late-dns.md)
- [Knocks used up the calls by which a newcomer finds its way off an island](membership/x-knocks-use-up-call-backs.md)
- [Members who started with a new link after a night timed out while most were off (partly fixed)](membership/x-new-link-in-the-morning.md)
- [One bad sector of a compacted store cost all 60 offers](disks/x-one-sector-costs-all-offers.md)
- [A newcomer used up its polls before it had a list, and a publisher waited for members who had signed](membership/x-polls-spent-before-the-list.md)
- [A node that could not write `leases.jsonl` passed its health check](leases/x-leases-file-unseen.md)
- [A library in the queue kept a short-lived record from being renewed](publishing/x-library-starves-renewals.md)
- [A link named its peers in one IP version only](membership/x-link-lacks-ipv6.md)
- [A member's link lost the founder's DNS name](membership/x-links-lose-dns-names.md)
- [A node that had not joined made a link to an island](membership/x-unjoined-node-invites.md)
- [A later seeder was missed when the router mapped qBittorrent's port to another](leases/x-mapped-port-misses-seeder.md)
- [A store that was written anew while no write was waiting stayed failed](disks/x-mended-store-stays-failed.md)
- [A member whose datagrams did not get out passed its health check](membership/x-mute-member-healthy.md)
- [A bootstrap node that was moved with only its identity founded a second network (partly fixed)](membership/x-moved-founder-founds-island.md)
- [After a restart, a library that was given again went ahead of new keys and withdrawals](publishing/x-new-files-wait-behind-library.md)
- [Odd .torrent files crashed `provide`, or were misread](commands/x-odd-torrent-files.md)
- [In a partition, running owners are called offline (open)](presence/x-offline-across-a-partition.md)
- [A running owner was called offline by a reader who had only the other IP version](presence/x-offline-in-the-other-ip-version.md)
- [One long name cost a list its other names](commands/x-one-long-name-drops-names.md)
- [One reader could make a key hot, and a forger could use up a reader's places](pages/x-one-reader-and-a-forger.md)
- [A node's own calls held its renewals to a twentieth of the cap](publishing/x-own-calls-starve-renewals.md)
- [Any site could have the node look a key up by writing `[::ffff:127.0.0.1]`](vpns-and-doors/x-page-asks-by-mapped-address.md)
- [After faults, members were unsure of all their keys for minutes](holders/x-one-doubt-for-all-keys.md)
- [With no fault, a popular key's pages lost providers](pages/x-popular-key-short-pages.md)
- [After a client's port had changed, a stop did not withdraw its torrent](leases/x-port-change-outlives-stop.md)
- [A port stayed mapped after a stop, and an old mapping shut the node out](membership/x-port-mappings.md)
- [A reader that was paused, or waited for presence, left out an owner who had renewed](lookups/x-outlived-version-hides-renewal.md)
- [A reader with one IP version missed what was saved through the other (partly fixed)](lookups/x-one-ip-version-misses.md)
- [What only a slow member held was never found](lookups/x-slow-holder-never-heard.md)
- [A slow survivor that had missed one request was not waited for (partly open)](lookups/x-slow-holder-missed-once.md)
- [A reverse proxy's visitors had the API without the token](vpns-and-doors/x-proxy-visitor-names-localhost.md)
- [After a raise, new holders learned the order of only a key's first 63 providers](pages/x-raise-loses-seniors.md)
- [The cursor passed owners whose records had expired while a call waited](pages/x-records-expire-between-pages.md)
- [Behind a 301, `withdraw` and `provide` reported success and did nothing](commands/x-redirect-false-withdrawn.md)
- [Renewals kept a list of withdrawals or changes waiting until its keys expired](publishing/x-renewals-starve-changes.md)
- [Writing a damaged log anew took a node past 64 MiB](disks/x-repair-exceeds-64-mib.md)
- [A disk that came back was never written to again](disks/x-replugged-disk.md)
- [A restart soon after a long sleep dropped the leases that had not been published again](leases/x-restart-after-sleep-drops-leases.md)
- [After a restart, a waiting qBittorrent heard of a seeder only five minutes later](leases/x-restart-ends-watch.md)
- [After a restart, a library held back announces, stops and IPFS provides](leases/x-restart-holds-back-leases.md)
- [After a restart at a new address, torrents held back Kubo's records and renewals](leases/x-leases-hold-back-library.md)
- [After a restart, a capped owner's saved records expired at their first renewal](publishing/x-restart-lets-library-lapse.md)
- [If the node was off when Kubo's round began, all of Kubo's files vanished for 20 hours](leases/x-restart-in-kubos-round.md)
- [A founder that started while it was cut off passed its health check](membership/x-restarted-founder-healthy.md)
- [A backup that was restored elsewhere renewed the old address](publishing/x-restore-at-another-address.md)
- [After a restore, a stopped client's port was renewed for ever](leases/x-restore-renews-clients-port.md)
- [After a restore, a later offer for once was renewed](publishing/x-restore-renews-offer-for-once.md)
- [A restore ended renewed offers that had never been changed](publishing/x-restore-ends-unchanged-offers.md)
- [A restore ended a renewed offer because a client had stopped since the backup](publishing/x-restore-ends-changed-offers.md)
- [Overlapping offers of one key took its number 10 minutes ahead, and then failed](publishing/x-quick-puts-run-ahead.md)
- [After a restore, a list was called saved while absent holders had its withdrawal](publishing/x-restored-list-false-saved.md)
- [A withdrawal that was numbered too low still lost, unless three fifths of the members were silent](publishing/x-low-withdrawal-still-loses.md)
- [After a restart, a reinstalled owner gave up its saved offer for an earlier one (partly fixed)](publishing/x-restart-heeds-earlier-offer.md)
- [In a small community, a member went on saying that most members were silent after they were back](publishing/x-findable-stuck-as-silent.md)
- [A backup that was restored elsewhere renewed the old address, if the backup's offer had a typed one](publishing/x-restore-keeps-old-ip.md)
- [An owner that had restarted did not notice that a small community's only holder had lost its new keys](publishing/x-sole-holder-restored.md)
- [An owner panicked after it had disowned a version that it was watching](publishing/x-disowned-watch-panics.md)
- [After a fast clock was corrected, an owner did not watch what it signed next](clocks/x-fast-clock-crowds-watch.md)
- [After a library was given again, its owner did not notice that the only holder had lost new keys](publishing/x-relisted-library-blinds-watch.md)
- [A list that was signed right after the holders' restore hid what they had lost](publishing/x-list-hides-restore.md)
- [A restored owner's repeated list replaced later versions, but was seldom checked on](publishing/x-relist-not-pressing.md)
- [Updating the same list again hid the holders' restore (open)](publishing/x-same-list-hides-restore.md)
- [A second restore within an hour left all but 32 updates stale (open)](publishing/x-second-restore-unswept.md)
- [A restore while a key's holders were away undid a withdrawal (partly fixed)](publishing/x-restore-in-an-outage.md)
- [Under 8 members, an owner did not offer again what its holders had lost](publishing/x-small-community-loses-updates.md)
- [What was published while one of two members was off was lost when they changed places](publishing/x-members-take-turns.md)
- [While a list was withdrawn, records that had lapsed were not renewed](publishing/x-withdrawals-starve-lapsed.md)
- [A reinstalled owner's saved withdrawal lost to its earlier offer (partly fixed)](publishing/x-withdrawal-numbered-too-low.md)
- [After most members had stopped, some stopped owners stayed unknown (open)](presence/x-stopped-stays-unknown.md)
- [After a restore, an address that had been taken out was renewed again](publishing/x-restore-revives-dropped-address.md)
- [After a restore, announces revived withdrawn offers of a library](publishing/x-restored-library-revives-withdrawn.md)
- [After a restore, a client's stop withdrew a later offer by hand](leases/x-restored-stop-withdraws-later-offer.md)
- [A failed offer for once took the place of a saved one](publishing/x-retried-failed-call.md)
- [A queued lease could be published after its VPN had dropped](vpns-and-doors/x-retry-publishes-outside-vpn.md)
- [Members who came back gave old versions while a holder handed over (partly fixed)](holders/x-returners-give-old-versions.md)
- [A member stayed a client after its router had restarted](membership/x-router-restarts.md)
- [Two machines' clients with the same port were one client](leases/x-same-port-two-machines.md)
- [A quarter of the members could vote a peer to a false address, and hold up its publishes](membership/x-saved-up-votes.md)
- [A clock that was set back prolonged a record or shortened a carried lease, and an inherited offer was still carried](clocks/x-set-back-and-carry.md)
- [The records of a last signer that had become a client were never found](lookups/x-signer-becomes-client.md)
- [An owner on an empty disk signed a lower number than it had returned](publishing/x-signs-below-its-own-mark.md)
- [A withdrawal that was accepted under a slow clock was dropped](clocks/x-slow-clock-drops-withdrawal.md)
- [An owner with a slow clock went back on a version that it had saved](clocks/x-slow-clock-disowns-saved.md)
- [After one start with a slow clock, the node withdrew all of Kubo's records](clocks/x-slow-clock-withdraws-leases.md)
- [An owner on a slow line let most of its library expire](publishing/x-slow-line-lets-library-expire.md)
- [Among under 8 members, each redirect of Kubo's round published its finished keys again](leases/x-small-community-round-starts-over.md)
- [A community's only member published three keys in two seconds](publishing/x-sole-member-publishes-slowly.md)
- [A stale line in `leases.jsonl` could undo a later call](leases/x-stale-lease-lines.md)
- [Three more steps of the clock ended leases](clocks/x-steps-of-the-clock-end-leases.md)
- [A folder that was emptied under a running node went unnoticed for up to an hour, and was never written again](disks/x-store-deleted-with-lock.md)
- [One member could take an honest Kubo's place](vpns-and-doors/x-stranger-hijacks-kubo-provider.md)
- [The subnet limit was said to apply to receipts, and does not](publishing/x-subnet-limit-ignored-for-receipts.md)
- [After half of a small network died, repairs crowded out lookups](overload/x-survivors-uplinks.md)
- [A survivor that was asked for more than its cap allows answered nothing](overload/x-survivor-answers-nothing.md)
- [Two fast clocks confirmed each other, and erased copies and marks](clocks/x-two-fast-clocks.md)
- [Two founders who had lost their stores formed an island](membership/x-two-founders.md)
- [`attach --undo` withdrew another machine's client](commands/x-undo-hides-other-machine.md)
- [`attach --undo` left a tracker that had been given with `--tracker`](commands/x-undo-misses-given-tracker.md)
- [Beside a lease, an offer whose address could not be filled in was called saved, and then blocked the client's stop](leases/x-unfilled-offer-behind-lease.md)
- [Pulling a cable withdrew qBittorrent's torrents](leases/x-unplugging-withdraws-qbittorrent.md)
- [A file of names that could not be read stopped the node](commands/x-unreadable-names.md)
- [Where records could not be saved, leases had no effect after a restart](leases/x-unsaved-offer-froze-leases.md)
- [After all members restart, empty keys timed out for half a minute](holders/x-unsure-after-all-restart.md)
- [Members stayed unsure for 10 minutes, and keys without records timed out](holders/x-unsure-for-too-long.md)
- [After an upgrade, Kubo's old record kept out its new addresses](leases/x-upgrade-freezes-kubo-addresses.md)
- [After an upgrade, a user's offer for once was published for a second lifetime](publishing/x-upgrade-prolongs-offer-for-once.md)
- [Where its own port was taken, a node left a mapping behind after each failed check](membership/x-upnp-mappings-pile-up.md)
- [With a version 2 info hash in hex, `find --cursor` ended early and the page found nobody](commands/x-v2-cursor-ends-early.md)
- [Four visitors could stop a sole founder's publishing](clocks/x-visitors-refuse-the-clock.md)
- [An old link undid a raise at every start](membership/x-old-link-undoes-raise.md)
- [A link from a community's early days kept newcomers from saving](membership/x-early-link-never-saves.md)
- [A version 2 info hash in hex was another key than its magnet link](commands/x-v2-hash-is-another-key.md)
- [While the home link was down, the tracker accepted a client in a VPN](vpns-and-doors/x-vpn-check-fails-open.md)

## What the README told users

**You can be shown an outdated record, or none**
- **A new node that finds far fewer members than its link said** (R7) refuses to answer, since they may all be Sybils. If the community has really shrunk and neither the link's maker nor a bootstrap node answers, it needs a new link. It can still be misled if the link has no count or one under 16, if Sybils are two fifths of that count, or at about one key in 300 in its first seconds. So can a node that returns without a link from since it left, when only Sybils are left of those that it knew. Use a fresh link, or one with bootstrap nodes.
- **A flood, an overload or a disaster that silences every honest member within reach** (R8, R12, P12) leaves a reader with the Sybils' word, unless it is a member and the flooded can still send to it. Three seconds are enough if it strikes in the middle of a lookup and eight of the key's holders lie (R2).
- **If fewer than ten of a key's holders say that they are busy and the rest are silent** (K9), a lookup returns copies from further away after 8 seconds, which may be older.
- **After most members of a network of over 10,000 have died** (K9), a lookup can return the older version that liars show, if every honest holder who is left takes about 2 seconds or more to answer.
- **While one holder hands a large library to the rest** (K1), after fast growth or when most members come back, a saved key can be "not found" if that holder is too busy to send anything for a minute, or stands in another part of a network of over 10,000 members. If updated keys are asked for faster than about a third of its upload cap can send them, a lookup that it turns away for 3 seconds can give the version that the others had before, until it has handed over its updates. If the holder was off too, both can happen in the first few seconds in which it and they are on. So they can for up to 160 minutes after three such holders have left in the middle of a hand-over, or several liars have posed as such.
- **If all holders of an update die or are restarted from older backups,** its owner offers it again within a minute. In a community of over 400 members that holds only for its latest 32 updates (P12). Others wait for their renewal. So may an update that 32 more follow at once, if the one check on it is lost or goes to a liar.
- **After all holders are restored from backups, old versions and withdrawn offers can stay until their renewal,** in a community of any size (P12). That happens to all but 32 of an owner's updates if it is the second restore within an hour. It happens to earlier updates, and to a small community's new keys, if the owner updates its latest 32 keys again before it has noticed the restore. Provide or withdraw those keys again, one by one.
- **Where some members have only IPv4, some only IPv6, and under a twentieth both,** a node with one version can miss some keys that were saved through the other, if those who have both are overloaded or lie, or the network has over 10,000 members (R6).
- **A community's only bootstrap node that is moved without its store** (K5) can tell newcomers "not found" if no member has followed its DNS name within 10 minutes, or at once if the network file does not name it. Move the whole folder.
- **A node that loses its data folder** forgets which versions it has seen (N9). If its clock was minutes fast before, what it publishes in its first minutes while a key's holders are all away can lose to the earlier version, unless it runs until they are back, within three hours, and it is at most 64 keys (P1). A restart meanwhile can have it go back to the earlier offer. On a backup instead of an empty folder it can lose even if the node runs on. One that has seen over 50,000 records in two days and loses only the file `marks` leaves some out until they are renewed (R10).
- **If most members that a node can reach have the same wrong clock** (K3), it cannot tell. What it saves while that clock is hours fast is not found again until that time has come, and it can go back on a version that only it had seen. Just under half may be enough for that during heavy loss.
- **A record can expire on its way to you** if the node is held up just as it replies (R15). Check `expires` if that matters.
- **Where most of a key's holders lie,** its first providers can lose their places on the first page for good (K10). They are still on later pages. Three liars are enough if the key is first published while all its holders are catching up, and the order is also lost if fewer than three holders keep their disks, or if the first providers came on the smaller side of a partition and others on the larger, during it or just after. Two fifths can fill half of that page with providers of their own (N9).
- **A running node on the other side of a partition** is shown as offline (N1). A stopped one can be shown as unknown for half an hour if most of the members around it have stopped too.
- **Sybils placed beside a node** can have it shown as offline, for about one node in 400 (N7). A stopped node can seem online for 11 minutes to a reader who hears only them.

**Calls can fail or be slow**
- **If most members are off and many of the rest have wrong clocks** (K3), those with right ones doubt them and fail for a minute or two after their start, or longer where it is close.
- **Hundreds of Sybils around one key** that refuse to sign keep it from being called saved, though it can be found (P11). So do silent ones, if they are over a thousand or the network has over 10,000 members.
- **A member that starts with a link which was made after it had been away for three hours,** or by a release that does not date its links, times out while under two fifths of the link's members are on and its maker is off (R7). Its earlier link still works.
- **Floods** from hundreds of machines, or from one that forges addresses, can make lookups of a key time out (N7). Sybils can also announce an outsider's address, which then gets about 250 B/s for each.
- **After most members have died,** a node that has just started times out for about half a minute (K9). If only a handful are left, their upload caps allow each a few lookups a second, and calls beyond that fail (R13). A last member that no other node talks to times out, as it does when its link is down, and so do up to seven in one home (R6). It also stops serving for up to 20 s, now and then, when a new node comes (K9).
- **For up to half a minute after a large outage,** lookups of keys without records can time out (K1). In the audit's stormiest play 1 to 2% of those between outages did, or took over 5 seconds. Where one key's holders have mostly died, it lasts until the members around have taken over.
- **Where most of a key's holders have only just joined or come back,** one liar can make lookups time out for 10 minutes if the key has no records, and keep walks through its pages from ending (K1). So can a holder that leaves in the middle of a hand-over, and for two minutes the end of a partition. A liar who signs records for the purpose can do so anywhere for up to 22 minutes, or several for 34, and then for a seventeenth of the time, or for as long as it sends five new ones a second.
- **An outsider who stores a few records a second on single members** can make lookups of keys without records time out everywhere, for as long as it goes on (K1). Saved keys are still found.
- **After an overload of members at the least upload cap, in which some slept,** lookups of keys without records can time out for 100 seconds or more (K1). [The cause has not been traced](holders/x-bridged-holder-never-warns.md).
- **If two members share a line that drops,** one provides many keys meanwhile, and both are stopped just after it returns, lookups of keys without records time out everywhere for a minute (K1).
- **Real nodes under heavy overload** can time out on a key for a minute and end calls late (R13). `make audit` does not pass.
- **Over an uplink of 100 kbit/s,** half of a node's first lookups take over 5 s (R13). And in the first 15 s of a flash crowd on a key whose holders are two fifths Sybils, a quarter of lookups take over 5 s, some time out, and a few first pages lack the oldest providers.
- **About one in eleven of a node's contacts is gone or blocked,** and more of a key's holders, so most lookups wait 0.3 to 1 s. Beyond 2 million members, upkeep grows in proportion to the network (N9).

**At home**
- **After a start, the first renewals of a large library can take the whole upload cap,** and not only half, if records would otherwise expire (P5). The cap itself holds, and lookups go first. So if the node also makes five or more lookups a second, a hundred or more records with lifetimes of minutes can expire for a minute.
- **A port forwarder on the node's machine,** or a proxy that adds no `X-Forwarded-For`, makes strangers look local, and they then need no token (N7). That now also holds for an API on one LAN address. Outside Linux, a stranger's torrent can have the node connect to any local port.
- **A VPN that picks out programs by firewall mark or control group** is not noticed, nor one on another machine, and your home address is then published for that program (G5). Outside Linux, so it is for a Kubo whose VPN has dropped. On Linux it can be for some seconds when the VPN comes back, or if you provide one of its files by hand as well. It can be for a day if Kubo announces the VPN's address, has only QUIC or some listener on `0.0.0.0`, and first calls in the seconds after the drop. Put the node in the same VPN.
- **A Kubo that is bound to addresses on two links** has no address in its records while the node goes out by the second, until its next round (G5). One that announces the home's public address can keep that until then, though the home has a new one or the machine has gone into a VPN. Let it listen on `0.0.0.0`, and announce nothing.
- **rtorrent hears of a later seeder only at its own next announce,** which can take over five minutes (G8). And a torrent that qBittorrent pauses and resumes within a second or so can be unpublished for five minutes.
- **If the node is off from before Kubo's round until its records have expired,** which can be as little as two hours, Kubo's files stay unpublished until its next round (G6). `ipfs routing provide CID` publishes one at once.
- **After restoring a backup,** a client's address can be renewed with your offer until it announces that key again (G4). An offer for once that you made since, for a key that a client has too, can last up to 40 minutes too long, or a day beside Kubo. A backup that was made while the node ran can bring back an offer that `provide --once` was replacing at that moment (P1). An offer that falls due while its holders are all away is renewed, though you had withdrawn or changed it since the backup. An offer for once that an earlier release made after the backup, in place of a renewed one, is renewed: withdraw it, or provide it again. An address that you typed after the backup is replaced with the node's new one, if it was the node's own and the backup is restored elsewhere.
- **A node that restarts in a community that has shrunk to under two fifths** keeps expired records on its disk for up to two days of running (K3).
- **A server with two addresses** on macOS or Windows needs `--listen ADDRESS:7500`. Where fewer than 8 members have an IP version, a dead address in it stays announced (N4).
- **With under 8 reachable members,** Kubo is told that a record is provided when it can be found but is not saved. With only one, nothing is found while that is off (N9).

**Rare, or seen but not traced.** These have no tests, and [leads.md](leads.md) has more such leads.
- A busy holder may take over a minute to notice that a small part of its records is with nobody else (K1). Simulations had one false "not found" after a disaster, and one key whose first pages favoured attackers by a fifth. Under overload, a peer's old port was once returned 86 s after it had moved.
- After a restore, a client's stop can be ignored for 40 minutes, a backup that is restored twice can renew an address from in between, and one in 1,000 of some renewals by an earlier release is not renewed again. A second withdrawal under an earlier release can be missed by a lease that was waiting.
- Kubo's files are unpublished if its VPN is down for two rounds. A Kubo in no VPN is refused if it listens only on another link than the node's, even if it announces a public address.
- Where many members have the least upload cap, an overload while libraries are being published made a fifth to a third of lookups time out in two runs of four, and those of keys without records for 40 s more (K1).
- Error messages show a token that is given in a malformed `--api` URL, or as `http://TOKEN@host`. Use `LANTERNWAY_TOKEN`.

**Not shown:** the 99% against each attack alone at the full 50,000 peers since the latest fixes, though it holds against all of them mixed (R14). The design has not been run on 50,000 real nodes, or simulated at the full 2 million.
