# W2: a watch did not mend its page

**Found by** a model that tested the commands and the API, and one that checked histories against the promises.

**How it showed.** A watch kept an owner who had withdrawn while the notices were lost, or whose record had expired after taking a blocked owner's place. It never showed again an owner whom it had missed in a partition, or under one hash of a hybrid.

**Cause.** Hints were judged by all that the watch had ever seen, and only by the first page. A probe looked only at what a holder listed, so an owner's absence said nothing. A lookup that failed started no probes.

**Fix.** The watch keeps each page that its callers were given, and judges by those alone. A holder who does not list an owner is asked about it by name. A failed or refused lookup is a page that nothing confirms.

The four changes that simulated watchers missed in `pointers-100` were one watch's. Its node woke from a pause and refused 20 lookups at once as busy, the simulator's caller gave up, and the core did not know that any had failed.

**Test.** `TestWatchesAgreeWithLookups`.

**Cost.** A question by name pays for a whole datagram. It is needed only if a holder's page differs from the watcher's. Pages that cannot be confirmed are [polled within the budget](x-first-fix-of-watches.md).
