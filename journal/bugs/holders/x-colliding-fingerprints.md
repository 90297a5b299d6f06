# An owner could make its record pass for another's in repair

**Found by** reading the code.

**How it showed.** Only in a test, which skips the work. A holder that had the attacker's record never pulled the honest one.

**Cause.** A copy's fingerprint was a hash of its point, the start of its signature and the session's salt, all joined by XOR. An owner chooses the first two, so about 2^33 tries give it a match that holds for every salt.

**Fix.** The point is hashed with the salt first. `Compare` and `Pull` ask for that by a flag, and `Compared` says whether it was heeded.

**Tests.** `TestAnOwnerCannotMakeItsRecordPassForAnothers` failed before. `TestRepairGoesOnWithAReleaseThatKnowsNoNestedFingerprints` guards the way back.

**Cost.** A byte in each of those requests, and one more multiplication step for each copy that is compared. Sessions with earlier releases use the old fingerprints, and keep the bug.
