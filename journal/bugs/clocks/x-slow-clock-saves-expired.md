# A slow clock had records saved that had already expired (partly fixed)

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** An owner whose clock was 8 minutes slow replaced a saved offer by one for once of 5 minutes, and got 200. Readers got 404, also after the clock was put right.

**Cause.** A version's date was corrected by the peers' clocks, and its end was not. The same went for lists for once, for renewed offers and the times of their renewals, and for leases.

**Fix.** The lifetime of an offer for once or a lease is counted from the later of the two times, by `Setting.EndOf`.

**Cost.** A node whose clock is slow lists an offer for that much longer. Liars who are most of its polls can lengthen a lifetime by up to 10 minutes.

**What is left.** Renewed offers still go by the local clock while that is wrong, which is Q2. The same cure was built for them. It ended the denials of `soak-74`, in its own seed and in two of six others that had any (simulated).
But it moves the times of all renewals, and `soak-11523` then ends in a storm at 3.0 times the calm rate. That scenario does so in four of six other seeds without the cure, and in three with it.

A lease that is given before any peer has shown its time, or is carried, is still dated by the local clock. A fast clock still lengthens a lifetime by its error, since its owner would otherwise hide its own record.

**Tests.** `TestAnOfferForOnceHasItsLifetimeThoughItsOwnersClockIsSlow` and `TestALeaseHasItsLifetimeThoughTheClockIsSlow` failed before. The script `operator-3/slow-clock-saves-expired` passed in its one run since.
