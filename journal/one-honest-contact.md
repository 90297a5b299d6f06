# One honest contact must be enough

**Problem.** Among [50,000 real nodes](gauntlet.md#the-wrong-answers), five newcomers acted as if they listed only Sybils, although each had an honest bootstrap peer. Three more had none.
They had been started without a count of the members, and every defence of a newcomer hung on that count. The simulator had always given one.

All figures here are simulated, and each is from one run unless it says otherwise.

## Showing it

`one-honest-contact` gives each newcomer seven Sybils among its eight contacts, and no count. A third of the members are Sybils. Where 30% of the contacts lie or are blocked, chance does that to one newcomer in 800.
Most runs were built with zones of a tenth of the size, in the way of `make zones`, which gives two zones.

**Wrong guess:** my first Sybils replayed, and the old code then had 100% success. A replayed record is right unless it has been updated. The behaviour `island` now hides records from readers, so that every miss shows.

| Way to end among Sybils | Cure |
|---|---|
| The honest contact's reply to one lookup is lost or late, or the two to five listers that it is allowed to name are all useless | The lookup exhausts that path, unless the home is as dense as the contact says |
| Its list comes late, and the members in it get only a fraction of a patience | They get all of it |
| It is slow at the first try to join, or beyond a partition, and is in another zone. Nothing leads through it again | It is checked until the lists bear it out |
| The Sybils' size makes the zone wider than the honest members' zones. Those then fill only their own part, or answer from their columns | The check goes to the thinnest quarter, and the new join gets the size afresh |
| The honest contact is on an island itself | It is checked again if its word rises by a third |
| The newcomer gets out, and its records stay with the Sybils | It offers them again once its lists are half as long again |

The histories have no logs, so which way each real node took is not known.

## Options

| Option | Verdict |
|---|---|
| Believe the highest size that a contact gives | Not built. One liar stops the newcomer |
| Believe the lowest | Not built. It is sound, and would catch the lab's usual Sybils, who speak of all nodes and show a few. But a Sybil need only give its own number, as `island` does |
| A census through each contact | Not built. It takes about 200 Pings for each to tell half of the members from all |
| Answer nothing until the lists are checked | Not built. That is 25 s at full size |
| **Let each contact's word decide only how much trouble is taken, and let announcements prove it** | Built. It replaces the guides that needed a count |

## What each step gained

| Step | Joins | Lookups of saved keys that said "not found" | False "saved" |
|---|---|---|---|
| f2a0b05f, seed 11 | 723 | 57 | 3 |
| Guides in lookups, and checks, seed 43 | 334 | 2 | 0 |
| A whole patience for a late list's members, seeds 1 and 2 | 1,403 | 5 | 1 |
| A check pulls from listed names too, seeds 1, 2 and 5 | 2,097 | 0 | 0 |

**Wrong guess:** I first pulled only from names that the list lacked. But one comparison with the honest contact had listed its whole column, so all its names were known. They were a tenth of the list, and gossip took minutes to get further.

**Wrong guess:** I first offered records again only when a check had proved the island. Ordinary gossip often gets there first, and two records were then still missing three minutes after a partition. Now the last miss came 26 s after it had healed, and no newcomer's own lookup failed later than 1 s after.

At 258c007e, ten runs with 6,789 joins had no wrong result. They include one zone, 5% loss, Sybils who forge and stall, and a count of two fifths of the size. Two lookups timed out.
That bounds the rate at about 1 in 2,300 such joins with 95% confidence, or by arithmetic 1 in 2 million of all joins. **Where half of the members are Sybils, 4 lookups after 689 joins were wrong.**
Sybils alone then pass the test of density at about 2% of keys. A stricter test would have most first lookups ask a hundred more listers, and was not tried.

With real zones and 28,000 nodes, 269 such newcomers joined around a partition, and 71 were parted from their honest contact at first. None took its honest contact for heard out while its zone or column was short.
Half of the 71 had whole lists 37 s after the healing and the last after 75 s. Guides carry their lookups meanwhile.

**The cost.** Such a newcomer's first lookup takes a median of 784 ms, where it took 489. With contacts drawn by chance and half of the members lying, it is 965 ms against 752.

## No honest contact

Without a count, 10,000 honest members and 10,000 Sybils who hide the rest send the same datagrams. The only sound sign is silence, so a newcomer waits a minute if half of its contacts are silent. With fewer silent it does not, since one in 170 has three blocked.
That rule first counted founders who had left for good, which stopped every newcomer of the audit for a minute.

With a count, every newcomer in these runs had eight Sybils.

| Sybils, as a share of the count | False not-founds by 235 newcomers, before | After |
|---|---|---|
| 37% | 1 | 0 |
| 50% | 247, and 5 false "saved" | 0 |

Half was taken for a network that had shrunk, and in the first seconds one home was too small a sample. A newcomer to a network of 1,000 or more now waits until some stretch of its list is four standard deviations above 55%.
Small communities keep the line of two fifths, since half of one may be off for the night.
The cost falls on a newcomer with a count and one honest contact, whose list the Sybils have filled. Its lookups time out until the check, which was 4% of such newcomers' first lookups.
`as-deployed` has not been run at full size since, so it is not shown that its one false not-found was of this kind.

Such newcomers still time out. They hear of no honest peer, so no rule of theirs can help. A real link names its maker, and the lab's contacts are drawn by chance.

## A liar's size

In `as-deployed` at 0.07 with 5% of the lookups by newcomers, 11 of 333 first lookups timed out. I took them for stranded, and only three were. The other eight had a home that was dense by chance, so the Sybils' size of 2.4 times the true one fitted best.
The link's count now weighs in that choice, and 4 time out.
