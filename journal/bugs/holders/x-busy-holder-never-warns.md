# A holder whose cap was full warned nobody, or handed over too slowly to be waited for (partly fixed)

**Found by** a tester of [the fix for small networks](x-small-network-no-doubt.md), on real processes.

**How it showed.** Among 26 members, one at the least cap was the only holder of about 3,000 records when a partition ended.

- With 80 lookups a second already running, 1,572 of 3,600 lookups for its keys gave 404 or an old version, from a minute after the healing. Nothing was handed over in 7 minutes.
- With 20 a second and long records it did warn. But the members' doubt ended after 7 minutes, while 900 records were still with it alone.

**Cause.** All of it rested on pulls.

- The holder learned that its home lacked much only from what was pulled. Readers filled its cap, and it turned the pulls away unopened.
- Pulls that did get through brought one or two records a second, since comparisons took most of their share. Members wait beyond 10 minutes only for five a second. In a simulation their doubt ended after 12 minutes, with three quarters still to come.
- A session with a busy holder can show nothing, and so end its debt. After 5 minutes a new sample no longer opened that again, although the holder had been given 10.

**Fix.** In `replication/herald.go` and `creditor.go`.

- A holder that turns requests away finds out by itself. (At first it did so only [after it had been apart](x-bridged-holder-never-warns.md).) Every 10 s it lists 48 such copies for one neighbour. If one is wanted, it surveys that copy's home as before, and begins to open the requests that it has no room for.
- If the home lacks the copy, such a holder hands over all that it has, as it does with strays. That has a share of the cap to itself, and brings over six records a second. Updates go first, since only those can mislead a reader who is turned away. It ends two minutes after the last survey that found a lack.
- A debt that is opened again has what was left of its time. A liar gets no more by that than by never letting it end.

Paying more doubt for each record lost on paper. A liar would get the same price.

**Tests.** `TestAHolderWhoseCapIsFullWhenAPartitionEndsIsWaitedFor` and `TestAHolderWhoseCapIsFullHandsOverFastEnoughToBeWaitedFor` in `internal/dht`, and `TestAHolderWhoseDebtHasEndedEarlyGetsTheRestOfItsTime` in `replication`, failed before.
The tester's first script now has no wrong answer in 7,200. In the second the hand-over was through in about 5 minutes, with none from a minute after the healing. One run each.

**Cost.** No format changes. One datagram every 10 s from a member that is crowded. While it hands over, that takes a quarter of its cap or more from readers.
Lookups that were wrong now time out: at 80 a second, 35% of those for the holder's new keys in the second and third minutes, and all for keys without records until the hand-over ends.

**What is left.** Until its updates are handed over, [a reader that it turns away](x-full-holder-lets-old-versions-stand.md) for 3 seconds returns the version before. At the least cap that takes a minute for every 400 updates.
With 543 long updates and 60 lookups a second, 3 of 10,800 lookups ended so, all in the first 90 s after the healing. Two thirds of those for its new keys timed out in the second and third minutes.
A library that is under a hundredth of the holder's store may take it a minute or more to come upon.
