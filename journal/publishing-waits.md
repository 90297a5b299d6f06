# The fixed waits of a publish

**The problem.** A first publish waited 150 ms for its reservation, even on loopback. An owner without a cap saved 331 keys a second. The aims were 20 ms and 1,200.

All figures are from single runs of real processes, on three cores of a busy machine.

## The reservation

It must reach the honest holders before a Sybil, who learns the key from the Store, can get its own records there. So the wait must not be one that Sybils can shorten.

| Option | `provide` on a fresh devnet of 50, with the command's start |
|---|---|
| 48d5d43a | 172 ms |
| A round trip that seven polls in eight beat | 111 and 134 ms. The polls were from the devnet's crowded start, and stand for 13 minutes |
| Have each holder confirm | Not built. It is exact, but adds 24 packets |
| Also the slowest reply in a home that has lately signed, if that is less | 29 ms |

Where round trips are long, both measures are above half a patience, and nothing changes. `make bench` now saves its 3,118 records in 17.9 s, of which the three cores explain 15.

A datagram without a reply kept its room in the window for 300 ms. It now keeps it for the first of those measures. That was the needless wait of lookups that ask who is online, whose `Pin`s filled the window: the p99 of `router shared` fell from 311 ms to 24.

## An owner without a cap

**The constant of 3 ms was not the limit,** although 331 is so close to 1 in 3 ms. It is paid once for a lot of eight. A trace showed 24 lots in progress at all times, each for half a second.

| Keys a second, with the owner on one core and the holders on two | 48d5d43a | Shorter waits | And more lots, paced by their records |
|---|---|---|---|
| 32 holders, round trips of 100 ms | 331, on six cores | 342 and 365 | 639, with the holders' cores three quarters full |
| 11 holders, 100 ms | | | 829 |
| 11 holders, 1 ms | 612 | 969, with some lots sent twice | not run; the pace allows 909 |

The last column was measured with room for 72 lots. About 40 were in use at full pace, so there is now room for 48.

**The roofline.** The owner spends 0.6 to 0.9 ms on a key, mostly on receipts, which allows 1,100 to 1,600 a second. But a holder's gate gives one source a twentieth of a core, which is 975 signatures a second, and a list goes in the order of its points, to the same holders.
So 1,200 needs a wider gate, or lots from several homes in turn. I kept the gate, which is the defence against floods, and paced lots just below it. Without that pace the shorter waits ran into refusals.
