# One ledger for what an owner publishes

[The design](../docs/design/ledger.md) says how it works, and [protocol-3.md](protocol-3.md) has the record. This page has the choices behind it.

## The problem

At 29c9538 the owner's side had caused 97 of the 317 bugs in this journal. Three things were wrong at the root.

- A record merged what the user, the tracker and the router had asked for, and dropped who had asked. An owner that was shown a version which it had forgotten had to guess what that meant.
- A version's number was the time of signing, so a renewal from an old backup outranked a later withdrawal.
- Several mechanisms each looked for one kind of difference between an owner and its holders: a watch on the last 32 updates, a new publish of every key after a start, and a reoffer after departures. What none of them was made for stayed wrong.

## How many records

| Option | For | Against |
|---|---|---|
| A record for each writer, in a slot of its own | Each has one writer, so a plain number orders it | Pages, marks, quotas and every checker go by owner. An attacker would get three places for each identity. Readers must merge the slots, and the `seq` that they show could fall when one expires |
| One record with a separately signed part for each writer | Holders could merge the parts | 64 bytes for each part, and a holder that merges makes a record that nobody signed as a whole, so a receipt covers nothing that a reader gets |
| One record, ordered by its writers' edits in turn | No new state at holders | The order depends on which writer comes first. A user's edit on an old disk would end the tracker's later lease for good |
| **One record with an edit for each writer, and one rank** | Readers, pages and marks are unchanged | A version can outrank another without knowing all of it |

The rank is the latest of the user's edit, a program's edit less 7 days, and the time of signing less 14 days. The first offset keeps a program on an old disk from undoing the user. Without the second, a reader could never
forget a high-water mark, since a renewed record could have any old number.

The drawback of the last row is met at the holders. They keep a version that loses but has a later word, in memory only, and show it to the owner at its next audit. On disk it would need a format and a quota of its own, for a case that
takes an old disk, a partition and two writers at once.

## Offers for once

A call for once that fails must leave what stood before, but its version may have reached a holder. The earlier word is therefore said again above it. If that word came from the disk it may be stale, and saying it again would lift it
over a later one. So the holders are asked first.

A crash during such a call cannot be told from a backup that was made during a call that succeeded. The disk is the same, and the holders may be away. The call takes effect, since it was the user's last word in both histories.

## Audits

One loop replaces the watch and the publishing after a start. It compares sums over ranges, so its cost goes with the number of blocks and of differences, and not of keys.

- **The owner adopts no key that it has no row for.** It could learn of every record that a lost disk had, but a holder would then decide what an owner offers, and could bring back a withdrawn key whose withdrawal it leaves out. Such records expire.
- **Members who were away for an update are asked by themselves.** They are few among the holders of a block, so a random choice of one would rarely find them, and they are exactly the ones who serve the old version after the others die.
- **A difference leads to two more questions.** A liar that always differs then costs a bounded amount, 655 bytes a second in simulation, and a real loss at most holders is found within a few rounds.

## What the model found

`go test ./internal/dht/ledger` plays 4,000 histories of provide, withdraw, lease, renew, expiry, crash, backup, restore, move, partition and wrong clocks against the real rows. It passed 100,000 with `-histories`.
In those, 2,252,214 outcomes were judged and 241,795 were excused by the limits in the design. An owner learned a forgotten word 185,344 times, and a version was displaced 110,520 times. Four mutants of the rules each fail it.

It found two faults in the design as first written.

- A row whose holders had a later `keep`, and nothing else that was new, was never signed again, so its older version could outlive it.
- Holders kept one displaced version. With two writers a second displacement dropped the first, and a lease was lost (seed 7762). They now keep one for each writer.

## What it cost and gained

Real processes on one machine: 30 members, a 100 ms round trip and the default upload cap, with one owner of 400 keys. Both builds ran side by side, and the cap was the limit in each.

| | 29c9538 | 7a246b1 |
|---|---|---|
| First publish | 188 s, 22.3 kB a key | 108 s, 12.8 kB a key |
| Until all are called saved after a restart | 162 s, 19.2 kB a key | 3 s, 157 bytes a key |
| Until all are signed again after a move | 253 s, 30.2 kB a key | 80 s, 9.7 kB a key |

The restart is the audit's doing. Most of the rest is one small change: when its lookup ended, an offer asked every signer to show the record, and now asks two.

After a disaster owners send more than before. In `last-signer`, cut to 500 simulated nodes, renewals take 4.3 kB/s a peer against 3.1. The audits' own offers are 13 of about 1,750.
The others come from the older rule that offers the last hour's versions again when most members fall silent, at over 150 kB each. Audits could take that over too, and would spare the blocks that have holders left.

At first the lab's attackers did not know of audits, and so showed a lever by accident. Where liars who sign and then ignore audits are over three fifths of an update's signers, the owner takes its holders
for dead, and it offered the update again once a minute. These are simulated runs of `last-signer` at 1,500 nodes.

| | Renewals, bytes a second | Median publish |
|---|---|---|
| 29c9538 | 1,910 | 3.9 s |
| Liars agree in audits | 2,937 | 4.4 s |
| Liars ignore audits | 7,736 | 22.2 s |
| The same, and the gap between offers grows fourfold each time | 4,816 | 4.1 s |

Two other cures lost. Remembering signers from beyond the home changed nothing, since misrouting makes most of those liars too. Not counting the silence of those who then sign again would also stop counting honest
holders after one short outage of the owner's link. The growing gap gives liars nothing new, since where they are so many they could hide a loss by agreeing.

The owner's side is no smaller. `publish` and `gateway/lease` had 4,936 lines without tests, and with `ledger` they have 5,058, which includes salted homes, evidence for leases and the migration. What changed is that the decisions are in
`ledger`, which has no timers and no network and can be modelled, and that the gateway keeps no state.
