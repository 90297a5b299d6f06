# After a pause, a call that had been given up undid the one that followed it

**Found by** a tester of the clients, with the command and with qBittorrent.

**How it showed.** The node was paused for 2 s. A `withdraw` hung and was ended, and a `provide` of the same key said "saved". The key was then withdrawn. So it went the other way round, and with a torrent that was paused and resumed.

**Cause.** Both requests waited to be accepted, and were then handled in any order.

**Fix.** A call whose caller has hung up before the node takes it up is not made. A client's stop still is, since clients do not wait for that, unless the client's lease came by a later request.

**Test.** `TestACallThatWasGivenUpWhileItWaitedIsNotMade` in `api` and `TestAStopThatWasGivenUpEndsOnlyWhatCameBeforeIt` in `tracker` failed before.

**Cost.** A program that closes its end as soon as it has sent a call, without waiting for the answer, may not have it made. Only Linux says at once that a caller has hung up, so on other systems the calls can still race.
