# Q8: running owners were called offline, and a blocked owner hid the one who was online

**Found by** models that tested histories and calls on real processes.

**How it showed.** Nodes that joined while honest peers answered late called running owners offline. And where a blocked owner was online, first pages had only providers who had left.

**Cause.** A check went by the reader's lists and by those who answered, however few those were. The search for someone online did not know who was blocked.

**Fix.** "Offline" takes a reader whose lists are of age. If under two fifths of its polls are answered, it takes half of the witnesses and not a third (`presence/check.go`). The search is told who is blocked, and reads on past them.

**Cost.** Owners who have left are shown as unknown to a newcomer until its lists are of age. Going only by its doubt about the network's size was tried first, and did not help, since an answer from the link's maker ends that.

**What was left** is in the pages on [a third of the witnesses](q8-a-third-of-the-witnesses.md) and on [replays](q8-replay-takes-back-a-move.md).

**Tests.** `TestAReaderThatMayHearOnlyLiarsCallsNobodyOffline` in `presence`, and `TestABlockedOwnerWhoIsOnlineDoesNotEndTheSearchForOne` in `internal/dht`.
