# Tests that changed with pointers in the lab and with large libraries

| Test | Change | Why | Commit |
|---|---|---|---|
| In `store_test.go`, the one that expects a log to shrink to what is live | It writes its entries three times, and not twice. Its assertion is the same | A log is now copied only if three fifths are dead | c3eba37d |
| `largeStore`, for `TestALargeLogTakesWritesWhileItIsCompactedAndAKillLosesNone` | The same: three times, and not once | A log with nothing dead is no longer copied. `TestALogIsCopiedOnlyOnceMostOfItIsDead` has the new bound | c3eba37d |
| The checker | It also judges a pointer's value, and who may own one. No rule was loosened | [pointers-in-the-lab.md](../pointers-in-the-lab.md) | 832cd195 |
| `scenarios/pointers-100.toml`, which is new | **Its workload was changed twice after it had missed a bound:** 900 watches for 300, and 61 watched keys for 60. The bounds and the seed stayed | The bound was on how many changes are judged, at least 500, and the scenario made 235 and then 242. It now makes 954 | 832cd195, 81d1918c |
| `TestAWatchYieldsEachChangeAndEndsWithItsNode`, `invite.txtar`, the lists of `keylist`, `packaging/test` | Cases were added | | e2beae4d, d1e69e39, d3b75a83 |
| All of `audit/` and `bench/` | They moved to `lab/audit` and `lab/peers`. Only paths changed | One home for measuring | "lab: take in the audit and the comparison with other DHTs" |
