# IP2: during an update, the publishing node said that the name had no record

**Found by** two models that tested programs and checked histories, with `programs/name-denied-during-publish` and `recorded/name-is-denied-during-update`.

**How it showed.** In 10 of 10 publishes, a lookup at the same node got "no record", though a saved record was live throughout.

**Cause.** The publish raised the name's number before any holder had the new record. A lookup that found only lower numbers said "not found", since the number did not say whether its record had expired.

**Fix.** A publish only checks the number at first, and raises it once readers get the record. The number is kept with its record's expiry, and until then such a lookup times out. If the number rose during the lookup, it looks once more.

**Cost.** Each renewal of a name that a node resolves takes a write. A number from an earlier release has no expiry until its record is seen again, so an older copy gives a time-out for as long as that is live.
A node that has blocked the carrier of the newest record now times out too, where it said "not found".

**Tests.** `TestANameKeepsItsSavedRecordAtANodeWhoseUpdateIsWaiting`, `TestANewerRecordThatIsNotAtHandIsATimeOutUntilItHasExpired` and `TestASequenceOfAnEarlierReleaseStandsAndGainsItsExpiry`.
