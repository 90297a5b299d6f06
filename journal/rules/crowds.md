# Crowds

These were the rules in full at 1b7f746a. [The design page](../../docs/design/crowds.md) is the one that is kept up to date.

It says what happens when an attacker places IDs around a key.

*Invariant: a key is kept at, and read from, a home that can be trusted with all its owners.*

## Capacity

A home is a radius, so placed IDs push no honest member out. They only lower the honest members' share. One honest member is enough to show a record. But a [first page](pages.md) is a vote, and the more owners a key has, the larger the share that it takes to keep them on it.

A home's **population** is the number of its members, counting at most 5 in each of its 24 *cells*. A cell is the space that one member has on average. Only 5 members of a cell have a vote, so IDs that are packed together weigh no more than a few, however many they are.

The home's **capacity** is how many owners of one key it can be trusted with. It falls as the population *n* rises:

| Who reckons it | Any number of owners | Beyond that | None at all |
|---|---|---|---|
| Publishers and holders | *n* ≤ 30 | 80 / *n* | *n* > 80, or a proved crowd |
| Readers | *n* ≤ 32 | 96 / *n* | *n* > 96, or a proved crowd |

No two peers count a home quite alike, so those who write go further sooner than those who read. A member counts if it is in the peer's own list, has replied, or is borne out by the median lister's count. Liars therefore cannot make a home look dense by naming IDs.

A key that has more owners than its home's capacity is also kept at **salted homes**: first at 4, then at 16 more, then 64, then 256. A writer stops at a level of which at most a quarter has no capacity, and half has enough.

| Who | What it does |
|---|---|
| A publisher | It knows only of itself, so it writes the salted homes when the capacity is 0. It does so beside home 0, and reserves its place at both. |
| A holder | It knows how many owners there are. One holder in three copies a key that exceeds the capacity, 20 owners at a time and the oldest first. After the first 20 it skips what another has copied. Updates take turns with the rest, since a large key takes minutes. |
| A reader | It goes on if the capacity is 0, or if the home is split: two groups of at least 6 voters disagree about a senior or about over four other owners, and each lists more owners than the capacity. Either could be the honest members. It tries salted homes level by level until two have room for the page. If one of those leaves out a senior of the other, it reads two more. Beside a home that is only split it reads all four at once, and goes on without the slowest. |

A reader always hears home 0 out, and takes the newest version from any home. Other homes only add records and change who votes. They may lack an update, so 6 members of home 0 must have nothing newer before a record is returned. In a proved crowd that is asked of [the elders](#a-new-crowd), while there are any. Where home 0 is only split, all its members are asked, so those of the salted homes get no padding and are not asked about owners that they have not listed. A reader that goes on needlessly loses only time, and with 3 seconds left it makes do with what it has heard.

Among fewer than 72 members, the first 8 of a home's population are not counted, or chance could make half of all keys dense at once.
In a small network one member also stands in several of a key's homes. It holds the newest version that it has for home 0 and for all of the first level.

## Who votes

A reader that has gone on gives the vote to the first of these that it has:

1. **The elders of home 0,** if they are at most 32, and 8 of them have answered. A member is *junior* for 5 to 10 minutes after it is first listed, and an *elder* from then on. So a crowd has no say while the key is being copied. A reader in another zone needs three quarters of its listers to agree that the elders are so few.
2. **The salted homes that have room,** if most of their members have the key.
3. **Home 0,** unless it is a proved crowd.

Whoever votes, an owner keeps a place if 6 members of a dense home 0 put it first, or list it on a page that is within the capacity. That protects the keys that were rightly not copied. Liars would need 20 such places, each with more backers than the honest members are.
So does an owner that all but 5 voters of a split home list. A salted home has the order of whichever holder copied the key first, and that holder may have missed a senior.

## A new crowd

For its first minutes not every owner sees a crowd, and the holders have not copied all of the key. The elders may then have the only copy of a version, so the crowd's answers do not end the lookup of home 0.

A reader that has gone on asks each of the elders, unless they are over 48. If its own list has none, it asks other listers, since it may have fetched that list after the crowd came. It goes on asking until half of those have answered, or as many as usually do, since the quickest are the liars. It hears those whom most lists name, and makes them up to the median list's count with names that over a quarter of the lists have.

| Of the elders | The reader |
|---|---|
| Most have answered, and at least 8 unless they are fewer | Goes on. It asks the crowd no further questions about the owners on the page |
| Two fifths have, and they outnumber those who say that they are busy | Asks the rest again, also through other members, for 3 seconds. After that they count as gone |
| Fewer have | Goes on asking, and times out |

Beyond 24 elders, only those count who reply beside a proved crowd. Elders who are gone look just like those whom the crowd floods, so both cost a time-out, until the crowd is no longer junior. An old version needs 10 replayers among 24 elders while every honest one is silent, or 13 while they are busy. Where a fifth of all members lie, chance gives that to 1.3% and 0.02% of such homes. An attacker can also place them ten minutes before its crowd. It then takes 10 beside silent elders, and more than the honest ones beside busy elders.
A crowd can keep holders busy by storing records there, so a holder whose upload cap is full [answers lookups first](overload.md#sending-less).

**A walk by cursor** has the elders as its voters, however dense they are, so it passes no owner that most of them list. Flooded holders can take longer to copy a large key than its crowd stays junior. So a salted home says that it is unsure of the last page while it has gained 20 owners within 3 minutes. A reader without elders then keeps its cursor, on a first page too, and gets an error in place of the end.
Anyone can cause that error by storing records there. It comes at once, and only after all the records.

## The order at a salted home

Anyone can store records at a key's salted homes long before it places a crowd, so the order of arrival there proves nothing. Whenever a salted key with over ten owners has gained some, its holders ask the elders of home 0 who came first, at most once in two minutes. They believe the majority, unless the elders are dense themselves.

Once the crowd is among the elders, it goes the other way: a new holder of home 0 takes the order from a salted home. So the crowd's order does not outlast the crowd.

## Proved crowds

A list has room for 24 names, so a reader in another zone cannot count a very large home. A lister who counts over 96 members must prove it. The asker picks a stretch of the home that should hold less than one member, and the lister shows seven signed announcements from there. So one honest lister is believed against any number of liars.

Only a sample of a proved crowd is asked, juniors last, and a lookup then needs a salted home to settle. The key may not have been copied yet, and records at the salted homes do not show that it has, since anyone can store them. So the reader asks the unheard again: the elders if there are any, and otherwise the whole sample. Churn explains four of them, and blocked pairs and loss one in 14 of those asked. Each further one adds a third of a second to the wait, up to 3 s.
A packed crowd leaves the honest members alone in their cells. If most of those are unheard they get all 3 s, and the page is not whole while they stay silent.

A home counts as crowded for an hour after the crowd has gone, while the salted homes bring it up to date. Members who have lapsed are measured against the network that they were part of, so a network that has shrunk evenly has no crowds. A peer that was not there to count them takes them for a crowd only if half of its listers do.

## A crowd that will not sign

A publisher asks only a sample of a proved crowd, so it allows for honest members whom it has passed over. A cell that has shown three members or more may have others, of whom one is honest on average. To leave a margin, each such cell that is closer than the eighth signer counts as 4/3 of a member. A crowd beside a key therefore does not keep it from being saved.

Members who refuse are reachable, so with 12 of them closer than the eighth signer the record is not saved. If the home is denser than chance explains, or is whole without them, the publisher gives up on it after 3 seconds, writes the salted homes, and reports the record as *findable*, with their receipts. The same goes for a silent crowd that it cannot ask in full. One of up to 1,024 in its own list is asked in full, which can take half a minute, and the record is then saved.

## Bounds

Let *s* be the Sybils' share of the members before any IDs are placed. The honest members of a home are then a Poisson number with mean 24 (1 − *s*).

**Hiding a record.** Up to a population of 96 a reader asks every member, and beyond that it reads a salted home in which it does. So a record is hidden only if no honest member of such a home is heard. With 77% heard, that has the chance exp(−18.5 (1 − *s*)): 4 × 10⁻⁷ for a fifth, and 4 × 10⁻⁶ for a third.
That is for a whole patience, which a home of over 36 members gets. [A lookup](lookup.md#the-chance-of-a-stale-answer) has the figures for the others.

Packing a cell hides its honest member from the sample, but each honest lister's proof then falls on a packed cell with chance 1/24. For *c* packed cells and 15 honest lists, the chance of no proof and no honest member is (1 − *c*/24)¹⁵ exp(−0.77 (1 − *s*)(24 − *c*)), which is greatest for *c* = 0.

**Winning a page.** The seniors are lost if the honest voters are fewer than 10 and under two fifths, or are at most a third. The attacker's best plan is to fill a home to just 32. These are the shares of keys for which that works, by a model in which 85% of honest members are heard:

| | *s* = 1/5 | *s* = 1/3 |
|---|---|---|
| No placed IDs | 0.034% | 1.2% |
| Home 0 filled to 32 | 4.4% | 15% |
| Home 0 dense, and its salted homes left alone | under 0.01% | under 0.01% |
| Home 0 dense, and each salted home filled to 32 | 0.61% | 6.1% |

Even then the first provider keeps its place, and the cursor reaches the others. The limit cannot be much lower than 32: chance alone takes one home in ten beyond 30, and one in five beyond 28.

**Spreading over the salted homes.** It takes about 100 IDs to leave a home no capacity, so 10,000 cannot hide a record from all 341. It takes only about 12 to make one too dense for a key with many owners. So some 3,500 IDs, spread over nearly all the salted homes, can win the vote on all but the first provider. More levels would raise that fourfold each, and the cost of a write as much.

[The journal](../capacity.md) has the measurements, and the designs that lost.
