# Why brief records lapsed on a healed network

**The problem.** In 7 of 11 checked histories a renewed record expired before its next version was saved, although its owner and holders were up. Nearly all had a lifetime of 30 s, which leaves a renewal 15 s. Nobody had traced one.

I built a node that logs each offer's members and their replies, and ran `history-4/load4.py --seed=4410902 --nodes=36 --liars=20 --faults=empty,wave,exodus,deaf,cut --calm=75 --rate=15 --ttls=30,30,30,7200 --lights=0.2 --watches=10` on three busy cores. It had 6 lapses in 925 renewals, and 26 in 475 under strain. The four that it printed came 37 to 50 s after the exodus. The log showed three causes.

| Cause | What the log showed | Cure |
|---|---|---|
| A renewal starved after its first 4 kB | Offers stood in round 0 for 15 s, with 3 of 24 receipts and nothing more leaving. The window was small, and lookups and gossip went first. Background work is also refused retries under strain | In its last 20 s a renewal goes as a publish, with a lookup's priority, if at most 16 are that close |
| The wait for silent members began anew | Passing over 13 takes 22 s, and the next version ended the offer after 15. Some offers were even ended with a quorum in hand | An offer that lacks only time runs on, and the publisher remembers whom it has waited out |
| Members who were catching up blocked the verdict | After 18 came back on empty disks, offers with about 25 signers of 43 failed as "busy or catching up" | They are not waited for once 13 have signed who cannot all be Sybils. They have kept the record |

The first is the dangerous one, since few holders then have the record. In the other two the holders have it, and only the receipts are late.

## What each gains

These are simulated. The first counts the looks, of 300, in which one of four records had lapsed, on a link of 10 kB/s that lookups fill.

| | Without | With |
|---|---|---|
| A lookup's priority, and running on, on three seeds | 11, 10, 0 | 0, 0, 0 |
| Remembering the silent, with 15 of the closest dead | Lapsed 40 s later | Saved from then on, and a call takes under 5 s |

The third has only its rows in the table of verdicts.

With all three, the same command through its first three faults had no lapse in 986 renewals on real processes, and no false "saved" in 6,748. Under strain it had 15 in 409, of which the four that it printed came 24 to 28 s after the exodus. Other parts had changed between the two runs too. On the healed network 10 of its 643 publishes failed or took over 5 s.

## What failed

- **A publish's priority was not enough.** Lookups come before publishes, and on a link of 16 kB/s they left 8 lapsed looks, as before. With a lookup's priority there were none.
- **A full upload cap does not cause it.** My first test filled the cap, and passed without any cure, since background work is sure of a share of that. It had no share of the window.
- **16 kB outside the window, in place of 4,** gained nothing in any run, and was taken out.
- **I took a failure of my own test for the test's fault.** Lookups had queued 10 to 15 s of data on a link with an endless queue, and I bounded the queue. But the test had passed until requests lost their padding, so it had caught a fault of the window. Both cases are now tested.

**Cost.** Up to 16 renewals can go ahead of a new lookup, at about 10 kB each. The backlog's pace still bounds them over time. They count as `publish` in the traffic figures.

**What is left.** The first renewal after 13 of a key's closest members have died is saved only after 22 s, and while a signer warns of overload the silent are never passed over. The members who answer have the record meanwhile.
