# A running owner was called offline by a reader who had only the other IP version

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Among members of whom some have only IPv4 and some only IPv6, half of the running clients were `offline` to readers who lacked their version. A client with both was so for a while when its IPv4 failed.

**Cause.** [A peer sent heartbeats to its bridges](n1-running-peer-offline.md) only if it could reach fewer than four witnesses. But a reader may be able to ask none of those whom it reaches, and the others deny it.
And a peer with both versions used only IPv4 until eight polls had failed there, which takes longer than a heartbeat counts.

**Fix.** A peer sends to its bridges in each of its versions in which it does not send to all of its witnesses.

**Tests.** `TestAClientIsOnlineToAReaderWhoHasOnlyTheOtherIPVersion` and `TestAClientStaysOnlineWhenItsIPv4StopsWorking` in `internal/dht` failed before.

**Cost.** Up to four more datagrams in 25 s for each version, and none for a peer with only IPv4 whose witnesses all have that. Where very few members have both versions, each is a bridge for up to 256 members and as many clients, which is about 4 kB/s by arithmetic.
