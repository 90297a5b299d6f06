# Members who shared a fast clock took themselves for the network

**Found by** the soak, in simulation, once it made clocks jump (seeds 1000105, 1000127, 1000128 and 1000132).

**How it showed.** A few members' clocks were hours fast, and all the others refused them. They called records saved that only they and some Sybils had signed for, and answered lookups from their own stores,
with old versions and "not found". Once their clocks were right, they signed lower numbers than they had called saved. One wrong clock was enough to be given the Sybils' answers.

**Cause.** By a fast clock all members with the right time have lapsed, so the polls drew only those who shared the error. [The earlier fix](x-two-fast-clocks.md) kept such a vote from erasing anything, and
still let it overrule any number of refusals for signing. Lookups did not look at the verdict at all.

**Fix.** A vote by members who are outnumbered by the lapsed does not stand if more peers refuse the clock than are live by it. And a peer whose clock is refused settles no lookup, as long as two fifths of its polls are answered.
That condition keeps the Sybils who outlive a disaster from hiding the survivor by refusing everyone's clock. The time-out names the clock as its reason.

**Test.** `TestMembersWhoShareAFastClockDoNotTakeThemselvesForTheNetwork` in `internal/dht`, which needs no attacker. Two of the seeds are kept. It was not run on real processes.

**Cost.** Of two members who disagree about the time and have no client, both now time out, where each answered from its own store. In a community where most have lapsed, four liars can stop a peer's
calls for the 100 s after its start that it takes to call on the lapsed.

**What is left.** Peers who share a wrong clock, and whom nobody with the right time can reach, look like the last members of a community, and go on as such. That is [K3](k3-fast-clock.md).
