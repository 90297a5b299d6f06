# A record that ran out during a lookup was not found

**Found by** a model that ran the scenario of soak seed 1100065 with `--seed 5`. All of this is simulated.

**How it showed.** A reader whose clock was 40 s fast denied a record that 14 holders had, and that had 39 s left.

**Cause.** The holders' word counted only for a version that had run out before the lookup began. This one ran out, by the reader's clock, in the 300 ms that the lookup took.
The same could happen while the version's mark was being written, since the answer was called whole before that, and expiry checked after.

**Fix.** A first page doubts such a version too, and doubts are weighed once the marks are on disk.
A later page does not, since some owner of a large key is always about to end, and any owner could spoil every walk. That is part of last-tenth in `docs/bugs.md`.

**Test.** `TestARecordThatRunsOutDuringALookupIsNotDenied` got "not found" in both cases before. The run passes.

**Cost.** If a key's only record really ends during a lookup, that reads again after 1.5 s. A page with other records gets a cursor.
