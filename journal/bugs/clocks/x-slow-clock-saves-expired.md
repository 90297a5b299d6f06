# A slow clock had records saved that had already expired

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** An owner whose clock was 8 minutes slow replaced a saved offer by one for once of 5 minutes, and got 200. Readers got 404, also after the clock was put right.

**Cause.** A version's date was corrected by the peers' clocks, and its end was not. The same went for lists for once, for renewed offers and the times of their renewals, and for leases.

**Fix.** A lifetime is counted from the later of the two times, by `Setting.EndOf`. A version that has run out by either time before its receipts are in is not called saved.

**Cost.** A node whose clock is slow lists an offer for that much longer. Liars who are most of its polls can lengthen a lifetime by up to 10 minutes.

The times of all renewals move, and `soak-11523` now ends in a storm at 3.0 times the calm rate, which is an expected failure. That scenario did so in four of six other seeds before, and does in three now (simulated).

**What is left.** A lease that is given before any peer has shown its time, or is carried, is still dated by the local clock. A fast clock still lengthens a lifetime by its error, since its owner would otherwise hide its own record.

**Tests.** `TestAnOfferForOnceHasItsLifetimeThoughItsOwnersClockIsSlow`, `TestAShortOfferIsRenewedInTimeThoughItsOwnersClockIsSlow` and `TestALeaseHasItsLifetimeThoughTheClockIsSlow` failed before. So did `soak-74`, which was Q2, and two of six other seeds of its scenario. None of the seven does now. The script `operator-3/slow-clock-saves-expired` passed in its one run since.
