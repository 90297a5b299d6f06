# Q9: quick liars settled lookups in the first seconds of an overload

**Found by** the simulator, in 2 of 5,400 lookups, and traced by the model that merged the exits of a lookup.

**How it showed.** Honest peers suddenly answered 4 s late, and a lookup ended with the Sybils' answers.

**Cause.** A lookup had four exits, and `heardOut` six ways to say yes. Two were weaker than the rest.

- With 19 replicas the controls did not matter, and the polls knew nothing yet. So placed IDs and five lying listers were enough.
- After one more round the quorum fell with the controls, and the same 20 controls then showed that the network was well. 11 Sybils were enough, once in 1,000 lookups on virtual time.

**Fix.** A quorum, a survivor, a group of caches and the deadline all go through `settles` in `lookup/verdict.go`. The quick way takes a majority of the home and Plenty of the controls, however many replicas there are.
Anything less takes two more rounds and their controls. A crowded home still ends early, since no reader goes by it without its elders or a salted home.

**A third way** showed afterwards, among 250 simulated peers of whom 27% replayed, while nine in ten honest ones were throttled. One lookup of 6,055 was stale. It had asked 152 controls, and 58 answers were more than Sybils explain.
That was true, but showed only that some honest member somewhere was quick. Among over 48 members it now takes Plenty as well. Three seeds then had no violation.

**What is left.** Members who stay unheard for 25 s are taken for dead, and a home may have no quick honest member although two fifths of the network answer. Chance can make Sybils most of a home and two fifths of the listers at once. That is what an ordinary day looks like too.

**Cost.** Where 10 to 12 of a home answer just after an outage, a lookup takes one more round. Where under two fifths of over 48 members survive, lookups always wait for those 25 s.

**Tests.** `TestAFewHonestAnswersSpeakForAHomeOnlyInASmallNetwork`, `TestPlacedIDsDoNotSettleALookupInTheFirstSecondsOfAnOverload` and `TestHonestPeersWhoAreSuddenlyLateAreNotTakenForDeadBesideAMinorityOfSybils`.
