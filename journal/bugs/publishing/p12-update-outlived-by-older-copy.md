# P12: all holders of an update die, its owner lives, and an older copy is served

**Found by** the soak, in simulation: seeds 12401, 12923, 1208 and 51156.

**How it showed.** After a disaster that leaves one honest member among Sybils, readers got the version before the saved one.

**Cause.** There are two. The owner's repeated offer stopped at eight answers, which Sybils can give, while readers go on to a quorum and beyond the home. And the owner may be blocked from the one honest survivor.

**Fix.** For the first, a repeated offer goes on for a whole home's worth of answers, so it asks at least as far as a reader does.

**Test.** `TestAVersionThatIsOfferedAgainGoesBeyondTheFirstEightWhoSign` in `publish`. On 12 seeds of scenario 12401 the stale answers were 171 before and 178 after, so that shows no gain: two thirds came from one seed, and
in five of the six seeds that were looked into the simulator proves that the owner or the reader had no path to an honest peer. The sixth fell from 15 to 3.

**Cost.** A repeated offer usually goes into its last phase, and asks the silent three times. It is made only when most signers, or most of the network, have fallen silent.

The three stale answers of that sixth seed were not traced, and 1208 was not run.

## Holders who come back on old disks

**Cause.** An owner watched its signers only for silence, and only those whom it lists. A quick restart from a backup shows none, and in a network of several zones most signers are not listed.

**Fix.** Every 10 seconds the owner asks one signer of one of its last 32 updates to show it. For each that does not, or is silent, it asks two more. Once under two fifths are left it offers the update again.
If they have answered without it, their disks have gone back, so it also offers all else that it has around that home, at most once an hour.

**Test.** `TestAnOwnerNoticesThatAllHoldersOfItsUpdateAreBackOnOldDisks` was expected to fail. It now demands the update after one minute, for 1 key and for 50.
A tester then showed that an offer after a withdrawal was not watched, nor a short one once it had expired. Any version that is known to end another now is, which `TestAnOwnerChecksOnEveryVersionThatEndsAnother` shows.

**Cost.** About 60 B/s for a peer that has updated or renewed anything. Liars who are three fifths of a key's signers can have it offered once a minute.

**Among many homes** one was asked about only now and then: each of 31 earlier updates about every 10 minutes, and renewals pushed them out. Now every update that a caller has made is asked about every 40 s, for as long as the
version that it replaced could be live. Of over 32, the owner drops renewals first, and then those with a later neighbour. Each home can have all else offered again once an hour, and not only one of them.
`TestAnOwnerNoticesWithinAMinuteThatTheHomeOfAnEarlierUpdateHasLostIt` in `publish` failed before. It costs about 8 B/s for each such update and 250 B/s at most, by arithmetic, and a field on disk that earlier releases ignore.
A tester had shown on real processes that 32 new keys of a restarted owner pushed an update out in the same way. That script passes too.

**Still open.** An owner with updates in more than about 32 homes watches only the latest. No complete fix is possible. A home on old disks is in the state of one that was only switched off, so nobody but the owner knows that anything is
missing, and it must ask each home every minute. Among 2 million members, a library of 100,000 updates would take several times the default upload cap. `TestAnOwnerOfUpdatesInVeryManyHomesNoticesThatOneHasLostItsUpdate` in `publish` is expected to fail.

An owner on an empty disk did not know that its first offer replaced anything, and so did not watch it. It now watches every offer that it signs within the longest lifetime of a start, unless it has just been minted.
`TestAnOwnerOnAnEmptyDiskChecksOnAnOfferThatEndsAForgottenOne` failed before.

## An update that expired before its owner restarted

**Cause.** The disk did not say that it had ended a longer version, and after a start only live versions were confirmed and then watched.

**Fix.** The owner keeps on disk until when a version that it has replaced could be live. Until then the update is confirmed after a start and watched, whether or not it has expired. A lease that has simply run out costs nothing.

**Test.** `TestAnOwnerThatHasRestartedStillChecksOnAnUpdateThatHasExpired` in `internal/dht` failed before.

**Cost.** One offer for each such key after a start, and a new field on disk that earlier releases ignore.

## An owner who is blocked from the survivor

If the owner cannot reach any honest member, and readers cannot reach the owner, no message can bring them the update. The survivor and the reader then see just what they would if there were no update, when they must return the record.
`TestARecordIsFoundThoughItsOwnerIsBlockedFromItsLastSigner` and `TestAnUpdateWhoseHoldersDieIsFoundThoughItsOwnerIsBlockedFromTheSurvivor` in `internal/dht` are that pair, and the second is expected to fail. No fix is possible.
