# Tests changed with the puzzle check and with shared datagrams

| Test | Change | Reason | Commit |
|---|---|---|---|
| `FuzzTheHasherAgreesWithTheLibrary` | It calls `argon2.IDKey` itself | It compared the minter's hash with the check's, which was the library's. Both are ours now. | 66bfa88a |
| `TestAStampCountsForOneKey`, `BenchmarkWork`, and a helper in `change_test.go` | `Puzzle.Work` for `Puzzle.Miner` | `Miner` is gone, since `Work` keeps its memory | The same |
| The helper `congested` in `internal/dht/rpc`, and `TestARequestThatOurOwnCapHoldsBackIsNeitherAnsweredNorMissed` | Their backlog is as many Syncs, not Finds | The tests need a cap that stays full for a minute. Finds for one peer now share datagrams, and the backlog was gone in seconds. A Sync is as long as a Find was. No bound has changed. | 9e73f2a1, and 19b01d5b for the second |
| `TestAPeerThatIsFarBehindShedsLoadUntilItHasCaughtUp` | The 100 jobs that pay for retries are publishes, not lookups | It needs each job to begin within a millisecond, and lookups that never end are now paced. The bounds are the same. | 9e73f2a1 |
| The lab's attackers, the Sybils of `bench/` and the stand-ins of `lab/benchmark` | They answer each request of a Bundle as they would alone | They would otherwise fall silent for a busy reader, and lie less | The same |
| `TestBothKindsOfReadAgree` and the two tests of thinning in `internal/host/udp` | They close the socket on another goroutine | `Close` now waits for a `receive` that is under way, and they called it from there | e2229bb8 |

## With `Node.Summary`

| Test | Change | Reason | Commit |
|---|---|---|---|
| The fake nodes in `gateway/tracker` and `gateway/ipfs` | They have `Summary` in place of `Status`, with the same values | The gateways call that now | b022bbea |
| `gateway/api/pace_test.go`, and the test of `wayIn` in `node_test.go` | Their inputs are of type `Summary` | Those functions take one. No value or assertion has changed | e765e631 |
