# A backup that was restored elsewhere renewed the old address

**Found by** a tester of the fixes to publishing, on real processes.

**How it showed.** A key was provided on another port after a backup, and the backup was restored at another IP address. The node learned the later version from its holders, and renewed it for ever with the address that it had left.

**Cause.** To follow a move, the node blanks its own address in a version that it learns. It knew only its present address as its own.

**Fix.** It also blanks the addresses that it had filled into that key's last version in the backup.

**Test.** `TestAnOfferThatIsLearnedFromTheHoldersFollowsABackupToAnotherAddress` failed before. The tester's script and its control pass.

**Cost.** None.

**What is left.** If the node was at a third address when it signed the later version, nothing tells that from an address that its user gave. Providing the key again cures it.
`TestAnOfferThatWasChangedAtAnotherAddressFollowsABackupToAThird` has both histories, and is expected to fail for that one.
