# R14: the mix of attacks, `decoy`, `freeze` and `eclipse-region` had never run to their end

This is **partly open**. The mix has since [run at the full 50,000 peers](../../../journal/results-protocol-2.md#what-the-third-pass-has-shown), in 1.3 core-hours and 14 GiB, with no violation and 99.96% success. **`decoy` and `freeze` have ended with at most 16,000, and `eclipse-region` with 4,000.** The rest of this page is of earlier runs.

**Found by** the lab's own runs, which were broken off after two core-hours each. So the promise of 99% within 5 s was not shown against these attacks.

## The runs

All are simulated, at 24716e5, on the scenario's own seed and one core of a busy machine. Each was made once. The core has changed since, and they were not repeated.

| Attack | Peers | Lookups | Success, % | p99, ms | p99.9, ms | Publishes saved, % | Their p99, ms | Violations | CPU s | Peak GiB |
|---|---|---|---|---|---|---|---|---|---|---|
| mixed | 1,000 | 3,386 | 100 | 1,122 | 1,497 | 100 | 1,855 | none | 47 | 0.5 |
| | 4,000 | 13,727 | 100 | 1,123 | 1,468 | 99.84 | 1,976 | none | 237 | 1.4 |
| | 10,000 | 34,142 | 100 | 1,171 | 1,596 | 100 | 1,843 | none | 877 | 3.6 |
| for 100 s, and not 8 minutes | 16,000 | 12,201 | 100 | 1,250 | 1,820 | 100 | 1,522 | none | 436 | 3.5 |
| `decoy` | 1,000 | 3,386 | 100 | 1,321 | 1,754 | 100 | 1,051 | none | 52 | 0.5 |
| | 4,000 | 13,727 | 100 | 1,269 | 1,825 | 100 | 926 | none | 250 | 1.8 |
| `freeze` | 1,000 | 3,386 | 100 | 1,388 | 2,000 | 100 | **6,043** | none | 56 | 0.4 |
| | 4,000 | 13,727 | 100 | 1,231 | 1,875 | 100 | **5,076** | none | 295 | 1.2 |
| `eclipse-region`, its target | 1,000 | 5,941 | 100 | 844 | 1,027 | 5 of 5 | 1,209 | none | 143 | 0.5 |
| | 4,000 | 5,952 | 100 | 945 | 1,094 | 5 of 5 | 1,155 | none | 532 | 2.3 |

- Under `freeze`, publishes missed the scenario's p99 of 3 s. That is [fixed](../membership/x-saved-up-votes.md).
- Every run of `worst-sybils` also misses `lookups.count`, which was not scaled, and so is reported as failed. No other bound was missed.
- Under `decoy`, 0.5 and 0.8% of lookups were [padded beyond the liars' allowance](../pages/n9-padded-pages.md), which success does not count.
- The other keys of `eclipse-region` had 100% too, with a p99 of 640 and 685 ms. Of their publishes, 99.28 and 99.92% were saved.

The 99% within 5 s held in every run, so there is no expected failure.

## The commands

Rates of `worst-sybils` shrink with the network. For N of 1000, 4000, 10000 and 16000, L is 20, 80, 200 and 320, P is 0.4, 1.6, 4 and 6.4, and W is 0.1, 0.4, 1 and 1.6.

    lanternway-lab sim scenarios/worst-sybils.toml --cores 1 --profile --out OUT --set network.nodes=N \
        --set load.lookups_per_second=L --set load.publishes_per_second=P --set load.updates_per_second=P \
        --set load.withdrawals_per_second=W

For one behaviour, add `--set 'attack.0.behave=["decoy"]'` or `--set 'attack.0.behave=["freeze"]'`. The run of 16,000 also had `--set warmup=1m --set duration=40s`.

    lanternway-lab sim scenarios/eclipse-region.toml --cores 1 --profile --out OUT \
        --set network.nodes=1000 --set attack.1.ids=200 --set load.lookups_per_second=4
    lanternway-lab sim scenarios/eclipse-region.toml --cores 1 --profile --out OUT \
        --set network.nodes=4000 --set attack.1.ids=800 --set load.lookups_per_second=16

`GOMAXPROCS` was 1. `GOMEMLIMIT` was 2500MiB, but 5000MiB for 10,000 peers and 4000MiB for 16,000.

## Why the full runs were slow

Probably they were only large. A second of one peer cost 0.10 ms of processor time among 1,000, 0.12 among 4,000, 0.18 among 10,000 and 0.27 among 16,000, where the start weighs more.
At the last two rates the full mix needs 1.2 to 1.8 core-hours. `decoy` cost up to a tenth more, and `freeze` a quarter. `eclipse-region` is 20 minutes long, and needs about 2 core-hours even at its rate among 4,000.
So two core-hours left little or no room, and a tight limit on memory would have added the collector's time. That is an estimate: the old runs were not repeated.

Nothing suggests a storm. In no run did the average peer send over 3.7 kB/s, and the busiest handled under 500 packets a second. In the profiles of the two largest runs no function has 5% to itself, and the attackers' handling of packets has about 2%.

## What they do not show

Up to 10,000 members, every peer lists all the others. Only the short run of 16,000 had more than one zone, so `decoy`, `freeze` and the eclipse were not tried alone against lookups that need listers.
The eclipse had 200 and 800 IDs, and not 10,000.
