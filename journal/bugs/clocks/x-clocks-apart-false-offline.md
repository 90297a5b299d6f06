# A running peer was called offline by a reader whose clock was over 11 minutes from its own

**Found by** following a lead from reading the code.

**Cause.** A heartbeat that was over 11 minutes off counted as the witness's denial. But the owner and the reader may each be 10 minutes from the witness, and neither is told that its clock is wrong.

**Fix.** Up to 21 minutes, such a heartbeat counts against the denials, and not for the owner. The answer is `null`. To count it as online would let replayers keep a stopped peer online for twice as long.

**Test.** `TestAnOwnerIsNotCalledGoneByAReaderWhoseClockIsFarFromItsOwn` in `presence`.

**Cost.** Replayers who outnumber the honest witnesses can keep a stopped peer at `null` for 21 minutes, where it was 11.
