# Why a founding storms

The cause is traced, and not cured. All figures are from single simulations of [soak seeds 1083003 and 1083044](soak-grid.md#storms-at-a-founding) with `--set storm=0`.
Temporary counters in `rpc` and `replication` gave the requests and the members' states every 10 s. Seed 1083011 was not traced.

## What happens in 1083003

The upload caps are not full: at most 2 of the 144 honest members were congested at any reading. The members are late to sign, and the storm is the writers asking them again.

A bluffer answers each `Compare` with a random fingerprint, and each `Pull` with "more" and no copies, both as late as it may. An honest holder that has no room sends the same reply.
So every bluffer stays a source for good, and `takePulled` marks it as one that has much. That holds a newcomer up three times in a row:

| Seconds after the first start | Most members | Why |
|---|---|---|
| 20 to 40 | Are in their first round | Its sessions with bluffers do not end |
| 40 to 60 | Are `isBehind` | `receivesFrom` takes a source's word for 20 s after the round. About 30 are `giving`, against 5 who have caught up |
| 60 to 120 | Are in the last round, which gathers what a holder has dealt out | `heldUpByFew` and `needed` end only a first round, so this one takes its full minute |

Meanwhile they refuse to sign. At 70 s the honest peers send 3.0 MB/s of `Store` for publishes and renewals, against 1.0 MB/s of `Offer`, `Pull` and `Compare`. No request of a census is among the largest.

**The storm ends by itself** when those last rounds time out, 120 to 130 s after the first start. The lab stops the run at 100 s. By the end 225 of the first 250 publishes have failed.
At 48d5d43a the same `Store` requests peak at 30 to 40 s, and have died down by 60 s. There a source's mere word counted for 15 s from the start of the absence, and called for no last round.

## The doubt outlasts the storm

This is the larger cost, and stopping the run had hidden it.

| Seed 1083003, to its end | At 48d5d43a | Now |
|---|---|---|
| First publishes that fail, of 250 | 0 | 225 |
| Lookups of saved keys that succeed | 100% | 97.8% |
| Lookups of absent keys that succeed | 100% | 7.2% |
| Violations | None | 10 `lost` |

Most members stay `mayBeOld`. A typical tally has about 30 `owing`, all of them `idle`, 5 who have caught up, and none who is settled or has stayed. `byVotes` discounts the idle only beside three who stayed, and at a founding hardly anybody has.
By the code, the wait then ends only when the listed have had the time to lapse, which is after the run has ended. The three `lost` that the report prints were shown unconfirmed, as `holders_catching_up`. No answer was wrong.

## At the lowest cap

In 1083044 the members go through the same three states, and there the caps are full: 88 to 110 peers are congested at each reading from 30 to 80 s. The largest senders are again `Store` for publishes and renewals.
Those for publishes have died down by 130 s, and most members sign by 220 s. Of the first 267 publishes, 249 fail. The doubt does end here, at about the same time.

## What was tried

Each ran on 1083003, and was stopped between 5 and 7 minutes into its 14, so none has a verdict.

| Change | First publishes that fail | Absent keys that succeed | Why it was left out |
|---|---|---|---|
| A `Pulled` without copies is no sign of much | 0 | 1% | It is unsafe. `TestAHolderThatHasNoRoomForCopiesAtFirstIsWaitedFor` fails: members serve after 2 s with none of 500 records |
| In `receivesFrom`, a newcomer counts the 20 s from `fell` too | 5 | 4% | That is the start of the process, so one that is slow to join would give an honest holder no time. A third of the members still spend a minute in the last round |
| `heldUpByFew` also ends a round that `gathers` | 6 | 3% | Only a first round makes sources of all whom it cuts short, so a slow honest member could be left out with copies that only it was dealt |

None of them ends the doubt. The third passes the tests of `replication`, and looks the best start, once `concludeRound` keeps those who are pending as sources without starting the 20 s again.
The doubt needs a rule of its own for idle sources where nobody has stayed. That decides when a member says "not found", so it has to be measured against a sole holder that is busy.

One guess was wrong. The simulator never sets `Newborn`, so about 110 members of each tally count as having lost their disks. With it set for first starts, the three waits and the `Store` traffic were the same until 70 s, when that run was stopped, and 1083044 still stormed.
