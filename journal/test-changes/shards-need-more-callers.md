# The test of shards needs more callers

`TestShardsKeepEveryPromiseAndStopForACap` has 256 callers, where it had 48. Its assertions are the same.

Shards start at 500 searches a second, and the test's sockets take 1,000 packets a second. Among its 70 members, each whole page now takes a roll call, whose 69 replies are shared by the callers who wait for it.
So 48 callers made 270 searches a second in place of about 700, and no shard started. With 256 each round serves enough of them.

That fall is a real cost for a busy node among up to 128 members, and `docs/bugs.md` has it.
