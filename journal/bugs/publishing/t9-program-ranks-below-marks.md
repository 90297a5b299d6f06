# T9: after a lost disk, a program's record was hidden from earlier readers

**Found by** a model that fixed owners, from the code. All runs here are simulated.

**How it showed.** The user's offer expired, the owner lost its disk, and a client announced the key. Readers who had seen the offer timed out for up to 7 days.
By the same rule, an offer that was over 7 days old could be hidden after a late restore, from readers who had seen a program's word since the backup.

**Cause.** A program's word ranked 7 days behind its time, in case the owner had forgotten a word of the user's. That timer stood in for not knowing, and went on after the holders had answered.

**Fix.** The 7 days are gone. A program's word counts in full if holders have confirmed the row and the user offers nothing, and otherwise not at all. A version that was saved before that confirmation is signed again.

Counting it in full from the start was built first. The ledger's model refuted that with seed 1616: beyond a partition, the owner then learns an outdated offer and carries it above the user's later word.
Holders could keep every number for 7 days, but then a record of a second would take a week's room.

**Cost.** For 48 hours after a start, a program's new key is published twice. The second version comes after all other work, unless the program waits for its call.
One history is worse than before. The owner's disk lacks an offer, a program's word is saved beyond a partition by holders who lack it too, and the owner stops before the partition ends. Readers then get the program's addresses without the user's, until the owner runs again. To the owner that looks just like the expired offer.

**Tests.** `TestAProgramsWordAfterALostDiskIsFoundByThoseWhoSawTheUsersExpiredOffer` and `TestARenewalOnABackupOutranksTheProgramsWordThatReadersHaveSeenSince`.
