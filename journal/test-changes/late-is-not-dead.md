# Tests changed with the rules for overload and for cold groups

| Test | Change | Why | On main since |
|---|---|---|---|
| `TestTheLiarsOfOneThinGroupCannotCallAHotKeyEmpty` | Replaced by `TestTheLiarsOfOneThinGroupCannotHideAHotKeysNewestVersion` in `cache/cold_test.go` | It has the old case, and adds two shapes of group, an old version and a decoy. It asks for the newest version and no older one, where the old test asked for exactly that record, since a decoy may rightly be returned beside it | 81b0e1dc |
| `TestCachesThatNeverFillDoNotKeepAnAbsentHotKeyFromBeingAnswered` | Moved to that file, unchanged | | 81b0e1dc |
| The mutant `third-of-the-paths` | Its quorum is 5, where it was 4 | With 4, `query/elders.go` divides by zero and does not compile. The weakening is milder now, and is still caught | 60b5b852 |
