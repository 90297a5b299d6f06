# In a partition, running owners are called offline (open)

**Found by** a tester of the core, on real processes.

**How it showed.** From 50 s into a partition, each side called nearly all owners on the other `offline`.

**Cause.** Each side sees exactly what it would if the other's nodes had stopped, and must then say so within 65 s. So no fix is possible.

**What was tried.** A witness denied nobody while its polls showed under five eighths of the members. That mended even partitions. But when so many members really stop, as in a small community
each night, stopped owners were then `unknown` for half an hour, and lookups that asked about them took 2 s. That breaks a promise in plain use, to spare owners whom the reader most likely cannot reach, so it was taken back.

**Tests.** `TestAFewWhoStopTogetherAreOffline` and `TestAFewWhoAreCutOffFromTheRestAreNotCalledOffline` in `internal/dht` are one history to those who are left. So are `TestHalfOfANetworkThatStopsIsOffline` and
`TestHalfOfANetworkDoesNotCallTheOtherHalfOffline`. The second of each pair is expected to fail.
