# A lookup

These were the rules in full at 1b7f746a. [The design page](../../docs/design/lookup.md) is the one that is kept up to date.

A key's **replica set** is the 24 or so members closest to it, which other pages call its *home*. A **lister** is a directory peer, which is asked who is in a replica set.

```
 find the replicas          ask them                  judge                       tell the caller
┌─────────────────┐ names ┌──────────────┐ latest  ┌────────────────┐ whole       records, or "not found"
│ 20 listers, or  │──────▶│ each member, │ answers │ a pure function│ partial     records and a cursor, or a time-out
│ our own list    │       │ then sources │────────▶│ of the evidence│ unsettled   a time-out, with unconfirmed records
└─────────────────┘       └──────────────┘         └────────────────┘
         ▲                        ▲                        │ open
         └────────────────────────┴──── retry ─────────────┘
```

In `internal/dht/lookup` those are `discovery`, `asker` and `judge`. `query` merges the records, and [follows up claims](#claims).

Say that a reader looks up a key in another zone. It asks 20 listers, and after 80 ms three have answered, so it begins to ask the members whom they name. By 390 ms it has asked 25. Twenty have answered, one with an older version than the rest, and five are silent.
That is a quorum, and other peers answer as usual, so the verdict is *whole*. The reader writes the newest version's number to disk, and returns the record.

## Finding the replicas

*Invariant: one honest lister is enough to reach honest members, and one honest replica is enough for the newest version.*

A lister cannot invent an ID, since positions cost work and replies are authenticated. So the reader takes the union of the lists, and asks everyone in it who is within the radius.
Each lister may have only 6 members asked on its word alone, or more in a dense replica set, so a liar wastes few requests. A list gives each ID one address, and nobody is asked at an address where another ID has answered.

A reader asks each lister for a **sample**: a third of the replica set, and at most 12 names. The 13 honest samples that usually come name all but one member in 200. It fetches whole lists in these cases:

| Case | Whose |
|---|---|
| Three listers count over 36 members | Of all who say so |
| There is no quorum, and a sample has a name that no other list has | That lister's, since it may be the only honest one |
| The reader has under 20 listers, doubts its own lists, or is in its second round of retries | Of all |

A writer needs every lister's whole list, to know who is closest. It asks for **abridged** lists, which have 8 contacts and a 3-byte short name for each other member, and it tells later listers which members it knows.
A short name counts as the contact that it matches, from any list. Each request has its own salt, so a liar cannot make up a contact that matches another lister's short name, except by a chance of 1 in 17 million for each pair.
A lister is asked for its unmatched names if it has also given a contact that no other lister gave, and that member has replied. So the only honest lister is heard in full. A liar can add one round trip to a write, but only with a live accomplice in that replica set.

## Asking them

Every peer gets a fixed time. That never depends on what the answers say or on how many agree, since an attacker can place a quorum of quick IDs beside a key.

| Time | Is | With a median round trip of 120 ms |
|---|---|---|
| A reader's **wait** for a member | The time in which about five in six replies to its polls came, and a fifth more, since Sybils who answer at once make it seem shorter. It is between 1 and 1.2 patiences | 300 ms |
| A lister and the members whom it names, together | 1.3 waits, so a slow lister does not lengthen the lookup | 390 ms |

If the verdict is then open, the lookup **retries** in rounds of growing length. It asks the silent again, also through two other members. It asks the members beyond the replica set, and draws **reference probes**: random peers, who show how the rest of the network answers.
If its own uplink seems to have dropped requests, it first repeats only those. It gives up after 8 seconds. With queueing and follow-ups a call has 10, and 2 more if it asks who is online.

Tries at the dead are rationed. A member that has missed 10 requests in a row gets one in 5 seconds from all of a reader's lookups together, within a twentieth of the upload cap, and one in 30 seconds beyond that.
Through relays it gets a sixtieth, or one in two minutes. A relay that has once brought its answer is asked in every lookup, but for only two members, since a liar claims to reach all the dead.

A member that may be behind names its **sources**, the holders that may have more for it. The reader asks those too, for up to 3 s if two fifths of the members need one.

## The verdict

*Invariant: where the evidence does not settle a lookup, the node says so for as long as that is true.*

The evidence is each peer's latest answer, how often and how long ago the silent were asked, the peer's polls, and its view of the network. `verdict_test.go` has the rules as tables of examples.

### Settled

*A lookup settles only when the silent are gone, and not merely slow, unlucky or out of reach.* It takes all of these:

| Evidence | Why |
|---|---|
| A quorum of 13 has answered from within 1.5 times the radius, or all retries have been made | Sybils seldom make a quorum by chance, and one survivor must be enough |
| Someone who holds the key has answered, and is no known liar | Members who are catching up can only correct others |
| Most members have answered, or the probes show that the silent are [dead and not slow](overload.md). No quorum says that it is busy | Where honest peers are slow, those who answer are the Sybils |
| No lead is left (see below) | The only holders may not have been heard |
| At most half of the replicas [were away](absence.md) and await holders that the reader has not heard, or 8 have no such doubt | They may be on old disks. Liars can say so, and can vouch for old disks, so it takes more than Sybils usually have either way |
| A newcomer has found as many members as its link speaks of, and heard out its bootstrap peers | Its lists may be an island of Sybils |
| Some request since the start has had a prompt reply, if only the peer itself has answered, and the network does not refuse its clock | To a member whose link is down, everyone looks dead |

A peer's polls usually have to show prompt replies too. After the retries, prompt answers from most of the whole network stand in for them, since the polls may date from while the members were starting.

A **lead** is a reason to look further although a quorum has answered.

| Lead | Lasts until |
|---|---|
| Most replicas had no room for an update | The silent have been asked twice more, and through others |
| The replica set is *hollow*: most are silent, and fewer than 10 have answered. Sybils claim to have taken over any dead one | The same, with a third round if the rest of the network answers. A silent member also gets 3 s, unless it has missed five requests before |
| Two fifths of the members have only the other IP version | A bridge has brought an answer, or all have been silent for 3 s. While one says that it is busy, the lookup does not settle, until refusals have outnumbered answers for 32 minutes |

A copy from beyond 1.5 times the radius may be from long ago, and is the best to be had if the replicas are dead. So it counts only if they are not merely overloaded, and one member that says "busy" holds it off.
If all the other replicas are dead, that member gets the lookup's 8 s, and the copy then counts unless over a fifth say so, or two fifths after a general disaster. This is the one verdict that the deadline changes, since one liar must not unsettle a last survivor.

### Whole

*Silence never shows that a key has no more records.* A silent member may be dead, paused or beyond a partition. Records have to be returned without it, but nothing forces a reader to say that there are no others. So "not found" and an empty cursor each take all of these too:

| Evidence | Why |
|---|---|
| Two fifths of the listed replicas say that they hold all of the key, and at most 13 of the 24 seats are unheard or unsure. Fewer will do if every other member has answered in full. Among under 8 members, over a fifth will do | Chance seldom puts so many Sybils there. Those around a silent replica set have no say, nor have known liars |
| A newcomer whose link speaks of 8 to 15 members has heard two fifths of those | Records settle on a quarter, which may all be liars |
| At most half of the replicas say that they are unsure | A few liars must not be able to say so for them |
| The network is not [split](#partitions) | The silent may have saved a record among themselves |
| No source that most replicas need is unheard, nor the other IP version, and no founder has lost its store | They may have what the replicas lack |
| No version has run out in the last minute, if most replicas answer late. Nor has a key's only record, if it is renewed and lives for at most two minutes | Its renewal may be on its way |
| No version has run out by the reader's clock alone, and not by the [agreed time](clocks.md#signing) or most holders' clocks. On a later page the spread of the peers' clocks is allowed for | Its owner renews it by such a time |
| The reader's clock is not off, and has been agreed if most members have lapsed by it. The reader has not stood still beyond the call's 10 s | Those who share a wrong clock pass for the network, and what it had heard may have been renewed since |

A group of caches is held to the same rules, and a cache says that it is unsure if its page was partial. Beside a [Sybil cluster](crowds.md) only the members from before it have seats, and beside an old one a salted replica set must be whole.
A key with one owner needs no such evidence once a live version or a withdrawal has been shown.

Otherwise the answer is **partial**. A first page then has a cursor however short it is, and an empty one is a time-out. That lasts until the silent answer or have lapsed from the lists, which takes about half an hour.
A later page that is partial may lack owners whom the cursor would pass. If it is the last, and under 20 owners have to be skipped, the cursor stays where it is. Otherwise it moves on and remembers the gap, and the walk has an error in place of its end.

### Partitions

*Invariant: a side that is large enough to save leaves the other too small to say "not found".*

No reader can tell a partition from an outage, and after an outage of three tenths it has to answer. So the smaller side does not call a record saved. It still stores the record, and keeps trying. A withdrawal is exempt, since no reader can deny it.

| Members | A writer saves if | A reader says that there is no more if |
|---|---|---|
| Up to 32 | 8 have signed | Under 8 are silent, or over four fifths of the usual answer. Three quarters will do until it has measured that |
| Up to 192 | Over 45% answer | Over three quarters of the usual answer |
| More | The same | Over two thirds of the usual answer |

A reader always needs half of all. The **usual** share is that of a peer's polls over ten minutes, and begins at 85%. It follows churn, and Sybils who stay silent, but hardly moves after a sudden fall by a fifth.

A lookup's own requests and the latest polls are a sample of about 56, which is enough on an ordinary day. The polls may be from before a partition, so the lookup's own requests must also meet the bar by themselves. If a reader's sample or its own requests show a fall by a fifth and its page is empty, or a writer's sample is under 60%, the peer takes a **census**. That pings 192 members, or all if there are fewer, and 192 more if the bar has not been met. The silent are then pinged again, up to three times while that brings answers, so loss does not pass for a partition.
A caller goes on as soon as its bar is met. The count stands for 10 seconds, for all of the peer's lookups and [checks of who is online](online.md). A reader also holds the members that it has listed for over five minutes to the bar, so newcomers do not make up for the silent.
A reader that has records takes no census, and returns them with a cursor. A light client, and a peer that is overloaded, go by the sample.

[The limits](../../docs/limits.md#you-can-get-an-older-version-or-none) and [the open bugs](../../docs/bugs.md) have the partitions in which the invariant does not hold.

### Unconfirmed

A lookup that is not settled times out, and hands over one page of the live records that it has verified, as **unconfirmed**. They raise [marks](#marks) like any others, so they keep every promise but freshness. Each time-out and each partial page has a reason, from `reason.go`.

The lookup uses its time only while more requests or replies could settle it. It answers at once in these cases, which take minutes to end:

- Most replicas were away, and the holders that they await have no name, or have long been silent.
- The peer's lists are still too short after all their passes, or the network refuses its clock.
- The page is empty, and the network is split or a founder has lost its store.

## Claims

*Invariant: a minority of liars cannot hold a lookup up, and a majority of silent holders is not passed over at once.*

An answer lists up to 20 versions. A reply may be [three times as long as its request](../../docs/protocol.md#datagrams), so a reader *pays* for a long one by padding the request, or by showing a pass if it has met that member before. Every second member is paid for a whole datagram, and sends about six records from a point on the page that only it is told. So the first answers
bring each record of a full page three or four times. A version that is listed but not shown is a *claim*. All
claims are followed up together, in three rounds, or up to five if most replies are lost. A replica that does not make its claim good is then **out**, and holds nothing up by itself.
That takes an answer which had room for the longest record, so the last round's requests are kept short enough for one. A reader distrusts such a holder, or a forger, for 20 minutes.

The first round asks two of the quicker holders for each missing record. A holder that says it has more than it has listed is also asked about the owners on the page that it has not spoken of, since it may have a newer version of theirs, or a withdrawal.
Room that is left in those requests is filled with the owners that only a few have claimed, which spares a round if they turn out to be real.

Honest replicas go out too, when the reader's link drops its requests or their machines stand still. So an owner stays **open** while most replicas, out or not, list a version that nobody has shown, or have had no chance to speak of that owner.
The reader asks for it again, a few requests at a time, until it has it or times out. An attacker can place a majority in a home, so there is one way past them: after two more seconds the reader asks all the replicas in each round, and if 8 answer one, it disregards those who are still silent.
A reader whose calls queue for its upload cap pays for only one record an answer, and so times out instead if the key has several owners.

A silent replica's word goes as far as its page has been *borne out*, which is when half of the versions on it have been shown.

| A silent replica whose page | Counts |
|---|---|
| Is not borne out | Only for the owners that it has listed. So liars who list what nobody has hold no other owner open |
| Is borne out, and is longer than one answer carries | Even after those 8 have answered. If most voters list a newer version so, its owner is left to the cursor, and a later page ends before it. That happens to about 1 owner in 300 when all honest holders fall silent |

Bluffers could as well have left that owner off their pages. So, as in [the election](pages.md), an owner keeps its place if more than 8 voters put it first, or two fifths call it a senior.

### A holder's budget

Any liar can pose as the only honest holder of a key with many owners, and only a follow-up tells them apart. So what a holder may take over two requests is what a liar can add to a lookup.
A follow-up is waited for for five sixths of a wait, which is 250 ms on the usual network. A holder whose first answer took longer than that is still asked, and is heard if it answers before the end, but nobody waits for it.
Neither time depends on how many others have answered.

That does without the slowest sixth of the honest holders, so it applies only where there are many. Every holder gets a whole patience, or up to two if it is slow, in these cases:

- Fewer than 13 replicas vouch for the key, or the lookup has had to retry, or most witnesses have missed a round.
- No live record has been shown, so that the answer would be "not found".
- The key is hot, a crowd stands around it, the network is slow, or the reader is a newcomer.

## Marks

*Invariant: no caller is shown an older version than this peer has seen.*

Before a record is returned, its expiry is checked and its high-water mark is on disk. That is why a forged, expired or rolled-back answer is impossible, whatever the attacker's share.
The versions that were verified and not returned raise marks too, withdrawals and expired updates among them. Liars can sign any number of records to fill a reader's marks. So of the versions that few replicas list, one lookup marks at most 40 that are live and 40 that are not.
A version that fewer than 8 list, while others lack it, may never have been saved. The reader keeps such a record beside its mark, and returns it in place of the older one that the holders have.
[marks.md](marks.md) says how long marks are kept, and where.

## The chance of a stale answer

Let *s* be the Sybils' share of the members. With 30% churn an hour, 5% of pairs blocked and 1% loss, a share *h* = 0.83 of the listed honest members answer at all. Let *F*(*t*) be the share of round trips that are shorter than *t*.
A minute after an update every honest replica has it, so an answer is stale only if no honest member is heard.

The liars also need a quorum. At *s* = 0.2 chance gives them one in a home of 30 at most, but an attacker can place a dozen IDs at a key, so take it as given. Those IDs cannot push an honest member out, because a home is a radius and not a count.
Nor can they displace listers, because a reader draws more of those where a zone has more members than it should.

The honest members of a home are a Poisson number with mean 24 (1 − *s*). If the honest samples arrive at the times *a*₁, *a*₂, …, and the lookup ends at *T*, each such member is named and heard in time with the chance

*p* = *h* Σ (1/3) (2/3)^(*j* − 1) *F*(min(*T* − *aⱼ*, *c*)).

Here *c* is the longest round trip that counts. On a key with more records than fit in one answer, which is six at most, an honest member may show the newer version only in a follow-up. So *c* is then its [budget](#a-holders-budget) for each request, and 2% more are lost. On other keys it is the whole wait.

The chance of a stale answer is the mean of exp(−24 (1 − *s*) *p*) over the draws of the 20 listers. In the reader's own zone, *p* is *h* *F*(*c*).
The table has that figure, and what real lookups give against the attacker's best plan. The Sybils answer polls at once, and the 99th percentile of a round trip is five times its median.

    go test -v ./internal/dht/lookup -run PlacedIDs -trials 10000 -sybils 0.2

| Sybils' share | Median round trip | Derived, with follow-ups | Measured, with follow-ups | Measured, with `-few-owners` |
|---|---|---|---|---|
| 10% | 180 ms, which is the worst | 5 × 10⁻⁷ | 5 × 10⁻⁷ | |
| **20%** | 120 ms | 2 × 10⁻⁶ | **2 × 10⁻⁶** | 7 × 10⁻⁷ |
| **20%** | 150 ms | 5 × 10⁻⁶ | **5 × 10⁻⁶** | 2 × 10⁻⁶ |
| **20%** | 180 to 240 ms | 8 × 10⁻⁶ | **7 × 10⁻⁶** | 2 × 10⁻⁶ |
| A third | 120 ms | 2 × 10⁻⁵ | 2 × 10⁻⁵ | 1 × 10⁻⁵ |
| A third | 240 ms | 4 × 10⁻⁴ | 4 × 10⁻⁴ | 2 × 10⁻⁴ |
| Half | 120 ms | 6 × 10⁻⁴ | 6 × 10⁻⁴ | 4 × 10⁻⁴ |
| Half | 240 ms | 1 × 10⁻² | 1 × 10⁻² | 1 × 10⁻² |

Sybils who are a third or more pull the median of the polls down so far that the wait hardly follows a slow network.
Clients are not members. So Sybils are a third of the members if they have 20% of the IDs and half of the honest peers are behind NATs, or if they add 10,000 IDs to their fifth of 50,000. They are half if three quarters of the honest peers are behind NATs.
[The journal](../waiting.md) says how this is measured.

Filling a home beyond 36 members only makes the reader wait longer. [Crowds](crowds.md#bounds) derives the chance for a home of any density.

This takes failures to be independent, and leaves out newcomers, who depend on their bootstrap peers.
