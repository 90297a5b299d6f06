# Five seconds with a fast clock dropped a saved offer, and had later stops ignored

**Found by** a tester of the gateways, on real processes.

**How it showed.** A node started two hours fast, and again with the right time. An offer for once that shared its key with an announce was gone, and a client's stop no longer withdrew its record.

**Cause.** K3's rule, that nothing is erased by a clock that peers have not confirmed, had not reached the table of leases. It ended claims at its first sweep, and later took a forgotten lease for the user's offer.

**Fix.** While `Status.ClockDoubted` is set, a key with a claim that seems to have run out is neither swept nor published.

**Test.** `TestAClockThatIsFastAtAStartEndsNoClaim` in `lease` failed before.

**Cost.** A node that hears nobody after a start keeps its lapsed leases, which count towards a door's 1,000.
