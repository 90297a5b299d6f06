# A restarted member believed the liars' size, and served without catching up

**Found by** a model that checked histories under load.

**How it showed.** A member of 40 restarted just before the other honest ones, and only liars answered it. They spoke of 2^30 members. It served within seconds without the updates that it had missed, and its lookups timed out for a minute or more.

**Cause.** `Members.suppose` let that size replace the one from the disk. The zone then had no other member, so its list was soon complete and there was no neighbour to catch up with.

**Fix.** A peer that has a size narrows its zone on others' word only once it lists 48 members of the narrower zone, by the count that disregards crowds. Until then it keeps its own size.
The word is not dropped: members of a network that has really grown do not cover the wider zone, so its passes might never end. Their first pages bear the size out.

**Cost.** A simulated peer that returns from 40 members to 24,000 has its list after 16.3 s, against 15.0 s before.

**What is left.** By the code, a newcomer has no size to keep, and a lie that leaves the zone as it is still stands until the list is complete. Neither was run.

**Tests.** `TestLiarsCannotTellAReturningPeerThatItsNeighboursAreBeyondItsZone`, and the script `history-4/restarted-member-believes-liars-size`. `TestAPeerThatReturnsToAGrownNetworkListsItsNewZone` guards the other side, and passed before too.
