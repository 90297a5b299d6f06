# What a reader can and cannot tell apart

At 29c9538 the reader's side had 18 tests that were expected to fail, and the journal said of most that no fix was possible. This page takes them again.
The method was to write down both histories, and then ask whether they really give the node the same datagrams, or whether an honest peer could be made to send one more.
All figures are simulated. [The floods](floods-and-earlier-peers.md) have a page of their own.

## Cured

### A slow last survivor, when others have shown a version

A reader waited 3 s for the silent of a hollow home only if it had found nothing. With an old version in hand it settled after 1.8 s, without a survivor that takes 2.5 s.
That was a choice for speed, and no limit. A new test showed a worse case beside it: with a quorum from around the home, the lookup settled after 0.64 s.

| Option | Result |
|---|---|
| Wait in `allTried`, whatever was shown | Cures the first test only. A quorum never asks `allTried` |
| Wait unless the members around have taken the home over | Not kept. Sybils say that they have from the start, and after a disaster they are most of those who answer |
| **Wait for every hollow home** (e905440) | Cures both |
| **The same, and always ask through relays, with no more requests while only time is lacking** (b776e49) | One rule in place of two. `takenOver` now only decides whether to say "not found" |

The cost falls on networks that have just lost many members. `last-signer` with `--set network.nodes=1500` is such a one, since its accident then kills about 40% of them. Each row is one run.

| Build | Seed | Success | Median | p99 | Packets a lookup | Success on the struck keys |
|---|---|---|---|---|---|---|
| 29c9538 | 15 | 99.996% | 1.23 s | 4.49 s | 274 | 100% |
| e905440 | 15 | 99.985% | 3.06 s | 4.47 s | 348 | 99.98% |
| e905440 with only the change of b776e49 | 15 | 99.992% | 3.03 s | 4.43 s | 303 | 99.96% |
| 29c9538 | 16 | 99.84% | 0.93 s | 5.40 s | 293 | 99.50% |
| e905440 with only the change of b776e49 | 16 | 99.80% | 3.00 s | 5.40 s | 317 | 99.56% |

So the median triples, and the p99 stays. The eight failures of the third row that were listed all began within 45 s of the accident. At e905440, `promise-1k` had 100% and a p99 of 625 ms, against 623.
`bad-night` with 300 nodes had 99.91% and 3.59 s, against 99.90% and 3.55 s. The choice was made all the same, because a late answer is allowed and an old one is not.

Sharing what is known of the dead would win the time back. A reader needs five misses of its own for each member, and one that looks up little never has them. That was not built.

### Far copies while the home says "busy"

Six busy members in a home that is otherwise silent are honest and overloaded, or the Sybils of a dead home. Those look alike, so no rule is right in both, and what is left is where to draw the line.

| Far copies count for nothing while | Old version if | Hidden survivor if |
|---|---|---|
| any member is busy | never | one Sybil says so. That was a bug on real processes |
| ten are (29c9538) | up to nine honest members are heard | ten Sybils, in one home of 40 |
| **five are, or ten once polls show that most of the network is dead** | up to four are heard, or nine in a disaster | five Sybils, every honest member within 1.5 radii dead, and the rest of the network alive |

The last row uses one more fact than the others. In a network that is well, chance does not kill a whole home, so its silence is more likely overload. After a disaster the silence needs no other
explanation, and far survivors are common. The hidden survivor is found again when the dead lapse, within 32 minutes.

### A link that is made an hour after a disaster

Its count had fallen to that of the survivors, of which the Sybils were over two fifths. But the link's maker remembers the usual size, which it keeps for its clock. A member's link now gives that.
Half of the usual size was considered, so that links from a small network would work without their maker. It fails once Sybils are a fifth, which is the case in hand.
The cost is that for up to two days after a network has shrunk to under two fifths, a new link works only while its maker or a founder answers. A client cannot answer, so its links give the listed count as before, and keep the weakness.

### The last member and a new client

The old page said that a client's reply looks like that of an unlisted member, the first sign that our link is back. But the member knows more: if clients have answered its calls all along, the link was never down.
A stranger's reply then ends no absence. If the stranger is a member after all, gossip lists it, and its next reply does.

### Busy bridges between IP versions

The old pair of tests had the same packets only because the scene had no list. Sybils can pose as the other version, but not as two fifths of a zone. Above that share the reader asks the bridges
again for 3 s, and then does not say "not found". Below it the two histories stand. To wait there would let a few Sybils make every absent key time out in any network of one IP version.
To time out even with a record in hand was rejected, since a single lying bridge could then hide everything.

### An election in which the honest answers are lost

Ten against four with ten silent may be ten liars in an overloaded home, or four liars in a half-dead one. The histories are alike, but they do not need different answers: a page has room for both sides' seniors.
So if three more tries leave the election undecided, a fifth of the voters is enough for a senior's place. In the second history the liars then get the lottery's half of that page.
The earlier page turned this down for swamped keys. It now applies only after the retries, and while the larger side is under 13. It was not measured in `hot-flux`.

### A record that expires in the socket

No check in the node can come after its write. The client that the commands use now checks again by its own clock, and so must any other caller.

## Not curable

| Datagrams | One history | The other | The node | Why |
|---|---|---|---|---|
| A newcomer hears 9 of 40 | 31 are dead | 31 are slow, and the 9 replay | times out for 25 s | The safer, and it ends by itself |
| A member hears nothing | It is the last | Its link is down | times out | The safer. Any client's reply ends it |
| A newcomer with a link for 40 finds 10 | The network has shrunk | The 10 are Sybils | times out | The safer. A new link ends it |
| A member with a link from after it left finds a third | The rest are off | That third are Sybils, and the rest have moved | times out | The same |
| A peer returns without a new link, and finds 8 of 40 | Most are off for the night | It is cut off from all but Sybils | believes them | A time-out would stop every small community each night |
| A reader hears 8, and one more member never answers it | The 8 are honest | They replay, and the ninth has the update | believes them | One surviving signer must be enough |
| A client that has just started hears 4 of 21 | 17 are dead | 17 are flooded, and the 4 replay | believes them | The same |
| 16 list a version and fall silent, and 8 go on without it | The 16 are placed IDs | They are honest, and the 8 replay | believes the 8 after about 3 s | A time-out would let 16 IDs hide any key |

In the last four the node can be given an old version. In three of them it has no path to an honest holder, and in the fourth every honest holder stops within one round trip.

### What was tried for the last

An honest answer carries the records of one or two owners, so the two histories need a key with more. With 20 owners and real holders, 5 to 7 records of 20 came out old.

| Option | Result |
|---|---|
| Shuffle which records each member is asked to carry, so that liars who stand side by side do not have some to themselves | Built, and no gain: 299 of 1,020 records were old. The guess was that an answer carries five. A first Get is padded for only one, so a third of the owners fall to the replayers in any order. It was never committed |
| Pad every first Get in full | By calculation under 1% would be old, for about 4.8 kB more in each lookup of 11.8. Not built |
| Trust the 16 if they have shown newer records than the 8 for other owners | Bluffers can sign such records themselves |
| Time out if two thirds hold out in a home of ordinary density | An attacker who can time the flood can also add IDs. It would only let 16 IDs hide the keys of a small network |
| Make a listed version prove itself | A signature is 64 bytes, so 20 do not fit. A hash chain needs a short counter, and versions are numbered by time |

### What was weighed for the link from after a member left

That member's own list had as many as the new link says, so it could treat the link as no news, and work at once. But after a month away all the honest members whom it knew may be gone, and the Sybils not.
That would have traded a time-out for an old version.
