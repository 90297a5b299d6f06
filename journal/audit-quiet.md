# The audit on a quiet machine

## The problem

`make audit` had never passed on this core, and its runs had all been short of processor time. So all four plays of f2a0b05f ran with seed 90417 on 32 cores, beside only builds and single tests. **All four failed.**
No answer was forged, expired, rolled back or stale, and nothing was falsely saved.

| Play | Broken |
|---|---|
| `storms` | `newcomer` 80.1%, `paged` 91.1%, `nat` 98.6% |
| `caches` | `newcomer` 96.7%, `paged` 98.8%, `woken` 98.95% |
| `rush` | `behind` 31, `lost` 6, `not_serving` 1, `newcomer` 78.0%, `woken` 91.4%, `paged` 94.4%, `flash` 98.0%, `skewed` 98.9% |
| `founding` | `nat` 98.9%, and `beside a hoard` was never tried |

I then built nodes that logged the state of each slow or unsure lookup, and of each round of catching up. Nearly all failures came after the exodus, when half of the listed members are dead.

## Causes and cures

| Found as | Cause | Cure |
|---|---|---|
| `newcomer`, `woken`, `nat` | A lookup that began before its node had a list needed a majority of the home for good. The list came after 3 s, and the lookup sent 900 packets and timed out | It draws fair controls once the list is there |
| The same | A list of 105 members came from one partner, in 18 pages one after another. Each dead partner then cost 0.6 s | It comes from four at once, and its last comparisons have three partners |
| The same | It takes 60 controls or more to show that 45% are not just Sybils. Each 20 took a longer round, so that came after 5 to 8 s | Rounds stay short while only the sample is too small |
| `paged`, and one absent key in eight | Members named the dead as needed sources. Four calls took 45 s to fail, and one that had ever given a record stayed needed for 10 minutes | Other missed requests count too. A dead source is needed only if it had more copies than the member has now, or owed one that is lacking |
| The same | Readers added up members who each needed another unheard source | A source counts if a quarter of the home need it |
| `behind`, 21 | The hot key had been copied to salted homes of the second level, and an update reached only a holder's copies of the first | It reaches all. **Why an unattacked key was copied so far was not traced** |
| `behind`, 10 | The exodus came during a round | [The roll call is checked again](lagging.md#two-other-ways-to-serve-too-soon) |
| `flash` | With a limit of 3, a call read page after page of withdrawn owners, at 1.3 s each. This is inferred from the calls | Pages after a call's first are whole |
| `nat` in `founding` | The founder has an identity and no store, so it is unsure for minutes. Lookups of absent keys read again for 8 s, and those whose key was published meanwhile counted as slow | They end within 5 s once the founder has company |
| `beside a hoard`, and `unready` in earlier runs | Faults of the audit | [Listed with the reasons](test-changes/catching-up.md) |

## Runs

These are real, with seed 90417 and the extra logging, on eight cores of a machine that was full of other work.

| `storms` with | `newcomer` | `paged` | Absent keys | Broken |
|---|---|---|---|---|
| Nothing changed, as above | 80.1% | 91.1% | 88.2% | Three rates |
| Fair controls, lists in slices, and the first rule for lagging. My own tests shared its cores | 81.4% | 89.1% | 78.4% | `not_serving` 20, eight rates |
| Three partners, a better end to lagging, and less need of the dead | 97.5% | 93.6% | 89.4% | `behind` 16, two rates |
| All the cures | **99.5%** | **100%** | 99.0% | **None** |
| b15189be, which also has the new rules for hearing out bootstrap peers | 98.1% | 100% | 98.9% | `newcomer` |
| 7836c313, which draws controls twice as fast | 97.0% | 100% | 98.8% | `newcomer` |

Each row is one run. The faster draw showed no gain. All 17 misses of the last run were right answers that took over 5 s, and the ten slow lookups that I read took 5.1 to 5.5 s.

In `founding` the one cure took `nat` to 99.8%, and `beside a hoard` had 99.6%. That run showed the audit's own two faults, and nothing else.

All four plays then ran at bf92e603, on all cores beside other work, and all failed. No answer was wrong.

- A new rule had newcomers wait a minute if half of their bootstrap peers were silent. Six of their twelve are the founders who have left, so half of the newcomers' lookups timed out in three plays. b15189be leaves founders out of that count.
- In `founding` even calm lookups took up to 7 s for a minute at a time, and the script of `caches` ran 24 s late, which broke `unsaid`. The likely cause is the one disk that all nodes and the other work shared.
- Nodes of `rush` were short of processor time. A run of it alone with seed 2, on eight shared cores, was too overloaded to say anything.

## What is left

- **`newcomer`.** A hollow home is waited for 3 s. The slow lookups ended about 3 s after their list had come, or later, so they probably waited anew for members who were first asked then. That was not traced.
- **`lost` in `rush`,** for 5 or 6 records in each of two runs. From 430 to 495 s the nodes are starved and then squeezed, with 8 s between. A starved reader then gets about one lookup in eight through, and another reader one in two. Under the squeeze none does.
  A few keys fail every try for a minute. All of those are time-outs and refusals. Nothing was tried, since the share that gets through would have to be several times as high.
- **`not_serving` in `rush`.** The sleeper that wakes at 445 s does not finish its round under that overload. It served at 538 s in the first run, and must by 505.
- **Warnings outlast their overload by a minute.** If most members die in that time, a few readers take them for slow, and time out for 30 s. In `storms` that takes a part of the 1% that is allowed. It is the likely cause of `skewed` in `rush`.

No play has had a fair run with a second seed.

## After the cures

All four plays of b24fde5d ran with seed 90417 on 32 cores, beside only three small networks. **All four failed, and by far more than before the cures.** No answer was forged, expired, rolled back or stale, and nothing was falsely saved.

| Play | Rules broken | `skewed`, before and after | Seconds in which the audit's wire was late, before and after |
|---|---|---|---|
| `storms` | none | 99.6%, 84.5% | 3, 66 |
| `rush` | `lost` 125, `not_serving` 37, `overdue` 2 | 98.9%, 57.0% | 8, 159 |
| `caches` | `lost` 18, `not_serving` 34 | | |
| `founding` | `behind` 13, `not_serving` 1 | | 0, 0 |

Twelve settled answers lacked a live record after a calm minute. Those were not traced. The `behind` cases that I read were a hoarder's records, at members that held almost 60,000 others.

To tell the code from the machine, `storms` then ran for both builds at the same time, ahead of other work.

| Build | `skewed` | Absent keys | `nat` | `paged` | `newcomer` |
|---|---|---|---|---|---|
| f2a0b05f | 99.8% | 92.6% | 98.3% | 92.7% | 80.9% |
| b24fde5d | 99.7% | 99.1% | 99.5% | 100% | 96.8% |

So the cures help where there is processor time. The machine's host was taking 5 to 10% of its time by then, and the tests had just needed two fifths more processor time than usual, which may explain the overload.
**It is not ruled out that the new build copes worse once it is overloaded:** its readers wait and time out where they used to settle, and its members take longer to serve. The four plays of both builds would have to run in turn.

### With nothing else running

The same build and seed then had the machine to themselves. Four plays still fill it, and its host took up to 19% of the time. `founding` passed.

| Play | Rules broken | `skewed` | Other rates missed |
|---|---|---|---|
| `storms` | none | 98.9% | `newcomer`, with 89.3%, and publishes |
| `caches` | none | 97.5% | `newcomer`, `paged` and `online` |
| `rush` | `lost` 3, `not_serving` 28, `overdue` 1 | 84% | not kept |

So 143 `lost` became 3, and 13 `behind` none. Fourteen settled answers lacked a record that the audit took for live. Each was a record with a lifetime of 30 to 59 s, whose overloaded owner had not got its renewal out before it expired.

## What a join costs

Over half of a join's packets were for repair, although all stores were empty. By the code, a newcomer called on up to 140 members, had a session with 48 or more, and did both again each time that a silent member widened its radius. Each of about 112 members then had a session with it.

Now a call that shows nothing to pull stands for the session. A round for a slightly wider radius has no roll call, and only members whose keys can overlap a newcomer's have a session with it. **The gain has not been measured by itself.**

## An unfinished try: fewer warnings on a busy machine

The guess was that survivors on a busy machine take the dead for overloaded, since even a short backlog makes a peer warn its neighbours. In a6ec9344 a peer warns only if it reads very late or its socket drops datagrams, and silence still counts during a short backlog.
It was taken out at once. No gain is on record, and counting silence sooner risks [outdated answers](late-is-not-dead.md) when honest peers are only late.
