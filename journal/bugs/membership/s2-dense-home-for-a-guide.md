# S2: a home that Sybils had filled stood in for a newcomer's one honest guide

**Found by** the simulator, in `one-honest-contact` with seed 17 and `attack.0.share=0.4`.

**How it showed.** Seven seconds after its start, a newcomer said "not found" for a saved key. Its one honest bootstrap peer had given the whole list, 50 ms late, and the lookup ignored it.

**Cause.** A guide was passed over if the home was about as dense as it said. Where Sybils are half of the members, they pass that test at about one key in fifty.

**Fix.** A guide's late reply is always used. A newcomer without a count also asks a silent guide again for 3 s, however dense the home is.

**Cost.** A guide that stalls can add up to 3 s to such a newcomer's lookups until it is heard out, as it could before by boasting. Seeds 17 to 19 had no wrong result in 2,040 simulated first lookups, whose p99 was 4.4 to 5.5 s. Seed 17 had 5.1 s before.

**Tests.** `TestWithoutACountADenseHomeDoesNotStandInForASlowGuide`.
