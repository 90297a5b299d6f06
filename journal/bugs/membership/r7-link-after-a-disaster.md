# R7: a link that was made after a disaster let the Sybils pass for the network

**Found by** the soak, in simulation: kept seeds 74 and 783 on other dice.

**How it showed.** After most honest members had died, a newcomer whose link named only Sybils, or honest peers that it could not reach, returned old versions.

**Cause.** A link's count left out the members who had fallen silent. But a newcomer holds it against its list, which has the silent too. So the count fell to 10 or so, of which the Sybils were most, and [the test of an island](r7-newcomer-among-sybils.md) was off.

**Fix.** A link counts the members that are listed, silent or not (`Peer.LinkSize`). The simulator's links had a count of their own, of those who were up. They now take the first honest member's `LinkSize` if that is more.

**Test.** `TestALinkThatIsMadeAfterADisasterStillShowsUpAnIslandOfSybils` in `internal/dht`.

**Cost.** A link that is made within half an hour of a shrinking is as outdated as one from before it. Once the dead have lapsed, it works only while its maker or a founder answers.

**What is left.** After that half hour a new link has the small count, and Sybils who are two fifths of it can still mislead a newcomer who reaches nobody else.
`TestALinkThatIsMadeAnHourAfterADisasterStillShowsUpAnIslandOfSybils` is expected to fail.

**Later.** [What a reader can and cannot tell apart](../../look-alike-histories.md) takes up what this page leaves open.
