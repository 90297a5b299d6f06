# T1: a restored backup overwrote saved updates

**Found by** models that tested owners and the operator's tools on real processes.

**How it showed.** After a month-old backup was restored, most keys of a library had the backup's address again, and pointers went back under a higher number. A younger backup erased 512 to 768 of 900 announces. A restore 17 minutes after a brief record had expired brought back the value before its update.

**Cause.** A renewal is numbered at least 14 days before its time, and a program's word shares the number of the user's. So a version from an old disk could outrank later words, and it was signed before any holder was asked. The cure was left to the holders, who keep about 128 displaced versions in memory, and a library overran that. Apart from this, holders forgot an update as soon as it had expired.

**Fix.** A row from the disk is unconfirmed until holders have answered, and is not signed before. A key that goes alone asks its home. A lot waits for an audit of 32 rows, since a lookup for each key would take days in a large library. A holder takes no version from a lot that lacks a word of the one it has. Versions that follow a renewed offer are kept for the longest lifetime.

Refusal by the holders alone was considered and dropped: liars and new holders would still hand out the higher number. Asking only where the number rises would have left programs' words to that refusal. At first a row waited even if the user had just spoken in it. `TestAnOwnerThatIsCatchingUpOffersOneRecordAtATime` showed that a new list then goes nowhere while all holders catch up, so such a row is exempt. And at first one other holder's answer was always enough, which let a month-old backup sign on a housemate's word while the line was down. Asking for two fifths of the home then let a crowd of silent IDs stop all renewals, so eight answers always do, and a crowded home sends the question on to a salted one. A model that tested the fix found that the last running member of two never heard enough after a restart. So the lookup must settle only if the edit would rise and the network has eight members. It also found that after a lost disk, holders refused a list's lots for minutes, since new rows were never asked about. They are now, once one has fallen short.

**Cost.** After a start, the first renewal of each key waits for a round trip, and in another zone for a lookup of its block's members. An offer that is over 14 days old is not signed while most of its home is silent. Holders keep the records of an owner who has left for 48 hours, where they kept them for 24 at the default lifetime. A restore after that, or beyond a partition from all holders, can still bring back an old word.

**Tests.** `TestAMonthOldBackupSignsNothingBeforeItHasHeardOfLaterWords`, `TestARestoredLibraryKeepsWhatProgramsHaveAnnouncedSince` and `TestHoldersRememberAnUpdateForABackupLongAfterItHasExpired`.

The ledger's model had missed T1 to T5. It has one row that is never forgotten, no readers' marks, no calls that fail and no bound on displaced versions. It judges only after the owner has come to rest, and excuses whatever the holders have dropped. `TestAnOwnersLastAcknowledgedWordStandsInEveryHistory` plays random histories on whole peers instead.
