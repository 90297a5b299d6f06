# A link from a community's early days kept newcomers from saving

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A link was made among 10 members. The community grew to 34, and 4 of the link's 7 peers left. A newcomer listed all 30 members, and called nothing saved for 150 minutes.

**Cause.** A count under 16 is too small to tell Sybils by, and [the first fix of R7](r7-newcomer-among-sybils.md) dropped it altogether. So the newcomer could never list as many as it was told of.

**Fix.** Such a count stops no lookup, but listing three quarters of it is enough to save.

**Test.** `TestALinkFromTheEarlyDaysOfANetworkLetsANewcomerSave` in `internal/dht`.

**Cost.** If the network has grown much, its Sybils alone can meet so small a count. A link without any count still waits.
