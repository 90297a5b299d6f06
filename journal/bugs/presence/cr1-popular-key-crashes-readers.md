# CR1: a popular key crashed the nodes that looked it up

**Found by** a model that tested pages and watches, on real processes (`keeping/hot-key-crashes-readers`, `keeping/online-lookup-crashes-node` and `keeping/online-page-replaces-ten`).

**How it showed.** At 48d5d43a, up to 131 of 200 members died within seconds, with no fault and no liar. Other first pages gave ten places to online owners, where five are promised.

**Cause.** `Search.merged` deleted from the settled page in place, to make room for owners who were found online further on. With a short page, the `append` that followed moved the slice and left a zero record behind.
The search then read that page again, and merged it a second time.

**Fix.** The move of paging into the core had already removed the second reading, so all three scripts passed at 46615e54. The edit in place was still there, and `merged` now works on a copy.
The other edits in place in `query`, `paging`, `presence`, `cache`, `watching` and the driver were read for a second owner, and none has one.

A panic on one of `net/http`'s goroutines was recovered, and the node went on with a half-changed core. The driver now keeps the lock and ends the process.

**Tests.**
- `TestMergingInTheOwnersWhoAreOnlineLeavesTheSettledPageAsItWas` in `internal/dht/presence` fails without the copy.
- `FuzzMergingPages` in `internal/dht/paging` walks a key through `paging`, `presence` and `query` beside up to seven lying holders. With the edit in place and the second reading put back, its first input gives the original panic.
- `TestReadersOfAHotKeyLearnWhoIsOnlineWhileProvidersComeAndGo` in `internal/dht` has 200 members read a cached key while its providers come and go.
- `TestAPanicUnderTheCoresLockEndsTheProcessThoughItsCallerRecovers` in `internal/driver`.

**What failed.** With the script's own timing, the test of the hot key reached the short cached page but not the panic, since that slice had room to spare. So that test was cut to a sixth of the lookups, and only the fuzz target shows the crash.

**Cost.** One copy of at most 20 records for each page that asks who is online.
