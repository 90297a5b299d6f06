# A start, a stop and a start that had waited together could end the lease

**Found by** a tester of the fixes to the gateways, with plain sockets.

**How it showed.** The node was held up for a second. 14 of 40 torrents were not found afterwards.

**Cause.** The first start was handled after the second, and gave the lease its own earlier [place](x-stop-overtakes-start.md).

**Fix.** A lease keeps the latest place.

**Test.** `TestAStopBetweenTwoAnnouncesEndsNothingWhicheverIsHandledFirst` in `tracker` failed before.

**Cost.** None.
