# Failure at peak: tests changed since 48d5d43a

| Test | What it demanded | What replaces it | Why that is as strict |
|---|---|---|---|
| `TestOneNeighbourWithEndlessNewsCannotDrawOutARestart` | A restart beside the liar takes at most 4 times as long as one without it. That was 760 ms, so the limit was 3.04 s, and the liar made it 1.64 s | At most 2 s, and at most 1.5 s more than without the liar | The restart without the liar now takes 160 ms, and the one beside it 1.36 s. Both are quicker, and the ratio is worse only because a slow neighbour still gets its fixed 1.2 s. Both new limits are below the old one |
| `TestSeedsThatCanStillFail`, seeds 1080046, 1080098, 1090029, 1090057, 1090130, 1090201 and 1100046 | A pass, but for `lost` records or a storm | The same files in `TestSeedsThatOnceFailed` | Nothing is excused any more |

`soak-11523` had an expected failure at 676ef0fa, and was then made an ordinary test. It stormed again at a7dcc188, at 3.0 times the calm traffic, so its bug was not mended. It is among the open seeds, where only its storm is excused.

## The audit's `forged`

| Test | What it demanded | What replaces it | Why that is as strict |
|---|---|---|---|
| The audit's reading of a record's own addresses, in `lab/audit/proof` | An owner's UDP port of 0 is shown as `/udp/0` | It is shown as the IP address alone, as the node has done on purpose and the protocol now says | The shown addresses must still equal the signed ones. With the old reading, `storms` on seed 61027 called 29 genuine address records forged, and the same history now has none |
