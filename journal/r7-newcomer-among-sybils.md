# R7: a newcomer who heard only Sybils took them for the network

**Found by** the simulator's checker. The testers of networks and of the operator's tools found the other side of it, on real processes.

**How it showed.** A newcomer whose contacts were all gone, blocked or Sybils returned stale records, and called its own saved. The one guard, that half of its contacts must answer, did nothing for lookups, and kept an honest
newcomer with an old link from saving for 150 minutes of each run.

**Cause.** All that a newcomer knew of the network's size came from the peers that it was judging.

**Fix.** A link now says how many members there were. Sybils cannot make a list denser than their work, so that is evidence which they cannot write.

| The newcomer lists | Lookups | "Saved" |
|---|---|---|
| three quarters of that number | as usual | as usual |
| two fifths | also ask the contacts who have answered | if half of its contacts have answered |
| fewer, as while it joins | settle only if 20 IDs that have worked are named where 50 are expected, and not at all once its list has had 16 passes | the same, and half must have answered |

A founder's answer ends the doubt, as do answers from all of five contacts or fewer. So do 150 minutes of running, which now add up over restarts.
The status says `unintroduced` meanwhile, and that a new link cures it. The simulator gives each starting peer a count that is up to a minute old.

The size on the peer's own disk is not used. A peer that has been introduced starts from random members of its own lists, and would otherwise stop whenever it woke to a community that is mostly asleep.

Any visited peer could also have a list compared afresh, by showing 7 members or renewals that it lacked. Now only a newcomer's bootstrap peers can do that with so few. Others must bring a sixteenth of the list and 24 more, all new.

**Tests.** `internal/dht/newcomer_test.go`, `TestANewcomerWhoseListIsShortOfItsLinkAlsoAsksItsBootstrapPeers`, and `TestAVisitedPeerWithAFewNewIDsDoesNotHaveAListComparedAfresh`.

**Simulated.** `brownout` with seed 101 had 4 stale answers at 558f06c, and had none with the size in the link. `replayers` with seed 101 had 19, and had 4 before lookups also asked the contacts. All 4 were one newcomer's, six of whose eight contacts were honest.
That its lists were mostly Sybils' is inferred from the cost of its lookups, and the run has not been repeated since. Nor have the other seeds, or `worst-sybils`.

At first, answers from six contacts also ended the doubt. `online-day` with seed 102 then had its 41 stale answers and 9 false receipts as before. The examples were all of one newcomer, six of whose eight contacts were Sybils. That rule is
gone, and the run has not been repeated. It will still fail, since that newcomer stays for 13 hours without a path.

**Cost.** Links have a new setting, `members`, which earlier releases warn of and pass on. If a community has shrunk to under two fifths since a link was made, a newcomer's lookups
time out until it has a new link or has waited. While it joins, each of its lookups checks the work of 20 IDs.

**What is left.** An island of Sybils and a network that has really shrunk look the same for ever, and the second must come to work. So after 150 minutes the newcomer believes the Sybils.
`TestANewcomerToANetworkThatHasReallyShrunkComesToWork` and `TestANewcomerWhoHearsOnlySybilsForHoursStillRefuses`, which is expected to fail, are that pair. Nor does the check help if the link has no size or one under 16,
if it names under six peers and all are Sybils, or if the Sybils are two fifths of its size.
