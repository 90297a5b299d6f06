# Tests changed for the busy node

| Test | What it demanded | What replaces it |
|---|---|---|
| The comparison of `sharedWith` with X25519 in `internal/identity` | That both give the same key | The same. The key is now returned as a value, so the test no longer dereferences it |
| The helper `shard` in `internal/dht` | Nothing | It also passes on the parent's experience, as the driver does |
