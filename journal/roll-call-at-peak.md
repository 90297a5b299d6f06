# What the roll call cost at peak

This follows [after-a-fault.md](after-a-fault.md) and [roll-call.md](roll-call.md). [The manual](../docs/overload.md#calling-the-roll-under-load) has the rules.
Each figure is from one simulated run unless it says real. "Census" is 6c279caf, and "at first" is the roll call of e15cd0a3.

## The problem

I had every datagram counted by purpose and type, and every lookup, offer and roll call by its outcome. The runs were cut down.

- *The small run* is `third-return` with 110 peers at the same load for each, and ends 30 to 40 s after the return. *The full run* has all 250, and ends as early.
- *The failure* is `peak-failure` with 1,500 peers at the same load for each, and 10 records each.
- *The deep outage* has 125 peers with 20 lookups and 10 publishes a second among them. Seven in ten honest ones are off for a minute.

| Small run, MB in 10 s | Census, calm | At first, calm | Census, outage | At first, outage |
|---|---|---|---|---|
| Questions and answers of lookups | 38.6 | 36.0 | 30.9 | 29.3 |
| Their pings and pongs | 5.0 | 48.1 | 1.4 | 21.6 |
| All | 48.5 | 90.3 | 39.8 | 57.8 |
| Calls refused, of about 4,400 | | | 0 | 538 |

A peer with four lookups a second called the roll without a pause, and that filled the caps before any fault. Nearly every failure was a refusal as busy.

## What each change gained

These are the shares of the lookups of saved keys that succeeded. Each row includes those above it, and the last three also have [the glance](glance.md).

| Change | Small run: outage | Return | Full run: outage | Return | p99 of saved keys afterwards, full run |
|---|---|---|---|---|---|
| Census | 99.9% | 99.3% | 99.6% | 99.0% | 0.6 s |
| At first | 85.0% | 80.9% | | | |
| Pings have a twelfth of a busy cap | 96.4% | 97.4% | | | |
| The same, in a shorter run with the glance | 95.8% | 98.5% | | | |
| Readers share their last try at a dead holder | 99.0% | 98.1% | 98.1% | 97.2% | 3.0 s |
| A page with records does without a dear call | 99.1% | 98.4% | 98.6% | 97.4% | 1.8 s |

**`third-return` still misses its bounds,** by more than with the census. Four in five pages with records have a cursor during its outage, and one in twenty afterwards. Absent keys have a p99 of 4 s afterwards in the full run, since they wait for their peer's next round. In the outage 97% of them succeed, as they wait for a call of all 250 members every 3 s.

| The failure | Census | At first | Now |
|---|---|---|---|
| Packets for each lookup of a saved key | 184 | 1,280 | 693 |
| Saved keys, p50 and p99 | 0.4 and 2.1 s | 2.0 and 3.7 s | 1.1 and 3.3 s |
| Absent keys that succeed | 98.8% | 75.5% | 75.9% |
| Publishes saved | 100% | 75.0% | 75.1% |

**A quarter of the absent keys and publishes fail there, and that is open.** About 66% of the listed members answer, and a full panel needs 64.6%. A peer keeps its panel, so the same peers fail each time.
A larger panel would pass, but it has more addresses than a home's router has room for.

`peak-faults`, which `make peak` runs, was simulated whole. Both builds miss its bounds after half of the members have returned.

| | Census | Now |
|---|---|---|
| Saved keys right within 5 s, where 96% are asked | 96.6% | 95.6% |
| Absent keys that succeed | 87.2% | 88.2% |
| Publishes saved | 97.8% | 88.8% |
| p99 of saved keys 10 s after the four smaller faults | 0.7 to 0.9 s | 2.0 to 2.4 s |

**In those runs four in five pages with records had a cursor even between the faults.** That was my mistake: a reader left the round that had just begun for it, because the next one was far off.
With that mended, the small run has cursors on at most 3% of them during the outage, and on none afterwards. Its outage then has 98.1% in place of 98.9%, and the p99 afterwards is 2.2 s in place of 1.9. The tables of this page are from before.

## A call that fails for hours

In soak seed 166b, 40 of 68 members answer and a reader needs 41. Each peer repeated three waves every 5 s, and the traffic was 4.4 times the calm rate. With the census it was about 2.6, and the limit is 3.

| Rule | Times the calm rate |
|---|---|
| A failed round is repeated only if one of its silent members answers a ping | 4.1. At the bar one always does, since stalling liars come and go |
| That, and a round waits for members who are known to be late | 4.5. More calls passed, and each took a round |
| A round stands for a time that goes by its wasted pings, unless over a quarter of 8 scouts answer | Under 3 |
| The same, once readers also called the roll with a lower bar | 3.7, and 4.5 once those were no longer failed by the scouts |
| The failure stands for each caller by its own bar | About 2.7. New members had stopped counting by then, so no call was at the bar any more |

The first three failures in a row do not stand, so a club in which one more member comes on is not kept waiting. After hours of failures it can be, for up to 30 s.

## Publishes in an outage

| The deep outage, mean time to "not saved" | First 10 s | 10 to 20 s | Later |
|---|---|---|---|
| Before | 23.5 s | 17.7 s | 3 to 8 s |
| An early call, unless the silent seem slow | 19.8 s | 13.1 s | 2 to 4 s |
| The same, unless members answer late | 4.2 s | 4.3 s | 3 to 4 s |

The silent seem slow for 25 s after any sudden fall, so the second row gained little. With the third, a publish is called findable where it would have been saved once slow members had answered.
So the final rule goes on waiting while at most a third answer. It also drops its early call when the receipts are in, since that had used up the time of the call that counts.

## What else failed

- **Booking the pings against the answers' share** of the cap, so that the peers around hot keys would not refuse their own users. The outage had 96.3% against 95.8%, and the return 96.9% against 98.5%.
- **Other shares.** With an eighth, the small run's outage had 95.0% and a p99 of 1.7 s afterwards. A twentieth had 97.1% and 3.3 s.

## On real processes

One history with large stores ran, with the options and seed of 7710007: 24 nodes, 6 liars, 24,000 long records, a kill and a pause. Its build had the first two bounds and the cure for lapses, and its two cores were 95% busy.

| On a healed network | At 48d5d43a | Now |
|---|---|---|
| Lookups of saved keys that failed or took over 5 s | 34 of 658 | 1 of 683 |
| The same in lists | | 12 of 647, all late |
| Absent keys | | 2 of 89 |
| Publishes | | 0 of 306 |
| `lapsed`, `never_saved` | 1, 0 | 0, 0 |

The checker still exits with 1, for three rules. I read one `invented` of 13: an unconfirmed pointer had the right value, and `"addresses": []` where a settled one has no such field. The 40 of `held_order_in_a_vault` and three answers of 409 to IPNS names were not read.
`make peak` and the audit were not run.

## What is left

- Nothing was deleted from the older rules. `MayAllLie` asks whether the signers are honest, which a roll call does not show. `ebb.go`, `savingStops` and `LeastToDeny` were not tried.
- After seven in ten have returned, publishes wait about 10 s for members who are catching up, and absent keys fail for 12 s.
- A writer's own call waits for an earlier one that is held open for slow members, and loses that much of its time.
- Over an uplink that drops packets, renewals call the roll, and that took 3 to 8 s. A renewal now counts as delivered once it has its receipts. `TestBriefRecordsStaySavedWhileLookupsFillTheirOwnersUplink` still counts lapsed records on 5 of 12 seeds, where the census did on 3. Without that change it was 6, with two to four times as many. Seed 10 shows it.
  A renewal over such an uplink now goes by any round of the last 10 s, which shows more than the glance that it may do with otherwise. That left 3 of 12 seeds, which are 2, 4 and 8. Giving its pings the renewal's own priority cured none of those.
