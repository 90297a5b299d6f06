# S4: "saved" rested on liars alone

**Found by** a model that checked clients' histories on real processes, and by one that reviewed the core.

**How it showed.** A record had eight lying signers, while nine closer honest members were catching up. By reading, seven lying listers of the 11 who answered could also strike every honest member from a library's list.

**Cause.** A member that was catching up counted as half of one, and a lister that was silent as none.

**Fix.** Under 10 signers do not save a record while more of the home are busy or catching up (`publish/offer.go`). A member is struck from a district only if most of the listers who were asked have left it out (`publish/district.go`).
Three fifths of those asked would be safer still. But with the usual 17 answers, five liars could then invent members, which by arithmetic they would in a third of all districts.

**Cost.** A publish waits for up to two more members of a home that has mostly restarted.

**When the honest are silent.** Once they had been so for 25 s, any eight who answered could still save a record, and soak seed 70093 had 6 stale answers. The Sybils are then the closest reachable peers, and look just like the survivors of a disaster.

Now a record is only findable if its signers may all be Sybils (`lookup/sybils.go`). If Sybils are a third of the members, and a share *r* of those answers, *n* signers are all theirs with a chance of (1/3*r*)^*n*. That must be under 1 in 200, unless the signers are a third of the network. The share is the one that readers go by. The publisher's own list of departed members is deleted, and a lot that fails the test goes key by key.

| Tried, on that seed in simulation | Result |
|---|---|
| Sybils taken for a fifth of the members | 7 stale. They are a fifth of the IDs, and 31% of the members |
| A third, and 1 in 1,000 | No violation. But the polls of `TestAKeyInADesertedHalfCanBeSaved` once showed 41% where 61% were up, and 19 receipts were refused |
| A third, and 1 in 200 | No violation. 84% of the publishes are saved, where 98% were |

**What that costs.** While under about 45% of a large network's members answer, or under a third of a small one's, publishes end as findable and not saved. If the others have left for good, that lasts for about 40 minutes. So it is on the small side of a partition, where the script `records/small-side-stale` could then no longer set itself up. An owner who is itself among the eight closest signers knows that one is honest, so its record does count as saved. Accepting its receipt at any distance gave seed 70093 two stale answers.

**What is left.** Sybils whom the honest leave alone for longer than that are the network. Eleven lying listers of 20 can still strike members from a district, which by arithmetic is under 6 districts in 10,000 if a fifth lie.

**Tests.** In `publish`, `TestEightSignersDoNotSaveARecordWhileTheRestOfTheHomeCatchesUp`, `TestSevenListersCannotStrikeOutAMemberWhileNineAreSilent` and `TestEightWhoMayAllBeLiarsDoNotSaveARecordWhileTheRestAreAway`, and the kept seed `soak-70093`.
