# R13: real nodes under overload lose records for a minute, miss deadlines and can collapse

This is **open. It has had no fix of its own.**

**Found by** `make audit`, and by runs of the scenarios on machines that were too small for them.

**How it showed.** The audit's plays `rush` and `caches` had records that went unfound for a minute, overdue calls and missed rates. Lookups timed out for 40 s after most members had left, and a node that had just started
refused 11 of 187 as busy. [`promise-1k` on ten cores](overload.md#real-processes) was stopped as a storm, and `make surge` kept 39 to 79% of its peak where the aim is 70.

**Cause.** Not traced as a whole. The audit's machine was itself overloaded, and its share was never told apart from the nodes'. One cause is known: silence counts as death only after 25 s,
since until then the silent may be slow and those who answer may all be Sybils. So lookups time out after an exodus, although holders answer.

**Fixes of other bugs that bear on it.** None was measured against R13.

| Fix | How it bears |
|---|---|
| [R2](r2-holders-put-out.md) | A thin or starved reader goes on asking where it gave old versions and short pages. That can make more time-outs |
| [K4](k4-serving-before-catching-up.md) | A member whose comparisons were refused or cut short no longer serves as caught up, which is the audit's `behind` |
| [K2](k2-shrunk-network.md) | A shrunken network no longer takes every key for attacked, and copies each record 340 times |
| [K9](k9-last-survivor.md), and [its polls](k9-polls-after-a-collapse.md) | The last holders are found sooner after a collapse |
| [A second collapse](r12-second-collapse.md) | A peer notices it when the network was thin already |
| [P13](p13-acknowledged-before-on-disk.md) | The audit's `revived` |
| [R15](r15-expired-under-starvation.md) | The audit's `expired`, in part |
| [Busy calls](x-busy-503-never-retried.md) and [downloads](x-busy-node-starves-download.md) | What a busy node turns away is tried again |
| [N2](n2-stalled-disk.md) and [a blocked log](x-blocked-log.md) | Neither holds calls past their deadlines |
| [N7](n7-floods-and-victims.md) | Strangers get half a core in all |

Others add load, and may make it worse: [hand-overs](k1-stranded-copies.md), [members' heartbeats](n1-running-peer-offline.md) and [more careful renewals](p3-saved-without-the-closest.md).

**Test.** `TestLookupsDoNotTimeOutAfterAnExodusThatLeavesHolders` in `internal/dht` is expected to fail. When 20 of 24 members leave, three lookups in a row time out over 30 s, although the other four have the record.
It shows that one cause only. Virtual time has no processor to run out of, so the collapse, the overdue calls and the refusals after a start have no such test.

## The audit after the fixes

`make audit SEED=61` at dc07ef9, all four plays at once on 32 cores. Other tests ran beside it at first, and the machine had more to run than cores for a third to a half of the time.
Nothing was forged, expired, rolled back, revived or falsely saved. None of what follows has been traced.

| Play | At 3bba735 | Now |
|---|---|---|
| `storms` | nothing broken | No rule is broken. But outside outages only **52% of lookups of absent keys** and **61% of walks through pages** succeed, and 98% of publishes |
| `founding` | nothing broken | **`behind` 1** |
| `caches` | `revived` 3,398, `hasty` 87, one rate | `hasty` 106. Outside outages 73% of absent keys and 88% of walks succeed. 876 settled answers lacked a live record after a calm minute, where 3,202 did |
| `rush` | `expired` 1, `stale` 4, `lost` 1, `behind` 104, `hasty` 278, `overdue` 1, and more | `stale` 5, `lost` 1, `behind` 117, `overdue` 4, and more |

The time-outs are new. They are probably those of members who stay [unsure](k1-stranded-copies.md) for too long and of too many keys, which
`TestAKeyWithoutRecordsIsNotFoundSoonAfterAllMembersHaveRestarted` shows. That should be mended first.
