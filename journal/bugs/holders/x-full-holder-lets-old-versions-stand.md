# A holder whose cap was full let readers go with old versions (partly fixed)

**Found by** the author of [the fix for small networks](x-small-network-no-doubt.md), on real processes, with the tester's script under more load.

**How it showed.** Among 24 members, one at the default cap was the only holder of 4,400 records, 400 of them updates. All others waited for it. At 65 lookups a second, one in seven of those for an updated key gave the old version, for minutes.

**Cause.** This is [the holder that is too busy to answer](x-returners-give-old-versions.md), in plain use. All readers ask it, and it turned them away at random. A reader whose home has nothing then times out.
One whose home has an old version must return that, since a liar could otherwise hide any key by saying "busy". It did so after about a second.

**Fix.** Both sides favour the one answer whose loss misleads.

- For 10 minutes after copies have left it in numbers, a holder opens the requests that it has no room for. It serves first a `Get` that names a version which it can correct, and still gives background work its share.
- A reader whose home lags and has shown a version goes on asking the busy until the lookup is 3 s old.

| Real, one run each, from a minute after the healing. Old versions in 320 lookups of updated keys, 64 at once | Before | The first change | Both |
|---|---|---|---|
| Mixed with twice as many of new keys | 32 to 58 | 0 | not run |
| All in a row | 21 to 80 | 53 to 64 | 0 or 1 |

**Tests.** `TestAHolderWhoseCapIsFullStillCorrectsOldVersions` and `TestAReaderGoesOnAskingAHolderThatIsBusyForTwoSeconds` in `internal/dht` failed before.

**Cost.** No format changes. Such a holder spends processor time on requests that it then turns away, within the usual limits for each source. Any neighbour can cause that by pulling.
Anyone who names an old version ranks a little higher there, but a heavy asker still below a light one. A liar who keeps a home unsure and says "busy" can make its lookups take 3 s and one more round.

**What is left.** A holder that is asked for more corrections than its cap carries, about 100 long records a second by default, still turns some readers away for good. The expected failure in the page above shows that, and why no fix is possible.
