# Hot keys and caches

These were the rules in full at 1b7f746a. [The design page](../../docs/caches.md) is the one that is kept up to date.

Every reader of a key asks its whole home, and a holder with a 1 Mbit/s uplink can answer about 200 of them a second. A key that is read more than 60 times
a second, or 150 if its answers are as short as one owner makes them, is **hot**, and its readers ask caches instead. [design.md](README.md) defines the other words, [protocol.md](../../docs/protocol/lookup.md#hot-keys) has the bytes, and
[the journal](../caches.md) has the figures and the designs that lost.

*Invariant: one honest cache is enough, and it says nothing that it has not heard from the holders in the last 30 seconds.*

A cache is an ordinary member that keeps one page of the key's owners for a while. A network of fewer than 192 members uses none, since they would be the holders over again.

## Noticing

Listers and holders count how many different addresses ask about each key, and tell readers when it is hot. Some of them may lie, so a reader goes to the caches only if three fifths of the listers that answer say so,
or else most of the holders. To save time it sets off once eight have agreed, and goes back to the holders if the later answers outvote those.

A lister sees one reader in hundreds, and the readers of a column ask much the same listers, whose counts therefore err together. So it leaves doubtful keys to the holders, who see every reader.
It goes by 300 a second, and puts three recent requests down to chance, until a reader tells it that the holders have declined the key. From then on it goes by 60, and so do holders who have once declined it.

A lister that counts over 120 a second names the reader's group of caches in its first reply, in place of the home. A bare majority of such **shortcuts** is enough for the reader. It then asks only those listers again who have named
something else, so a hot key costs little more than any other. Those are given time for both round trips, since all the others may be liars. A reader who stays at home asks those again who gave a shortcut.

A holder also says so once the key's answers take 48 kB a second, since long pages fill its uplink at far fewer readers, provided that those are enough to have caches filled. If fewer than a quorum of the holders answer at all, two who say so are enough.

A newcomer does not ask the members in a list that says "hot" for lists of their own, since they are the holders. A holder that says "hot" sends no records with that answer. A reader who is not persuaded asks it again, and then gets them. A key with a [crowd](crowds.md) around it is never read from caches.

## Groups

Who is on a page depends on a *salt*, a number that a reader usually draws at random. A cache is of use only if many readers want the same page, so readers of a hot key pick their salt from a short list, which
each works out from the time. Each salt's page is kept by a **group**: the 24 or so members around a point in the key's zone that is hashed from the salt. A reader picks one group at random, and asks it as it would ask the
key's home. Each minute a new salt joins the list and the oldest leaves it. That moves the load to other peers, and puts other owners on the pages.

More groups mean less work for each cache, and more for the holders, so their number grows with the square root of the rate: 25 at 300 lookups a second, and at most 64. When a key suddenly becomes hot, the groups come into use
250 ms apart, which is as fast as the holders can supply them. A reader who has picked a group that is not in use yet waits for it.

A cache **fills** its page by an ordinary lookup, and again every 20 seconds or so. A fill sends about 24 requests, if no holder lies. So that strangers cannot cause more than three times the traffic that they send, a cache fills only after 8 peers with valid IDs, at
different addresses, have asked for that page. It also begins nothing for others while its own requests are queued.

A reader who finds that the first six caches lack the page has paid towards its fill, and goes on at once to an older group, unless the open groups are all needed.

A cache that lacks the page has nothing to say, and it might be the honest one. So a reader does not settle on a group in which 8 or more lack the page, however many others have answered.
If fewer lack it, the reader may [ask further groups](#groups-that-are-not-filled).
It does not count caches from beyond 1.5 times a group's radius, since far enough out the Sybils alone make a quorum.
It goes to the holders instead if too few readers have asked the group, or if it has already seen a newer version than the group has and no longer has that record. It does so too after trying groups for 2.5 s, unless readers come too fast for the home: of the readers of *g* groups, 16 in *g*² do.

A page says nothing about the time after one of its records expires, since the owner has probably renewed that. So a cache goes on listing the record, and a reader asks the group about any that has less than 3 seconds left.
The caches then ask the holders, as below, and put the renewal on their pages. Any owner can bring that about all the time, so a cache does it once a second for each key, or less often if the answers are long, and may decline. One that does is not counted as mute. If a record has expired and too few caches have said that it was not renewed, the page is returned without it, and with a cursor.

Caches keep 8 owners beyond the page's 20, so that the page stays full if some leave before the next fill. They come after all of those, even the ones that only a minority of the holders have put on the page.

## Groups that are not filled

Liars always have a page ready. Honest caches lack theirs while the group is new, or while their fills fail. So those who lack it may be all the honest ones, or liars who only say so. The larger side is far more likely to be the honest one.
A group's **lead** is by how many those with the page outnumber those without. The reader returns its answer in these cases, and otherwise asks another group, keeping the versions that it has seen.

| Case | Needs |
|---|---|
| No cache that answered lacks the page | A quorum, as at a home |
| Up to 3 lack it | A lead of 13, or of up to 16 if the reader has met groups that mostly lacked it |
| Several groups together | Leads that add up to 14. Groups that mostly lacked the page count against that, down to −5 |

While readers come faster than groups open, a reader first waits up to a second in its first doubtful group, since the others have no room to spare. It goes to the holders if no group is left. A later page has only one.

Suppose that Sybils are 27% of the members, that three in four honest members answer in time, and that no honest cache of any group has the page. Summed over all the groups that chance can draw, the reader is then misled
by its first group with a chance of 2 × 10⁻⁶, and by any of 16 with one of 8 × 10⁻⁶. If IDs are placed in a cold group, only the bound of 3 protects the reader, which fails about once in 1,000 times. Those 3 can still refute an old version, as below.

    go test -v ./internal/dht/query -run EveryGroupIsCold

Sybils who all say that they lack the page make most readers ask two groups or more.

## Owners who are not on the page

A lying cache can list an outdated record of an owner who is not on the honest caches' page, so that none of them contradicts it. The reader therefore asks the other caches whether they know a newer version of each record
that it is about to return. "I do not know that owner" would be a useless answer. If the reader then kept the record, the lie would work. If it dropped the record, liars would give that answer about honest owners.
So a cache that does not know asks two holders drawn at random, and remembers what they say. It keeps to the same two for 20 minutes, and they are secret, so a liar gains nothing by asking again.
Two are enough, because each cache of the group draws its own.

Where the honest holders are overloaded, only liars answer. So both must answer, or one of them and a third who is asked next. Otherwise the cache refuses, and checks nothing of that key for 2 seconds.
It passes on only records that it has verified, and asks again for those that a holder had no room to show.

Liars could list different owners to each reader, so that every lookup reached the holders after all. To prevent that, owners whom fewer than a third of the caches list are the **fringe**. They come last when the reader
[merges the caches' pages](pages.md). A cache may also decline to ask the holders about them, and the reader then leaves them out.
A short page that has a cursor only for their sake is returned as it is. The call does not read on, since later pages are seldom cached.

The reader starts over with another group if 8 caches leave these questions unanswered, or if more than two do and fewer than a quorum of 13 answer them.

## When the holders are swamped

Fills and checks take about a third of the holders' uplinks. If something fills those, checks fail and readers leave their groups, so everything that follows must lower the load or it would never end.
Few readers go home. A fill or a reader that loses many requests there skips the round in which it would ask everyone, and waits twice as long before each further one. A fill that fails is not repeated for 3 to 6 s.

All of a swamped home's liars are heard, and few of its honest members. So such a lookup disregards no replica that has fallen silent, until 8 that stand in the home itself have answered it once more.

## The chance of a stale answer

As in [design.md](lookup.md#the-chance-of-a-stale-answer), *s* is the Sybils' share of the members, *m* the chance that an honest member is not heard in time, and *q* the chance that a member is useless for either reason.
Let every Sybil serve an old version. An honest cache fails to correct that if both holders that it asks are useless, or if its exchange with the reader is lost. That has
probability *f* = 1 − 0.95 (1 − *q*²). If the reader hears *H* honest caches, the answer is stale with probability *f*ᴴ.

The first row averages that over the groups that chance may draw, counting only those in which a quorum answers. In the second row the attacker has placed enough IDs in the group to be a quorum by itself,
which gives exp(−24 (1 − *s*)(1 − *m*)(1 − *f*)).

| Sybils' share | 10% | 20% | 33% |
|---|---|---|---|
| By chance | 8 × 10⁻¹¹ | 3 × 10⁻⁸ | 9 × 10⁻⁶ |
| With IDs placed in the group | 6 × 10⁻⁷ | 6 × 10⁻⁶ | 1 × 10⁻⁴ |

Both rows take an honest cache to answer in time, as it does if any reader has asked it about that owner in the last 30 s. For the one reader who asks first, the second row is about 2 × 10⁻⁴ at 20%, since the caches' own questions may take too long.

These figures apply only to owners who are not on the honest caches' page. For those who are on it, as all are if the key has at most
20 owners, the chance is the same as for a key that is not hot. If an attacker places IDs in the key's home, a cache asks proportionally more holders than two, up to 16. [threat-model.md](../../docs/threat-model.md#where-the-defence-breaks) says which attacks remain.
