# Tests that changed with recounts and packed stubs

| Test | Change | Reason |
|---|---|---|
| `TestInOtherZonesUpdatesAreOfferedAgainBeforeNewKeys` | The holders lose both records first. It now demands that all 24 have each record again, and not only that one request was sent | An owner no longer offers what its holders still have. `TestNothingIsOfferedAgainWhilePlentyOfHoldersHaveIt` has the earlier set-up. The commit is "publish: spread a new key whose few holders may all be Sybils" |
| `make full-store` | It has a fourth shape, `scattered`, with the same bound | Stubs now take less memory the more they have in common, and those of the other shapes have much. The commit is "files: keep no names in memory once most are read from the file" |
