# Clocks: erase by running time, and count heads only to sign

All runs here are simulated, in the virtual time of `internal/dht`'s tests, unless they say otherwise.

## The problem
At 29c9538 one vote decided both whether a peer might sign and whether it might erase. Erasing cannot be undone, so that vote had to be sure, and each
history in which it was wrong added a rule: four verdicts, a sample of the lapsed members, a paired sample of the live, a head count beside both, a wait of 150 minutes, and a memory of
the network's usual size. Three tests were still expected to fail. No vote can help when everyone who answers shares the error, so a whole community whose clocks jumped ahead erased everything.

## Erasing
| Option | Verdict |
|---|---|
| Keep the vote | It fails whenever the voters are wrong |
| A deadline in running time beside each copy and mark | Exact, but it changes three formats on disk and adds 8 bytes to everything held. Not built |
| One slow clock that never gains on the running time | A node that is off at night would fall behind without bound. Not built |
| **Notes of what the clock read, by running time** | Chosen. One entry of at most 776 bytes, and no other format changes |

A note binds only for as long as something from before it could still be alive, which is what bounds the lag. With over 48 notes, the two that are closest for their age are merged, towards the safer.
After 400 days of 8 hours each, things with a lifetime of 48 hours are erased under 112 hours late (`TestAMachineThatIsOffEveryNightErasesWhatItHasRunThrough`). A random test of 6,000 power cuts with wrong clocks erases nothing early.

Two wrong guesses were caught on paper. A note from the *start* of a stretch protects nothing that was taken late in it, so notes are renewed every five minutes. And a board without a clock boots in 1970:
a note of that would have stopped all erasing after every boot, so only a clock by which peers talk to us is noted.

A full store is the hard case. "Off for three days" and "three days fast" look alike, and never erasing early would have a full node refuse live records for two days. It erases by the clock if it has just turned a record away, the clock is agreed,
and the network is not depleted. So a full store in a community whose clocks are *all* fast still loses copies. Counting hidden copies outside the quota would avoid that, at up to twice the memory, and was not built.

## Signing
The design review proposed to delete the vote altogether, and to go by the median offset of the polls. That is not enough. By a fast clock the polls draw only those who share the error, and they
[call records saved among themselves](bugs/clocks/x-fast-clocks-form-an-island.md). The mutant `clocks-vouch-alone`, which asks only the live, gives 23 falsely saved records.
A first mutant, which only skipped the count while the median agreed, survived, so it did not remove the defence.

But a wrong verdict no longer destroys anything, so a plain count will do: one vote for each remembered member, live or lapsed, asked only after one of them has objected.

All members were off for 40 minutes, and some came back with stale clocks. One run each, for 400 s:

| Right, wrong, all | A right clock may not sign until: 29c9538 | Now | A wrong clock may sign until: 29c9538 | Now |
|---|---|---|---|---|
| 10, 7, 38 | 62 s | 1 s | 358 s | never |
| 10, 7, 41 | 67 s | 2 s | the end | never |
| 9, 8, 40 | 161 s | 1 s | the end | never |
| 9, 8, 43 | 128 s | 2 s | the end | never |
| 20, 14, 100 | 149 s | 3 s | the end | never |

**The first form lost under heavy loss** (d02420a). It pinged each member three times at most, and stopped at a lead of 16. Here 45% of the members restart six hours fast while half of all datagrams are lost.
The figures are the seconds, summed over the fast members, in which they could sign during three minutes:

| Members | 29c9538 | Three tries | Until three passes bring no vote |
|---|---|---|---|
| 20 | 25 | 131 | 0 |
| 31 | 2 | 229 | 0 |
| 42 | 0 | 317 | 0 |
| 51 | 0 | 457 | 0 |
| 61 | 19 | 764 | 0 |

The existing test had missed that, since its loss begins ten seconds after the start, when the count is over. `TestLossDoesNotDecideACloseCountOfClocks` has it from the start.
The cost is that right clocks wait for their first count: 31 seconds in sum among the 11 of the first row, and at most 3 in the others, where 29c9538 had none. In a network of thousands the count is a sample, so a share near one half can still win it. That was not measured.

## Records from the future
A record was refused if it was issued over 10 minutes ahead. So what a community saved with clocks five hours fast stayed hidden for five hours after they were right. Now only its expiry and its issue are bounded, by `max_lifetime`.
The first try bounded `keep`, as the review proposed, and the test still failed: an owner that has just restarted sets `keep` a whole `max_lifetime` ahead. The cost is that a liar can have a dead version kept for twice as long, within its quota.
