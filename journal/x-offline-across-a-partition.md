# In a partition, running owners were called offline (partly fixed)

**Found by** a tester of the core, on real processes.

**How it showed.** From 50 s into a partition, each side called nearly all owners on the other `offline`.

**Cause.** A witness denies a peer only if a heartbeat would have reached it. It asked whether it had been away itself, and not whether it could hear the rest of the network.

**Fix.** A witness denies nobody while its polls show under five eighths of the members, itself included, nor for 38 s after. Half would be the natural share, but 32 polls on one side of an even partition show more than that half of the time.

**Tests.** `TestHalfOfANetworkDoesNotCallTheOtherHalfOffline` in `internal/dht` failed before.

**Cost.** When so many members really stop together, stopped owners are `unknown` until those members have lapsed, and a lookup that asks about them takes its 2 s. That includes one member of two.
On virtual time, with 30% of 10 to 60 members killed, 88 to 100% of checks still said `offline`. Liars who are three eighths of the members can cause the same by ignoring polls.

**What is left.** The larger side of an uneven partition calls the smaller one offline, and so does either side once the other has lapsed. No fix is possible: it sees exactly what it would if those nodes had stopped, and must then say so within 65 s.
`TestAFewWhoStopTogetherAreOffline` and `TestAFewWhoAreCutOffFromTheRestAreNotCalledOffline` are that pair, and the second is expected to fail.
