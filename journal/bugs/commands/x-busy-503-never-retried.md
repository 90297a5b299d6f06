# A withdrawal that met a busy node was never tried again

**Found by** a tester of the clients, on real processes.

**How it showed.** Of 400 calls at once, most got 503, after which the API says that the node keeps trying. It knew nothing of them, and went on renewing a record whose DELETE was among them.

**Cause.** A call was turned away as busy before its intent was noted.

**Fix.** A withdrawal or a renewed offer that is turned away goes to the backlog, and the 503 comes once it is on disk. A list waits only for the disk, so the length of the queue no longer refuses it.

**Test.** `TestWhatABusyNodeTurnsAwayItStillSeesTo` in `internal/dht`.

**Cost.** Such a refusal waits for a write, and its work is put off and not shed. Beyond 2,048 calls in progress, a call is still refused outright.
