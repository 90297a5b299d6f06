# A backup that was restored elsewhere renewed the old address

**Found by** a tester of the fixes to publishing, on real processes.

**How it showed.** A key was provided on another port after a backup, and the backup was restored at another IP address. The node learned the later version from its holders, and renewed it for ever with the address that it had left.

**Cause.** To follow a move, the node blanks its own address in a version that it learns. It knew only its present address as its own.

**Fix.** It also blanks the addresses that it had filled into that key's last version in the backup.

**Test.** `TestAnOfferThatIsLearnedFromTheHoldersFollowsABackupToAnotherAddress` failed before. The tester's script and its control pass.

**Cost.** None.

## A third address

If the node had moved after the backup and before it signed the later version, the backup did not know that address either.

**Fix.** The holders of the node's own address record show where it last was. It counts that address as its own too, keeps it on disk, and waits for those holders before it takes on a forgotten offer.

**Test.** `TestAnOfferThatWasChangedAtAnotherAddressFollowsABackupToAThird` failed before.

At first it waited for 10 seconds at most, and a tester of this fix used those up with an outage at the start, on real processes. It now takes on no such offer until it has heard them, and a call for once under that key fails meanwhile.
`TestABackupAtAThirdAddressWaitsToLearnOfTheSecondHoweverLongThatTakes` failed before, and the tester's script passes.

**Cost.** A version does not say which addresses were filled in. So one that the user typed follows the move too if it was the node's own, as it already did for the other two. That is a wrong answer, and the test's last check is expected to fail for it. An offer that had not yet followed the node's last move keeps the address before.
