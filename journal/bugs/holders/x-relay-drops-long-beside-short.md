# A relay never passed on a long record that shared its key with a short one

**Found by** a model that tested the fix of [LM2](lm2-full-holders-deny-saved.md), on real processes (`lookups/long_beside_short`).

**How it showed.** Twelve of 20 members could not write, and seven of the eight signers left. The reader was blocked from the last. Under 9 of 10 keys it got the owner with one address and never the owner with four long URLs,
in three walks by cursor. It got both if both were long, and also with the earlier version of that fix, which padded every relayed request.

**Cause.** A relay asked again with padding only if the holder's answer had no record at all. A holder skips a record that does not fit, and sends any shorter one. So a short record hid the long one, and so did another owner's withdrawal.

**Fix.** The relay also asks again if the answer lacks a record of its page although one of the usual length would have fitted. Keys whose records all have the usual length cause no further request.

**What is left.** If short records fill the unpadded answer, the relay cannot tell that a long one is missing. A reader gets only a few of a large key's records through relays in any case, and a cursor.

**Cost.** One more round trip at the relay for such keys.

**Test.** `TestARelayPassesOnALongRecordBesideAShortOneOrAWithdrawal` in `internal/dht`.
