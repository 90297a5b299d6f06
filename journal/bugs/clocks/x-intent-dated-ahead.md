# After a restore, an offer that a fast clock had dated undid a later withdrawal

**Found by** following a lead from reading the code.

**How it showed.** A node took an offer while its clock was days fast, and published it once that was corrected. It was backed up, the offer was withdrawn, and the backup was restored. The offer came back.

**Cause.** After a start an intent gives way only to versions that were signed after its date. That date stayed days ahead. A node dates intents by its peers' clocks if its own seems slow, so their being fast could do the same.

**Fix.** When a version of an intent reaches its holders, who have then accepted the clock, the intent's date becomes no later than that.

**Test.** `TestAnOfferThatWasDatedByAFastClockGivesWayToALaterWithdrawal` in `internal/dht`. It failed before for the owner's own clock. A fast peer did not show the bug there.

**Cost.** None. A backup that is made while the clock is still wrong has only the wrong date. It looks just like the latest disk of a node whose offer is the later word, and that offer must be made.
