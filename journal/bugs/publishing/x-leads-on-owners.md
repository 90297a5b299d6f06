# Leads on owners that could lose or undo a word, and what came of each

**Found by** models that tested owners, the operator's tools and the fixes to those. The tests are in `internal/dht` unless they are said to be elsewhere, and are simulated.

| Lead | Result |
|---|---|
| A backup of over 14 days, or of protocol 2, undoes an update by a mere renewal in a partition | Among 8 or more it waits: `TestAMonthOldBackupWaitsForMoreThanAHousemate`, and the ledger's model, which now also begins with plain rows |
| It does so where the others are off, or among under 8 | It did. Offers are now [mended](t10-displaced-versions-forgotten.md) when the owner hears the others, and pointers [wait](x-lone-restore-takes-pointer-back.md) |
| Three out-of-date holders confirm a row | That [undid an update](x-three-holders-lift-old-word.md) through a call for once. A month-old renewal can still go by them, and is mended like the last |
| An announce ranks below an expired offer after a lost disk | It [did](t9-program-ranks-below-marks.md) |
| A word with a slow or a fast date keeps that after a restart | It does, and [must](t11-unsent-word-with-a-slow-date.md). Only the slow one was run |
| A start without the identity erases pointers | It [did](x-new-identity-erases-pointers.md), and withdrawals too |
| A call that fails at once orphans the entry of the next | Not for a full disk or a refused clock: `TestAnOfferCanBeWithdrawnWhateverHasFailedTheCallBeforeIt`. A founder who is alone was not tried |
| A list for once that waits in a backup gets a new lifetime at each restore | Not while holders remember it: `TestAListForOnceThatWasWaitingInABackupGetsNoSecondLifetime` |
| A lookup on a lost disk makes an announce outrank the user's offer | The offer is back within 2 s: `TestAnAnnounceAfterALookupOnALostDiskKeepsTheUsersOffer` |
| One holder confirms a row | No: `TestOneHolderDoesNotConfirmARowWhileTheOthersAreSilent` |
| A lease that is put off beside a longer offer is not signed again | It is: `TestALeaseThatIsPutOffIsSignedAgainThoughItsRecordOutlastsIt` in `ledger` |
| `Queue.Pressed` leaves out changed offers and the address record | By reading, it now counts both |
| `provide` counts keys that have failed as "saved so far" | It now estimates only once some are saved and none has failed. That has no test |

These were not tried: a list for once that stays unsaved among under 8 members, offers in a frame that a salvage loses, and a `leases.jsonl` that cannot be removed.
