# T13 and T14: a program's word ranks too high for one restore, and out of reach for another

**Found by** a model that reviewed the tests which were weakened when [the lag of 7 days](t9-program-ranks-below-marks.md) came back. All runs here are simulated.

**How it showed.** T13: a backup lacked an update of 8 days, and was restored beside one member who lacked it too. A client announced the key, and the owner stopped. Readers then got the backup's offer.
T14: an offer of 8 days was restored 49 hours after an announce that the backup lacked. A reader who had seen that announce timed out, while a new reader found the offer.

**Cause.** A program's word ranks 7 days behind its time, and a renewal up to 14. So it outranks a user's word of 8 days, and a backup's renewals stay below it for a week.

**Fix.** None.

| Tried | Result |
|---|---|
| A program's word has no rank until the network has confirmed the row | It cures T13. But among under 8 members no row is ever confirmed so, and a backup's renewal then undid an announce of 21 hours |
| A renewal in a confirmed row is numbered at most 7 days back | The ledger's model passes, since it knows of every partition. A real node confirms with two fifths silent, and would then undo a user's word of 8 days. That trades T14's time-outs for wrong answers, so it was taken no further |

**Tests.** `TestAProgramsWordOnABackupUndoesNoUpdateOfEightDays` and `TestARenewalOnABackupOutranksTheProgramsWordThatReadersHaveSeenSince` are expected to fail. T14's story with whole peers is not kept, since its 49 hours take over a minute.
`TestARenewalOnABackupLosesToAnUpdateOfThirteenDays` and `TestARenewalOnABackupLosesToAProgramsRecentWordInASmallCommunity` guard what holds.

**Since then.** What this page leaves open has been [fixed](../../copied-ledgers.md).
