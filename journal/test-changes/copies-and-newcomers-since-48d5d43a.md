# Tests of copies, founders and newcomers that have changed since 48d5d43a

| Test | What it demanded | What it demands now, and why that is as strict |
|---|---|---|
| `TestALargeLogTakesWritesWhileItIsCompactedAndAKillLosesNone` | A copy of the folder opens with exactly the entries written | The same, and the entry that says that it is a copy |
| `TestAllThatCanBeReadOfADamagedLogIsSalvaged` | A salvaged log has its whole frames and `forgot` | The same, and the entry that says that it is a copy. The damaged length is still that of the first entry written, which now follows the seal |
| `TestPowerCutLosesNothingConfirmed` and the other users of `replayed` | A log holds exactly the entries written | The same, leaving out the store's own seal, as `Store.Read` does |
| Every test that uses `node.backup` in `internal/dht`, and the simulator's old disks | A backup is the same entries | A backup also says that it is a copy, as a real folder now does. A disk image, which does not, is `maps.Clone(n.saved)` |
| `TestANewcomerIsNotIntroducedByAFewOfManyGivenPeers`, `TestHalfOfALargeNetworkIsNotTakenForAllOfIt` | Any reply of a founder or inviter introduces the newcomer | Every peer's reply now has a count of members, as a real one has. The verdicts are the same. A reply without a count no longer introduces anyone, which is the fix |
| The two tests of first-day-backup, and that of eight-new-members | They were expected to fail | They are ordinary, and ask more readers for longer: the founder and a newcomer for 10 minutes, or all eight for an hour and then through the reunion |
| `TestANewcomerDeniesNoSavedKeyAsAMovedFounderFindsItsCommunity` | No denial at one timing, with one lookup at a time | None at twelve timings, with a lookup every 100 ms, and an absent key settles afterwards |
| `TestAFounderWhoseCommunityIsGoneSaysThatAKeyHasNothingOnceItHasANewOne` | Eight members end a founder's doubt | That contradicted eight-new-members, whose founder sees the same. `TestALostCommunitySavesAndShowsRecordsAndIsSureOnceItsOperatorStartsAnew` demands that the eight save a record and return it as settled within a second, that they deny nothing, and that the absent key settles once the operator has spoken |
| `TestAMemberThatHasLostAFileOfItsVaultDeniesNoKey` | A saved key and an absent one settle once one of nine other members is back | The saved record is then shown, settled or unconfirmed, and not denied. Both keys settle once the other lapsed members are back, as after any absence that eight of them could have used |
| `TestAnOwnerOffersAgainWhatTheFewMembersOfASmallCommunityHaveLost`, with one member | The only member, on a backup, says "not found" of a withdrawn key | It sees what the founder of `TestAFounderThatIsRestoredFromWhenItsFriendsWereBehindRoutersDeniesNoSavedKey` sees. The live records settle as before. The withdrawn one is not shown, even as unconfirmed, and is "not found" once the operator has spoken |
| `TestANewcomerWithoutACountIsNotMisledBySybilsWhoListItsDeadBootstrapPeer` | Expected to fail, as S2 | S2 is now a limit. `TestANewcomerWithoutALinkCannotTellSybilsWhoListItsDeadBootstrapPeer` pins the outcome, shows that a link prevents it, and stands beside the honest history that sends the same packets |
| `TestAShortUpdateOutlastsAForgottenOfferWhoseHoldersStayAway` | Ten members without disks say "not found" two minutes after one earlier member is back, while another is listed and silent | At that time the forgotten offer is not shown, even as unconfirmed. The key is "not found" once the silent member has lapsed |
| `TestAnOldCopyAmongUnsureHoldersDoesNotMakeANameNotFound` | Its unsure founder was one that had lost its store without ever having met a peer | Such a founder is now rightly sure, so the test uses one on a copy. Its demands are the same |
| `TestALightClientKeepsItsMarksAndSoDoesTheNodeThatTakesItsDisk` | Two minutes after all members are back on backups, a new client gets the older version, and one with a mark does not | At that time the new client is shown it, settled or unconfirmed, and it settles once the silent owner has lapsed. Those with the mark are not shown it even as unconfirmed |
| `TestABootstrapPeerWhoBoastsIsSoonHeardOut` | There is a guide, and after the limit there is none | The liar is a guide, and after the same limit it is not. On other seeds the test counted the fixture's other bootstrap peers, who never answer a Find. The first half is stricter |
| `TestIDsThatFillOneListGetFewOfThePolls` | At most a sixth of 1,000 draws | For a filled column a sixth is the very mean, so it failed on 4 of 10 other seeds by a standard deviation of 1.2 points. It now makes 100,000 draws, and allows those IDs' share of the zone plus one point. The other two cases keep the sixth |
| `TestAnEarlierReleasesStoreWasCompleteWhenItLastHeardAPeerUnlessItShowsADoubt`, the case "still new" | An earlier release's store with `new-until` in the future counts as never complete | It counts as complete, like one without that entry. **This is weaker.** That release left the entry for 20 minutes on members of a young community who lacked nothing, so one that upgraded beside a silent member settled no record, and `TestUpgradingFromEachRelease` failed for every release. Proven debts and an unfinished standing still carry over. What is lost is the doubt of a newcomer that is upgraded in mid hand-over while its holder is silent |
