# Checked histories with libraries

The script of [the earlier histories](histories-protocol-3.md), which is not in this repository, was extended to delegates, vaults and spot checks by a reader who wrote none of them.
It ran real nodes of c25e3faa on four cores of a busy machine. **No answer was wrong and no saved record was lost. One lesser promise was broken: three members served long before they had caught up.**

## The load

There are 45 honest members, 5 clients behind NATs and 11 liars, with default caps, 5% blocked pairs and 1% loss. Single nodes keep restarting on the same, an old or an empty disk. Clients make about 55 lookups and 2 single writes a second.

- Five owners use `POST /v1/batch` to add 200 keys, update 80 or withdraw 80, in turn. In 22 of 55 batches the owner was killed within 2 s of the 202, and restarted. Every line of `--receipts` is checked from its bytes.
- Thirty readers each repeat one key every 0.2 to 4 s.
- Every other node is a build with two changes: its records move to the vault beyond about 90 and not 47,000, and it logs each spot check that passes. The rest are unchanged.

Run A, with seed 2, has the mix of 11 behaviours and five faults. It cuts the network in half, and then takes 14 to 20 nodes around a key: it kills them, restores old disks, pauses them and empties their disks.
Run B, with seed 3, has one partition, less churn and liars who only replay, since silent liars keep spot checks from being used. Each was run once.

## The promises

They are those of [promises.md](../docs/promises.md), [libraries.md](../docs/design/libraries.md) and [limits.md](../docs/limits.md). Each cell gives the breaches and the checks. "Healed" leaves out each outage and the minute after it.

| Promise | A | B |
|---|---|---|
| A saved key of a lot has 8 good receipts from the closest 20, and an honest one | 0 of 6,456 | 0 of 2,564 |
| So has any other saved record | 0 of 6,018 | 0 of 2,399 |
| A key that a batch's progress calls saved has receipts for what was asked | 0 of 5,224 | 0 of 2,533 |
| An owner killed after the 202 still lists every key, and calls no earlier version saved | 0 of 14 | 0 of 8 |
| A signer keeps its copy | 0 of 8,531 | 0 of 7,319 |
| A whole answer has every owner who is due, when healed | 0 of 7,300 | 0 of 5,596 |
| No record is forged or expired | 0 of 193,088 | 0 of 40,073 |
| No client goes back to a lower number | 0 of 199,756 | 0 of 43,407 |
| An update or withdrawal shows after 60 s, when healed | 0 of 19,327 | 0 of 13,378 |
| The oldest providers stay on the first page | 0 of 2,030 | 0 of 1,444 |
| Every call ends by its deadline | 0 of 47,161 | 0 of 17,859 |
| A running owner is not called offline, when healed | 0 of 1,427 | 0 of 917 |
| A member catches up before it serves | **167 of 15,209 copies** | 0 of 1,862 |
| At most 1% of lookups of saved keys fail or take over 5 s, when healed | 0.30% of 6,239 | 0 of 3,387 |

That last share was 13.8% and 5.3% during outages, and 4.8% and 0.4% in the minute after one. For keys without records it was 1.6% of 449 and none of 212, when healed.
In B one answer was outdated during the partition, which the promise allows.

After three small later changes to the core, a run of three minutes at 5325bebe killed 16 nodes, with seed 4 and the mix of liars. Its 7,183 lookups and 3,856 saved records broke no rule.

## What was found

**Members served with a third to a half of their records missing.** Of 14 nodes that came back together on empty disks, three said that they had caught up after about 20 s. They held 1,367 to 1,700 records, and about 2,500 at the end, 80 s later.
They account for 165 of the 167 copies, all of which were repaired by then. The time is that of `shortestWait`, after which [a member gives up by design](../docs/design/holders.md) and names its sources. Which of its conditions held was not traced.
No lookup went wrong because of it, but promises.md has no such exception.

**A library is slow to recover from an outage.** A batch mostly took 5 to 20 s in calm, and up to 240 s across outages. In B, 3 of 80 updates were still unsaved 150 s after the partition had ended. None of them was called saved, and the cause was not traced.
In A, 17 keys were still waiting after 200 s when their owner's disk was emptied, and so were never published.

## The checker's own mistakes

A first, shorter run at 04c99b53 broke no promise, but had two kinds of complaint.

- It called imports forgotten after a kill, because it expected a batch's progress to show the new addresses. That shows those of the last version that was signed. The rule was replaced by the one above, and A's history, which had 11 such complaints, was judged again.
- It called 202 copies unrepaired. All were at one node that had been emptied 7 s before, and was still catching up.

## Not covered

The network has one zone, so no lot went to another zone's district. No vault was large enough to delete a file, and a kill is no power cut. No liar was written against delegates or spot checks for these runs.
Only 36 and 101 spot checks passed at the nodes that log them, which is thin evidence. Fair pages, watches, pointers, light clients and the limits on a delegate's traffic were not checked.

## Two fault tests that new dice broke

A change in how often lists are written down (9ca498cd) made two old tests fail. On 20 seeds each, both had failed twice at 92c0386 already, so they had been passing by luck. Neither test was changed.

| Test | Cause | Change | Failures on other seeds |
|---|---|---|---|
| `TestTwoMembersBehindALineThatWasDownLeaveNobodyInDoubt` | A holder's sounding fell into the two seconds in which 22 neighbours pulled from it. It began to push, became a needed source for every key, and died | It pushes only if its cap is full at two soundings in a row | 3 of 20 before, and none of 18 after |
| `TestHeavyLossCostsTimeButNoRightAnswer` | The reader had heard 26 of 28 holders. But each unanswered request counted as one unheard peer, so a few silent ones passed for a whole home | Each peer counts once | 2 of 20 before, and 2 of 18 after. So this mends the history that failed, and not the rate. The others end with "many peers answer too late", and are not traced |

## Outdated answers in `10000-many`

At 133cfe1f this run of `make crowds` had two `stale` and one `lost`. It is not mended. The update was published 62 s after the crowd came, for 83 kB, so its owner's list did not show a crowd yet and it wrote home 0 alone.
Of the lookups that then returned that owner, 52 had the new version and 2 the old. `--explain-key 182` shows the first of those: 11 honest holders of home 0 refused, 2 were silent, and 46 decoys replayed.

`unanchored` keeps a reader from believing salted homes alone, but not if home 0 is a proved crowd. That assumes that the writer saw the crowd too, which is false for some minutes.
A cure to try is to anchor on the elders while there are any. It would turn these into time-outs while the holders are busy.
