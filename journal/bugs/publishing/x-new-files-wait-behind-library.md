# After a restart, a library that was given again went ahead of new keys and withdrawals

**Found by** a tester of the first fixes, on real processes. The fix for P1 had caused it.

**How it showed.** With 4,000 keys, none of 101 withdrawals was made in 90 s.

**Cause.** A version that a caller wanted confirmed was queued like a renewal, though it is probably in place.

**Fix.** It has an urgency of its own, after all that has yet to be published and before the versions that nobody has asked about.

**Test.** `TestWhatIsNewDoesNotWaitForALibraryToBeConfirmed` in `internal/dht`.

**Cost.** While new keys wait, such a list gets one turn in eight.
