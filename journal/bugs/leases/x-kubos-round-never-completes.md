# With no fault, 40% of a Kubo's 900 pins were never published

**Found by** a tester of the gateways, with a real Kubo.

**How it showed.** At the default upload cap the node saves about 6 records a second. Kubo sends 400 at once, got 503 after a minute, and sent no more until its next round, 22 hours later.

**Cause.** The router took slowness for failure, and Kubo takes one failure for the end of its round.

**Fix.** While publishes succeed, the router answers a call that is not done after a minute with a 307 to the same URL, up to 8 times. So each call still ends in a minute, 200 still means saved, and Kubo waits. What is saved already is not published again. Other programs, which may not follow that, get 503 as before.

**Test.** `TestKuboIsSentBackToWaitWhileItsRoundMakesProgress` in `ipfs` failed before.

**Cost.** A new status in the router's protocol. A call that needs over nine minutes still fails.
