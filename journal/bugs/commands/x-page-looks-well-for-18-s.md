# A node whose peers had all stopped looked well for 18 s

**Found by** a model that tried the page as a new user would.

**Cause.** An idle node asks nothing for up to 15 s, so no shorter silence meant anything.

**Fix.** While its status is being read, a node that has had no reply for 1.5 s asks the three members who answered last. The finding `silent` comes once it has done so in vain for over 3 s. With the page open that is within 8 s, in simulation.

**Cost.** An open page costs up to three small requests in 2 s.

**Tests.** `TestAPeerWhoseStatusIsShownSoonKnowsThatNobodyAnswers` and `TestDiagnosis`.
