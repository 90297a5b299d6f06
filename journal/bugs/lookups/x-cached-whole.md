# A hot key's page can lack a new owner, and have no cursor

This is the open bug `cached-whole`.

**Found by** a model that went through the checker's excuses.

**How it shows.** For up to 30 s after an owner's first record under a hot key is saved, readers of caches can get a page without it and without a cursor, or "not found". It takes no fault and no liar.
The checker counts that apart as `denied_cached`, for a record's first minute.

**Cause.** A cache serves what the holders said up to 30 s ago. The roll call rules out another side, and says nothing of a page's age.

**Not tried.** A cached page could always have a cursor. Every program that follows cursors would then go to the holders, and so would every reader of a hot key without records. That is the load which caches are there to take, so the key's saved records would time out too.
Whether that breaks the promise of 99% was not measured, so this is not proved to be a limit.

**Test.** `TestACachedPageThatLacksANewOwnerIsNotWhole` in `internal/dht/cache` is expected to fail.
