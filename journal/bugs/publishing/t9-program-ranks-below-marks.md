# T9: after a lost disk, a program's record was hidden from earlier readers

**Found by** a model that fixed owners, from the code.

**How it showed.** The user's offer expired, the owner lost its disk, and a client announced the key. Readers who had seen the offer timed out for up to 7 days.

**Cause.** A program's word ranked 7 days behind its time, in case the owner had forgotten a word of the user's. That timer stood in for not knowing, and went on after the holders had answered.

**Fix.** A program's word counts in full if the user offers nothing, holders have confirmed the row, and most of a network that can save records answers. A version that was signed before that is signed again.

| Built before | Why it lost |
|---|---|
| The word counts in full from the start | The ledger's model, with seed 1616: beyond a partition the owner learns an outdated offer, and carries it above the user's later word |
| It counts in full once any holders have signed, and otherwise not at all | Seed 3681, which was wrongly excused. A model that tested the fix then lost a saved offer and a saved announce on real processes, with a restore beside one member who had missed them |

Holders could keep every number for 7 days, but then a record of a second would take a week's room.

**Cost.** For 48 hours after a start, a program's new key is published twice. The second version comes after all other work, unless the program waits for its call. A key that a program has ended keeps an unlisted row for 7 days.

**What is left.** Among under 8 members the word still ranks behind. There an expired offer looks just like a live one whose holders are off, as that script showed.
A partition in which each side has forgotten the other can still let the word outrank an offer that the disk lacks, until the owner hears its holders.

**Tests.** `TestAProgramsWordAfterALostDiskIsFoundByThoseWhoSawTheUsersExpiredOffer`, `TestARestoreBesideOneMemberWhoMissedAWordDoesNotOutrankIt`, and the script `restored-owner-outranks-other-writer`.
