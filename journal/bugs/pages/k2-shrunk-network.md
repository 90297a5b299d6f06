# K2: a network that had shrunk took every key for attacked

**Found by** a tester of networks, on real processes.

**How it showed.** Of 130 members, 110 switched off. Once they had lapsed, most lookups and all publishes failed, and each record was copied to 340 salted homes.

**Cause.** A crowd is believed in for an hour after it has lapsed, so the test for one counts lapsed members. It measured them against the network's size *without* them.
A home was then the whole network, with 130 "members". A member that had come back was also counted twice until the next sweep.

**Fix.** At each sweep a peer also estimates how many have lately lapsed, in the way that disregards clumps, and `Members.LatelySize` adds them to the size. Lapsed members count only within
the home, and the stretch, of that larger network. Live members are measured as before, so a reader in a shrunken network asks for two proofs: of a crowd that is there, and of one that has gone.
While no more than a third have lapsed, which covers ordinary churn, nothing changes.

Before the silent had lapsed, one publish in 30 timed out. A publisher compared two small samples of who answers, and took a difference that was chance for a sign of slow members.
After its full wait it now disregards a difference within two and a half standard deviations (`trail.fewerByChance`).

**Tests.** `TestANetworkThatLosesFiveSixthsOfItsMembersWorksBeforeAndAfterTheyLapse`, `TestWhereMostMembersHaveLapsedOnlyATrueCrowdIsProved` and
`TestOnlyAnEvenLossWidensTheSizeThatTheLapsedAreMeasuredAgainst`.

**Cost.** A false alarm costs four datagrams in place of two for an hour after a large loss. Until the silent lapse, a publish takes 24 s, as it did.

**A peer that joins in the hour after the loss** knows nothing of the lapsed, so one liar could show it their announcements as a crowd. That was read from the code. In its first hour a peer now takes the lapsed for a crowd only if half of a lookup's
listers claim one. `TestWhereMostMembersHaveLapsedOnlyATrueCrowdIsProved` has those cases. If it asks fewer listers than that, it goes by the home of a key whose crowd has just gone.
