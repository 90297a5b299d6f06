# Q8: a third of the witnesses made a running owner offline

**Found by** a model that checked histories, on real processes.

**How it showed.** While honest peers answered 3 s late, newcomers called running owners offline, in 6 of 2,596 answers. Owners beyond any partition were offline too.

**Cause.** A third of the witnesses were enough, whatever the rest might say. Chance gives liars so many for about one owner in 12, and the reader's polls show an overload only after some seconds.
In a partition the witnesses on the reader's side honestly hear nothing.

**Fix.** It takes half of the witnesses. While over 35% of the members are silent it takes all, unless fewer than 8 other members exist.

**What failed.** I first called nobody offline while a third were silent. Then a community of 12 could not show that 6 had stopped, which is promised within 65 s.
My second version judged that share by the 32 polls alone, and a tester wrote scripts against it from both sides, with 9 of 20 cut off and with 12 of 40 stopped. The witnesses now count for themselves, and the polls only for the other members.
On real processes the first went from 10 false verdicts in 45 to none, but with 16 of 40 cut off only from 16 in 80 to 4. The second went from 13% unknown to 8%, and still fails, since 30% is within the error of the sample.

**What is left.** An owner who is cut off with under a third of the members looks like one who has stopped on a day with silent Sybils.

**Cost.** After a third of a larger network has left, those owners are unknown until they lapse. In `as-deployed` with 2,000 peers, 2.9% of the owners who had left were unknown, and no running one was offline. That is simulated.

**Tests.** `TestAMinorityOfQuickWitnessesMakesNobodyOffline` and `TestAnOwnerBeyondAPartitionIsNotOffline`.
