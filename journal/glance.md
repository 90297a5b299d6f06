# Making the roll call cheap enough

[The roll call](roll-call.md) was first measured on networks of 200, where it doubled a lookup's wait and bytes. Under the brief's conditions it was far worse.
This page has what was done about that, and the one wrong answer that was left open for it. All figures are simulated, on one seed unless more are named.

## The problem

| `promise-1k`, cut to 40 s with 30% absent keys | Saved key, p50 and p99 in ms | Absent key | Publish | Packets for a lookup |
|---|---|---|---|---|
| The census (6c279caf) | 348, 599 | 625, 879 | 455, 1,034 | 90 and 102 |
| A roll call for every page | 793, 1,142 | 814, 993 | 887, 1,346 | 365 |
| With a glance, and panels that double | 380, 1,268 | 1,100, 1,348 | 877, 1,232 | 159 |
| With early panels held to four deviations | 403, 1,371 | 1,165, 1,441 | 982, 1,555 | 191 |

The last column is a mean over both kinds of lookup, since they share their pings. Only about three quarters of the members answer within the first wait, so a panel of 64 seldom cleared its bar, and grew to 256.
On uplinks of 100 kbit/s (`thin-uplinks`, cut to 300 nodes) those pings displaced the lookups' own requests. Only 86 to 89% of saved keys were then found, against 99.9%, and the median took over 5 s.

## What each change gained

**A silent holder is asked again only if it was asked before the pings left.** The rule had been to ask after the call had passed. What matters is that the holders meet the network no earlier than the pings do, so a reader now sends its pings first.
Among 200 calm members a page takes 350 ms in place of 725, and an absent key 341 in place of 720. Among 12 both take under 400 in place of 600.
This assumes that packets cross a cut in the order in which they left, to within the differences between routes.

**A writer counts members who have lost their records.** It needs only that they are on its side. Newcomers say the same until they have caught up, so half of a young network's first publishes had failed.

**A writer that has every member's receipt calls no roll.** That took a library among 10 members back under its bound of 1,500 bytes a key.

**Among over 128 members, a page with records goes by a glance.** It is whole if the share of its own requests that were answered, and that of the latest polls, are at least two thirds and 82% of the usual share.
Any fall of the polls, a short list or a failed call has each page call the roll, until a call passes. "Not found" always takes a call. Renewals use the same glance in a network of any size.

The reason for 82% is this. If a share *r* of the members answer, a writer passes only on a side so large that a reader on the other hears at most 1.2 *r* − 0.6.
That is 60% if all answer, and 42% on an ordinary day. So a partition that matters shows as a fall of two fifths, or of a quarter if the liars were silent until then.

**Pings yield on a full uplink.** These are the p99s of saved keys in `thin-uplinks`, in seconds.

| Seed | 36 | 37 | 38 | 39 |
|---|---|---|---|---|
| The census | 3.9 | 4.1 | 5.6 | 3.9 |
| With the glance | 7.8 | 8.0 | | |
| A page with records waits 3 s at most, and then has a cursor | 5.6 | 6.0 | | |
| It calls no roll while the uplink drops packets | 6.9 | 4.2 | 7.4 | 5.3 |
| A panel then does not grow until the silent have been asked again | 4.0 | 3.3 | 4.9 | 5.4 |

**An early panel must clear its bar by four deviations.** One of 56 readers on a side of 57% passed with 51 of its 64 seats. A peer keeps its panel, so that reader would have denied every key. This cost a fifth more packets.

## What is left open

A glance is no proof. If nearly all of a key's holders are on the reader's side, and its polls have yet to fall, a page can lack an owner who has just been saved beyond the partition.
With none of its 24 holders beyond it, 29 of 56 idle readers gave such a page at once, 16 after 30 s and 1 after 90 s. With one beyond, 3 to 6 did in the first minute, and with two none.
That is the bug first-seconds, which no longer affects "not found" or networks of up to 128.
To end it, have `Roll.Large` return false. That is the second row of the first table, and it breaks the brief's 99% on thin uplinks.

## Not tried

- An absent key now calls the roll only once its holders have answered, and a second wave has the silent asked again after it. Each of those could overlap, and save about 300 ms.
- A panel of members who answered promptly last time would need about 45 pings on an ordinary day, by arithmetic, and not 150. It needs a larger call now and then to know how many those are.
- Reusing a recent call takes a writer that waits whenever it hears few. On an ordinary day it hears about as many as beside a cut of a quarter, so it would nearly always wait.
