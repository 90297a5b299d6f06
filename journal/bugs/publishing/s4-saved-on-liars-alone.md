# S4: "saved" rested on liars alone

**Found by** a model that checked clients' histories on real processes, and by one that reviewed the core.

**How it showed.** A record had eight lying signers, while nine closer honest members were catching up. By reading, seven lying listers of the 11 who answered could also strike every honest member from a library's list.

**Cause.** A member that was catching up counted as half of one, and a lister that was silent as none.

**Fix.** Under 10 signers do not save a record while more of the home are busy or catching up (`publish/offer.go`). A member is struck from a district only if most of the listers who were asked have left it out (`publish/district.go`).
Three fifths of those asked would be safer still. But with the usual 17 answers, five liars could then invent members, which by arithmetic they would in a third of all districts.

**Cost.** A publish waits for up to two more members of a home that has mostly restarted.

**What is left.** Once the honest members have been silent for 25 s, any eight who answer can save a record. They are then the closest reachable peers, and look like the survivors of a disaster. To refuse would stop those from saving anything for half an hour.

**Tests.** In `publish`, `TestEightSignersDoNotSaveARecordWhileTheRestOfTheHomeCatchesUp` and `TestSevenListersCannotStrikeOutAMemberWhileNineAreSilent`. `TestEightWhoMayAllBeLiarsDoNotSaveARecordWhileTheRestAreAway` is expected to fail.
