# Outage or partition

All figures are simulated, from one run each, unless they say otherwise. "Before" is 676ef0fa.

## The problem

A reader would not say "not found" while a fifth of the members who usually answer were silent, since those might have saved a record beyond a partition. [That rule](verdict.md#denials-beyond-a-partition) failed both ways.
After an outage of three tenths 28% of the keys without records timed out, and among 36 members with heavy churn 53% did. And a side of a fifth could still save a record that the rest denied.

An outage and a partition send a reader the same datagrams. If it must answer after the first, only the writer can prevent the denial.

## Options

| Option | Verdict |
|---|---|
| Quorums that intersect within the key's home | Not built. After that outage one home in 100 has only 10 of 24 members there, so both quorums would have to be 10 |
| The replicas say whether they have seen a fall | Not built. It pools 640 polls for nothing, but Sybils are 29% of those who answer then, and would be most in one lookup of six. It also lags by the polls' half minute |
| A member that stops says goodbye | Not built. It tells an evening from a partition, and does nothing for a power cut |
| A writer needs most members, at any size | The brief lets any 8 that can be reached save, and a club's evening depends on that. The script `morning-doubts-absent-keys` saves with 12 of 32 |
| Lower the reader's bar, on the same sample | The sample of 56 has a standard deviation of 0.065. That outage leaves 0.64 of the members, and halves with a fifth of Sybils on both leave 0.52 |
| **The writer needs 45% of over 32 members, the reader does without a quarter or a third, and a census decides close calls** | Chosen |

The smaller side of a large network already failed to save most records, since its signers might all be Sybils. The new rule makes that reliable, and ends the exception for an owner who signs.

Three demands fix the shares. Half of the honest peers off must still save, which is 0.6 of the usual share. Three tenths off must answer, which is 0.75. And Sybils who answer on both sides make the two sides add up to 1.2.
A census of everyone has no error, so up to 192 members the reader's bar is 0.75. Beyond that it is 0.67.

## Results

Partitions of three minutes, with 20% mixed liars who answer on both sides, 5% blocked pairs and 30% churn. Each cell has before and after, for 20, 30, 40 and 50% of the honest peers cut off. The last two changes below came later.

| Members | Denials, excused or not | Keys without records that were answered, % | Publishes saved, % |
|---|---|---|---|
| 28 | 8, 2, 0, 0 → 12, 1, 0, 0 | 61, 22, 3, 3 → 68, 8, 1, 1 | 99 → 99 or 100 |
| 45 | 9, 5, 3, 0 → 0, 0, 0, 1 | 53, 24, 7, 3 → 87, 55, 34, 16 | 94, 95, 100, 98 → 86, 76, 73, 90 |
| 120 | 4, 1, 1, 0 → 0 | 72, 52, 38, 18 → 84, 51, 41, 2 | 85, 78, 78, 95 → 81, 72, 67, 100 |
| 300 | 7, 0, 0, 0 → 0 | 77, 47, 29, 18 → 89, 79, 57, 7 | 84, 76, 85, 93 → 82, 73, 69, 99 |

With 44% of 300 cut off, which is the worst case for the new rule, each build had one denial.

| Run | Before | After |
|---|---|---|
| `peak-failure` with 1,000 peers: keys without records that are answered | 72.4% | 99.8%, and 99.0% on a second seed |
| Their p99 | Never | 1.5 s, and 2.3 s |
| The p99 of saved keys | 3.0 s | 1.75 s, and 2.3 s |
| All 3,000 peers, in the first minute of the outage | | 99.2% are answered, with a p99 of 2.2 s. That misses the aim of 1.8. Saved keys have 1.9 s |
| Packets and bytes for a lookup there | 73 and 22 kB | 142 and 28 kB |
| 36 members, 20% liars, a restart or replacement every 8 s: keys without records | 47.4% | 99.0 to 99.6%, in four runs on two seeds |
| 300 members with 30% of all packets lost: the same | 11% | 67%, for twice the packets. The p99 of publishes goes from 2.7 to 5.8 s |
| `morning-doubts-absent-keys`, on real processes | Failed | Passed at 2203fea2. It fails again since [one member's word](../docs/design/absence.md#whose-word-counts) no longer ends a doubt, now as `holders_catching_up` |

## Each change by itself

| Change | Gain |
|---|---|
| The new bars, with a census of 192 | 72.4 to 95.9% in `peak-failure` |
| A second 192, and the usual share taken halfway to 85% | To 99.8%. Most failures had been readers whose 128 polls put the usual share at 0.92. The two were not measured apart |
| The writer's rule from 33 members on, where I first had 65 | Denials among 45 members with 30% cut off: 34 to 0. With the lower bar alone they had risen from 5 |
| A slow survivor is waited for only if the listed replica set is hollow, and not just the part within the radius | The p99 in `peak-failure` from 3.0 to 1.6 s |
| Members of a ring are asked before probes are drawn | Soak seed 11523 falls just under three times the calm traffic. Half of that is the checker's own follow-ups, and two thirds of the listed members are dead, so its time-outs are right |
| The silent are pinged again | With two fifths of all packets lost, a writer had taken itself for the smaller side |
| An empty page is held to the lookup's own requests too | The one denial among 45 members above came 40 s into the partition, when polls may still be from before it. Its gain was not measured |

One checked history on real processes had 36 members, 20% liars and mass restarts (seed 233893). No answer was wrong, and no lookup on a healed network failed as `network_split`. But 9.8% of the keys without records and 4.8% of the others failed or were late, nearly all as `holders_catching_up`.

Of 114 fresh soak seeds with up to 70 peers, none had a violation by a partition. Seed 77241 denies records after most disks are emptied, as it did before. In seed 77136 a writer passed over 13 members who served and were catching up on some keys. Each had counted as half of one, and now counts as two thirds, so at most 12 are passed over.

## What I got wrong

- A writer asks lapsed members in case they are back, and I counted their silence. One write in five then took a census on an ordinary day, and lookups seemed to cost 98 packets where they cost 55.
- A dense replica set's answers were held against 24 seats, however many had been asked. So 17 of 27 passed for 71%.
- I gave small communities the bar of 0.75, though their writers have no rule. Soak seed 51183 denied a record, so a reader there now doubts any fall by a fifth that it has seen itself.
- Withdrawals were held to the writer's rule, though nobody can deny one.

## What is left

**Soak seed 5045** went from 11 denials to 1. Its partition takes 37% of the members, liars answer on both sides, and 14 newcomers join. Each side lists only its own newcomers, so both look large.
Holding the members of over five minutes to the bar mends that for those who were there. A newcomer has no such knowledge, and sees what it would after an outage of a third.

**A reader that has just started** does without 36% of a small community, where it did without 16%. `morning-doubts-absent-keys` demands that, with 11 of 32 off. The old rule also hid mistakes of holders who are too sure:
one run with most disks emptied, beside six liars among 29, had 64 denials that it would have turned into time-outs.

**`withdrawal-leaves-no-mark`** wants "not found" in its set-up while 9 of 22 members are cut off. Those could save a record, so that stays a time-out. [A copy](../lab/scripts/partitions/withdrawal_is_marked.py) accepts it, and passes.

## Who is online

A reader called an owner offline if by chance under 35% of its polls were silent. At a true 40% that is about one reader in three, by arithmetic. It now takes the same census unless its witnesses and polls together are under 22% silent, which leaves 1 in 250.

## Newcomers who were given only liars

In the last run on 50,000 nodes one peer made 46 wrong results. Its logs were lost, but the plan can be replayed. All eight of its bootstrap peers were Sybils, and it joined among 6,914 members, when the lab gave no count yet. So did the peer with the only other wrong answer that the report names.

`no-honest-contact` has such newcomers. Before, it had 3 stale answers, 1 denial and 17 records wrongly called saved. The lab's Sybils speak of the network's real size, and show a fifth of it.
The smallest size that any bootstrap peer gives now stands in for a missing or outgrown count. The largest or the median would let liars stop a newcomer that has one honest peer.
That run now has no violation. Nor has it with zones of at most 500 members, where I also tried `island` liars beside blocked honest peers, and with a link.

Liars who give their own number, to a newcomer that has no link and no other peer, remain [a limit](../docs/limits.md). They are a network like any other.

My first version also let that size cap the width of the newcomer's zone, so liars could narrow it by 17 bits again. An existing test caught that.

**Three liars among twelve** met the quarter that a small link asks for. Raising that would stop a community of four. Records still settle on a quarter, and "not found" takes two fifths, as it does for a member.

**A second reading** of two rules found a hole in each. A founder that had yet to join ended the wait for another founder, though it could lead nowhere. And "most of a small network has answered" counted packed IDs, which the size leaves out.

## Light clients where few homes serve

In `light-deployed` 84% of their lookups succeeded, at 105 kB each. The guess had been that the test of density took the network for an island. The traces showed lookups that had heard nearly every holder.
A light client took the network's size from the median of its paths, and half of those began with liars who spoke of 6,000 members where there were 2,400. The home was then too small to hold a majority of replicas.
It now takes the size that best fits the IDs that it was shown, if that is less. 99.6% then succeed, with a p99 of 2.2 s. They take 50.8 kB each, which misses the bound of 50.

A client with only IPv6 fails for another reason, since listers name only those whom it can reach.
