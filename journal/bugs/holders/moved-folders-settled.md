# A club whose folders had all moved settled its records too early

**Who found it.** An existing test, which failed on 12 of 25 seeds, and without the roll call too.

**How it showed.** Nine of ten members came back on copies of their folders, and the tenth stayed off. That one might have had an update that the copies lacked, but the records were returned as settled.

**Cause.** Records stay unconfirmed if the lapsed, the unheard and the restored make a quorum. A restored member that still owed copies of any key was counted as lapsed in the count for all keys, and so not as restored. At a key for which it owed nothing it was not counted as lapsed either.
For a moment the sum was under 8. The member then noted that it was up to date, and the others took its word.

**Fix.** The sum takes the restored members near the key if those are more.

**Cost.** None was measured.

**Tests.** `TestMembersWhoHaveForgottenCountAmongTheSignersWhileTheyOweOtherKeys`, and `TestAClubWhoseFoldersHaveAllMovedSettlesOnceItsLeaverIsForgotten`, which now passes on 41 seeds of 41.
