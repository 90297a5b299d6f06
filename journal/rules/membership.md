# Membership

These were the rules in full at 1b7f746a. [The design page](../../docs/design/membership.md) is the one that is kept up to date.

*Invariant: only a member can add, move or remove itself. A liar can only leave members out.*

An announcement lasts 32 minutes, and is renewed every 20 by revealing the next link of a hash chain. Every 3 seconds a peer sends a
member of each list a Bloom filter of one slice of it, and gets back what it lacks. Nothing is relayed unasked, and a peer takes one announcement from each member
in 10 minutes, so no ID can flood a zone. A member that announces a new address must answer there. Since one honest partner fills a slice, omission only delays: news takes about 4 minutes to reach everyone.

A peer draws one partner for each *lap* through a list, which takes about 15 seconds. So every member is compared with a fresh partner each time, and routers have few addresses
to remember. A list of under 2,000 needs only one slice for a lap, and gets a turn every 12 seconds, unless it is the whole network.

Gossip pulls only from listed members, so a member checks that it is one. It asks three others how they list it, soon after each change and then every five minutes, and
tells those who have it wrong. It can announce only two moves in the 20 minutes between renewals, so a third waits for the next.

## Clients

Nobody asks a client who is in its zone, and every renewal that it fetches is at a member's expense. So where there are four zones or more, a client whose lists have had their [16 comparisons](#newcomers) keeps its
column and only the eighth of its zone around itself. That gives it its witnesses, its polls and the network's size. It reaches the rest of its zone through listers, as it does other zones.
It lists the whole zone again if strangers come to reach it, and for a while after a long absence, since a column is filled through the zone.

## Newcomers

*Invariant: one honest bootstrap peer that a newcomer can reach is enough. Without one, it does not take an island of Sybils for the network that its link describes.*

A liar would like to fill a newcomer's list with accomplices, who would then be its only partners. So a newcomer also compares with the members that each of its
bootstrap peers led it to. Where most are silent, it compares with several at once and hears them all out. It uses a list after 3 whole comparisons that added little, and until 16 its lookups also ask other peers.

The longer its lists are to be, the more partners a newcomer pulls from at once, and the smaller the slice that each gets. At full size that is 24 partners for each list and 150 datagrams a second,
within two thirds of its upload cap. The column's first pass begins once the zone has three quarters of its members.

Those comparisons count for nothing if the list then grows much in the peer's first minutes. The next one is made wholly with the partner who brought the most, since the other parts may still have only accomplices.

### Guides

Any one bootstrap peer may be the only honest one. So each that has answered is a *guide* until it has been *heard out*, and every lookup and publish asks all guides. Each of their replies says how large they take the network to be.
That word is never believed. It only decides how much trouble is taken.

A lookup settles at once if the home that it has found is about as dense as every guide says, no guide's reply was late, and all have replied or the link has a count. Otherwise it asks a silent guide again for up to 3 s, asks all 20 listers whom that guide names, and uses late lists too.
So a liar can make each of a newcomer's lookups take 3 s. That ends when it is heard out, at most about 72 s after the lists have had their 16 comparisons.

A guide is heard out once the lists have had their 16 comparisons, and each quarter of the zone has three quarters of the members that it speaks of. Failing that it is *checked* every 6 s: it names members around a random point in the thinnest quarter, and the newcomer pulls the announcements there from all of them.

| If the list there | Then |
|---|---|
| Grows by a third | The newcomer was on an island. It joins again through those members. Once its lists are half as long again, it catches up afresh and offers its records again |
| Does not, twice in a row | The guide is heard out. So it is after 12 checks of any kind |

Bootstrap peers that have not answered are waited for until 3 s after the first one did, unless the home is as dense as the link says. If there is no count and half of six or more are silent, that is a minute. Founders are left out of that count if there are six others. A count from a founder or from the link's maker ends the wait.
The silent are called on every 6 s for 10 minutes, and then every 36 s until 150 minutes after the peer's doubt has ended. Each becomes a guide when it answers.

### The link's count

If all who answer a newcomer are Sybils, it has no path to anyone else. But they cannot make a list denser than their work, and its link says how many members there were. So a newcomer compares what it sees with that size.

| While | The newcomer |
|---|---|
| Its list has not had all 16 comparisons, or is short and much denser in some places than in others. A network that has only shrunk is thin everywhere | Settles a lookup only if the members whom it has asked stand seven tenths as densely as the link implies |
| It lists under two fifths of the members that the link implies | Also wants those who answer to stand two fifths as densely. After the 16 comparisons, or after 10 minutes, its lookups time out |
| The link speaks of 1,000 or more, and no stretch of its list is clearly over 55% as dense as that implies. After the 16 comparisons the whole list must be | Settles no lookup. In a sound network a few pages of gossip end that |
| It lists under three quarters | Calls no record saved, unless half of its bootstrap peers have answered |

A member's link gives the network's usual size, which follows a rise at once and a fall over days. Otherwise the Sybils who outlive a disaster could be most of the count. A client's link gives
the size that it lists, since a client cannot answer the newcomer.

A network that has really shrunk looks like an island of Sybils, and no waiting tells them apart. A new link does, and so does a *voucher*, which is a founder or the member who made the link.

A voucher's reply shows nothing about the newcomer's lists, which quick liars may have filled while it was on its way. So the voucher's count only replaces the link's, and the table above applies to that. Among several vouchers the median counts.
The doubt ends when the lists have had their 16 comparisons, and either have three quarters of that count or have been checked against the voucher's own list, which had nothing to add. If the count is under 16, no lookup settles before the lists have three quarters of it.
A peer whose own lists are too short passes on the count that it was given, and does not call its list whole, so it vouches for no island.

A peer that is given a link which was made over three hours after it last ran is a newcomer again, and compares its list with that link's size.

While its lookups must time out, a peer that has never been introduced does not announce itself, and its links only pass on what it was given. Otherwise several such newcomers would make up the count between them.

### Without a count

`--bootstrap` gives no count, and one of under 16 is too small to judge density by. Until a voucher gives a count, such a newcomer settles no lookup, saves nothing and does not announce itself unless
each of its bootstrap peers is accounted for. A small count is also met by listing a quarter of it.

| A bootstrap peer that | Is accounted for |
|---|---|
| Is in the lists | At once. It may be silent, since 5% of pairs are blocked. Liars do not know whom a newcomer was given, and cannot list the honest members without leading it to them |
| Answers within a second | While lookups wait for it as a guide. That ends if it misses a check, or a complete list lacks it and the members that it speaks of |
| Answers otherwise | Once it is heard out other than by missing its checks, or if it speaks of under 8 members |
| Is a silent founder | After a minute, since founders may all have left, or at once if no bootstrap peer but vouchers has answered |
| Is any other silent peer | Never |

The smallest size that its bootstrap peers speak of also stands in for a missing or outgrown count, while the lists have under two fifths of it. One honest peer keeps that from being too high, and liars who give the network's real size show themselves up.

Liars can list a peer that has just died, which is [a limit](../../docs/limits.md).
Among several zones a silent peer is seldom in the newcomer's lists, so it needs a link or a founder.

A newcomer takes the network's size from those whom it joins through, until it has counted. It believes at most four times what the density of the IDs that they name shows, or twice its link's count. Otherwise liars could leave it a zone without neighbours.

## What a peer makes of its view

One value, `view.View`, says how far a peer trusts what it sees. The top of the core produces it without side effects, and lookups, publishing, presence and repair read it.

| Question | States, from the best |
|---|---|
| Is it in touch? | `Connected`, `Deaf` (nothing has come for a while), `Shunned` (refused for its clock), `Alone` (the first of its network) |
| Are its lists complete? | `Mature`, `Young`, `Missing` |
| Could all whom it lists be Sybils? | `Verified`, `Likely`, `Short`, `Unproven`, `Stuck`. The last four follow [the link's count](#the-links-count) |
| Are the records that it holds up to date? | `Current`, `CatchingUp`, `AskingBack` (a founder that has yet to hear from its first callers), `Misled` (it has copied only from known liars) |

## Size and partitions

A peer estimates the network's size from the density of its lists, disregarding any stretch that is much denser than the median. That sets the widths of its zone and column.
Until its list is complete it takes the size from those whom it joins through. If it has a size from before, it narrows its zone on their word only once it lists 48 members of the narrower zone.
It remembers lapsed members and calls on one now and then, which joins the sides of a partition again.

## Members in the same home

Many routers have no *hairpin*: they do not pass on what their own LAN sends to their public address. So once a member that was also found by mDNS has missed a request, its requests go to its address on the LAN as well,
until something comes from the listed one. The listed address is never left out, since anyone on the LAN can claim a member's key.

## Addresses that never answer

*Invariant: what a member sends to a stranger's host does not grow with the IDs that a liar announces there.*

Addresses that come by gossip are not tested, since silence must not shrink a list. So a peer watches the hosts that have never answered it. Once it has sought three IDs at one, that host gets
1,200 bytes of upkeep and then one Ping a minute, and the requests that are held back count as lost. Any reply or request from there lifts the limit, and users' calls and the test of reachability ignore it, so a liar cannot cut off a member by announcing IDs
at its address. A host with one or two IDs is not limited, because it looks like a member beyond a partition.
