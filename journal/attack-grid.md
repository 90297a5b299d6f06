# Attacking the grid from its source

Someone who had written none of the core read `rpc`, `membership`, `routing`, `lookup`, `nat` and `publish`, and asked of each threshold how to set it off.
All figures are simulated, one run each. Unless it says otherwise a run has 1,000 peers, 20% Sybils and 200 more IDs scattered evenly, which is the brief's 10,000 among 50,000:

    lanternway-lab sim scenarios/scattered.toml --out out --set attack.0.behave=drag --set attack.1.behave=drag --set network.unreachable=0

## What was mended

| Attack | Before | The rule that had failed | After |
|---|---|---|---|
| `feign`, with 30% of honest peers behind NATs | 95.3% success, 25 records lost | Sybils may cost time, and no more. Thirteen who said "busy" kept a thin home from ever settling | 100%, p99 2.1 s |
| 25 replayers at one key among 400 peers, all honest ones throttled | 10 and 21 stale answers in two seeds | IDs that are added to a home must not make up for its silent members. Nineteen answers settled a lookup whatever the polls said | none |
| Four strangers keep asking a relay to fetch from a slow accomplice | none of the relay's own lookups began in 10 s | Strangers' work must not keep ours from beginning | within 0.6 s |
| A liar names a founder at its own address, and says "busy" there | a newcomer on an island acknowledged a publish | A reply without a seal shows nobody | refused |
| Liars name one member at 100 addresses | 13 members who were passed over counted as 2.6 | One ID counts once | 13 |
| 10,000 IDs in a peer's zone, or in its column | 32% or 58% of its polls | IDs get no more than their share of the polls | under 17% |
| An announcement dated in 2106 | it escaped every raise, in the proof of a crowd | Dates do not wrap around | refused |

The last five were shown in tests, and not in a simulated network.

A home that says "busy" and one whose Sybils say so look the same at any one moment. They differ over time: an overloaded member limits its refusals, so it
serves a good share of those whom it replies to at all. Hence the claim buys one more round, and not the whole lookup.

The first cure for the relay refused every fetch while any request was queued. One soak scenario then lost records in four seeds of four, against one before. The
relay now refuses only while its own calls are being held up.

## `drag`

These Sybils answer polls 4 s late, and nothing else. Before the cure:

| Sybils' share of the members | Success | p99 |
|---|---|---|
| a third | 97.1%, and 94.4% since a strained lookup needs three fifths of its controls | time-outs |
| a third, if they still give lists | 99.4% | 8 s |
| two fifths, if they still give lists, with slow homes | 90.3% | time-outs |
| a quarter, if they still give lists: `worst-sybils` with 15,000 peers | 100% | 3.0 s, where it allows 2 |

A peer takes the network for slow if 13 of its last 32 polls were answered late. A third of the members manage that 23% of the time, and half of the replies 9% of the time, which stretches the last phase's waits past its deadline.

| Tried, against that 97.1% | Success | p99 |
|---|---|---|
| Ordinary waits while two fifths of the polls are prompt | 96.8% | time-outs |
| No budget for retries then either | 98.0% | time-outs |
| Not slow at all then | 98.8% | time-outs |
| Slow only if the median reply is late too | 98.1% | time-outs |
| That, with the median of all 128 polls alone | 99.97% | 4.1 s |

Only the last works, since 32 samples cannot tell a third from two thirds by their median. But a real overload would then take about 80 polls to be believed, and that belief is what keeps a reader from settling on the Sybils.

The cure keeps both samples and asks more of the small one: half of the last 128 replies must be late, or five eighths of the last 32. A third of the members manage that under 2% of the time, and two thirds over 99%.
At a third, success went from 92.5% of 2,991 to 99.4% of 8,818, with a p99 of 2.9 s. The command is `sim scenarios/scattered.toml --set attack.0.behave=drag --set attack.1.behave=drag --set network.unreachable=0`.

Publishes are left at 97.5%, and at 91% where the Sybils are two fifths. A publisher that sees any lateness passes over at most 11 silent members, and these Sybils are silent. I saw no way to
tell them from overloaded members that an attacker could not imitate.

## What did not work

- 10,000 forgers spread over one zone of 50,000 peers, all lying about addresses, broke no lookup in four minutes. A longer run was not made.
- A crowd that is shown only to readers (`mirage`), with decoys, did not keep the real record off the page.
- Twenty records of another key, put by hand at a key's point, did not hide it from one reader among 30 peers.
