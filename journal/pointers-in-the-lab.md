# Pointers in the lab

## The problem
The guide says that a pointer has the same promises as any record, and no run had held one to them under faults. Nor had two libp2p hosts ever been in separate processes.

## Options
| Option | Verdict |
|---|---|
| Send pointers through the rules as they are | Not enough. The rules go by numbers and signed bytes, and a user sees a value. A node that showed another value than the signed one would pass, and so would an owner on an old disk that signed its old value under a new number |
| A separate checker for pointers | Not built. It would repeat the rules for staleness and loss, with all their excuses |
| **The same rules, and values beside them** | Built |

Every set has a value of its own, of up to 768 bytes. The checker reads the value from the signed bytes by its own reading of the protocol, and compares it with the one that was set and the one that was shown.
A value from before an acknowledged later version, under a higher number than that, is a `rollback`. That rule needs no clock, so it also holds in a partition.
`TestTheCheckerHoldsPointersToEachPromise` has really signed cases of each of the six violations.

## Figures
`scenarios/pointers-100.toml` has 100 nodes, 20 of them Sybils, with kills, a pause, a partition, old and empty disks, and lifetimes of 4 minutes. The nodes were of d3b75a83. **No run had a violation.**

| Run | Lookups of live pointers | Succeeded | When calm, and their p99 | Sets and withdrawals | Changes that watchers showed | Their p50 and p99 |
|---|---|---|---|---|---|---|
| Simulated, with the watches' lookups | 27,697 | | 100%, 0.78 s | | 950 of 954 | 0.6 and 1.0 s |
| Real | 13,821 | 99.54% | 99.79%, 3.3 s | 3,725 | 954 of 954 | 1.3 and **7.1 s** |
| Real, with `watched_keys = 60` | 13,836 | 99.29% | 100%, 1.0 s | 3,726 | 242 of 242 | 0.7 and 1.5 s |

The two real runs each needed about a core, and shared two for nine minutes, on a machine that was 93% busy. The waits are probably from that, but no run was made alone to show it.
Most of their failures were errors, and all of those that were logged said "too busy". All 14 not-founds were in the partition. The four changes that simulated watchers did not show in two minutes were not traced.

In the simulator, a node with watches that resumes from a pause refuses lookups as "too busy" for a moment. The simulated watch then retries 20 times at once, so the report overstates that.
A light client's lookup took 80 to 99 kB here, among forgers and with long values, where it takes 49 kB in `light`.

## What went wrong
- My first reader of values took a piece's bytes before its second length, and called every record forged.
- I guessed that 300 watches would give 500 judged changes, and they gave 235. Tripling them gave 242: with 80 peers and 60 keys there are only 240 pairs. With 61 keys there are 900.

## Hosts in separate processes
`TestHostsInSeparateProcessesFindEachOtherAndConnect` runs ten nodes and two hosts as twelve processes, on loopback. In one run a host found, dialled and pinged the other in 10 ms by CID, and in 259 ms by peer ID.

## Blocking
A blocked owner was tried by hand in lookups, lists, early answers, pointers, scrapes and the IPFS router, after a restart. It was gone from all. A watch kept showing it until the key next changed, and now looks again at once.
