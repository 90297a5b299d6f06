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

**Still open.** Among many homes one is asked about only now and then: the latest update's every 20 s, and each of 31 others about every 10 minutes. An update from before those 32 waits for its renewal, unless it is near one of them.
To ask every home twice a minute would cost an owner of a library 20 B/s for each, for good, and a holder cannot tell that its disk is an old one. `TestAnOwnerNoticesWithinAMinuteThatTheHomeOfAnEarlierUpdateHasLostIt` in `publish` is expected to fail.
A fix for up to 32 homes is left to land: asking about every update of a caller's every 40 s. That test passes with it.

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
