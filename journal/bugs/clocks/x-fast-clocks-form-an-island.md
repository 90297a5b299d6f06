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

## A large minority

**Found by** the soak, in simulation (seed 1002110).

**How it showed.** 21 of 57 members had one fast clock, and a minute of heavy loss followed. They refused their own clocks at first, and accepted them again after 100 s. There were 56 `false_saved`, 16 `stale` and 16 `lost`.

**Cause.** The estimate of how many refuse the clock was too low, and one peer's error was enough.

| Cause | Fix |
|---|---|
| A ping to a lapsed member that was lost counted as consent, while every live member counted, answering or not | Once four peers have refused the clock, each ping goes with one to a live member, and counts only if that is answered |
| The pings went to a list that is sorted only every five minutes, and still had the fast members who had announced themselves since | They are drawn evenly from those who are lapsed at that moment, and a refusal is weighed by how many those were |
| 16 pings decided it, and were judged again after each further one | Such a refusal is lifted only if the live are more by three standard deviations. Eight pings go at a time, so that this comes soon |
| Members who knew that their clocks were refused signed for one who did not | They refuse, as a client does |

**Tests.** `TestALargeMinorityWithAFastClockIsRefusedThoughManyDatagramsAreLost` and `TestMembersWhoseClocksAreRefusedSignForNothing` in `internal/dht` failed before. `TestAFewLapsedLiarsDoNotKeepAPeerFromSigningForLong` guards the other side.
The seed is kept. It was not run on real processes.
Seed 1003094 was the same bug: an owner with the fast clock had a record signed by seven members who shared it and a Sybil, and that was "not found" once the clocks were right. It fails just before this fix and passes with it, as do six other seeds of its scenario.

**Cost.** A peer whose clock is so refused sends up to 16 pings in 6 s. In a community where most have lapsed, liars who are a third of those that run can stop a peer's calls and its receipts for a minute or two after its start.

**What is left.** The count is a sample, so a share of just under half can still pass under heavy loss. On four seeds each, that scenario had no violation with 25% or 39% of the clocks fast, and one `stale` in all with 45%. Peers who share a wrong clock, and whom nobody with the right time can reach, look like the last members of a community, and go on as such. That is [K3](k3-fast-clock.md).
