# A light client

**Problem.** A first answer took a mint of about three core-minutes, and an idle client sent 45 MB a day. The aim was a first settled answer in 2 s and 60 kB, with every promise kept, and silence between lookups.
[The design page](../docs/design/light.md) says what was built.

## What it is made of

Members never asked a reader for work, and they ration by address. So nothing changed on the wire or in the members. A newcomer's lookups already did without lists, too.

| Option | Verdict |
|---|---|
| A separate reader with its own lookup | Not built. Every rule about quorums, crowds, sources and marks would have been written twice |
| Ask one member to look up for it | Not built. That member could hide or replay anything |
| **An ordinary peer that never joins,** with a small `light.Guide` in place of its table | Built. The other parts are given nobody to talk to and hear of no reply, so a part that is added later is silent too |

The command line has no second code path either. It serves the API's lookup routes over a pipe inside its own process.

## How many paths

A newcomer has its entrances name 40 listers, which by arithmetic is about 100 kB. If 30% of the members lie or cannot be reached, one entrance that names `r` listers fails with a chance of 0.3 + 0.7 × 0.3^r.

| Listers for each of 7 entrances | Finds | All paths fail |
|---|---|---|
| 5 | 42 | 1 in 4,400 |
| 3 | 28 | 1 in 3,000 |
| **2** | 21 | 1 in 1,200 |

The entrances decide it, so further listers buy little. When all paths fail the density test refuses the answer, and the lookup tries again more widely.

## What failed

**The newcomer's density test does not do by itself.** In the first simulation, among 20,000, 4 of 1,919 lookups timed out in homes that were thin by chance. The same keys would have failed for ever. Worse, a member's link gives
the network's peak size, so half of all homes would fail once a third of the members were off for the night. A newcomer gets past that by its list.

- *A lower threshold* was ruled out by arithmetic. Sybils can name honest IDs at dead addresses, and then only those who answer count. At 0.7 of the present threshold, a fifth of Sybils would pass in 15% of homes and not 2.5%.
- *A census* of random homes is a larger sample at the same thresholds. It took the 4 failures to none, the mean from 48.0 to 48.8 kB, and left the p99 at 1.8 s. Those lookups take 3 to 4 s.
- My first census began when a lookup asked for spare listers. A lookup that has its quorum never does, so it changed nothing, although a test of a shrunk network passed. It now begins when a round starts in a thin home.

**A slow link doubled the cost.** With no polls the first patience is 300 ms. At round trips of 640 ms the second round asked every entrance again, for 99 kB. Entrances now get a second, and their replies feed the gauge. That lookup then takes under 60 kB.

**`find --wait` never returned.** Watches probe through the lists. I found that only by trying the command. A light client's watch now looks again every 30 s.

## Figures

[results.md](results-protocol-3.md#light-clients) has the lab's. Among 30 nodes on loopback the whole command takes 30 to 50 ms and 20 MiB, eight at once take 0.4 s, and a list of 1,000 keys 3.7 s.

## Not done

- It cannot tell who is online. Finding one owner's witnesses would cost as much as the lookup.
- It does not pay for a cache to be filled. A key that only light clients make hot is served by its holders alone, and that was not measured.
- A node that is adding work after a raise does not answer lookups meanwhile. Its store has records that a light client must not touch.
- The tracker and the IPFS router wait for the mint. Only the API's lookups do not.
