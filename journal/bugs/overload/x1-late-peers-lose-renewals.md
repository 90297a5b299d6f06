# X1: while peers answered late, records expired although their owners were renewing them

**Found by** a model that checked clients' histories, on real processes. A model that reviewed the core found the cause.

**How it showed.** With honest packets 3 s late, records with a lifetime of 30 s were "not found".

**Cause.** Late echoes shrank the window to its least, and under strain each request then kept its room for up to 3.3 s. In simulation an owner used 9 kB/s of its 100.

**Fix.** The window's two exceptions for strain are deleted. Any prompt reply shows that the queue is not ours, and a request then keeps its room for 300 ms.

Where nobody is prompt, the window still carries only two requests a second, and lookups took those. So under strain a renewal that is about to lapse sends its record first. In simulation that took the not-founds from 37 of 1,200 lookups to 13.
So a record of 30 s can still lapse for a moment at such a time. A reader whose home answers late therefore times out on a version that has just run out, which leaves no not-found.

**Cost.** A strained peer sends more while anyone answers it promptly, which a liar can do. The window's limit and the upload cap still hold.

**Test.** `TestBriefRecordsAreRenewedThoughHonestPeersAnswerLate` in `internal/dht`. Without the fix, no holder had a live version in 1,073 of 3,600 looks. `TestRecordsThatAreBeingRenewedAreNotDeniedWhileHonestPeersAnswerLate` has the case in which nobody is prompt.

**Since then.** What this page leaves open has been [fixed](../../late-renewals.md).
