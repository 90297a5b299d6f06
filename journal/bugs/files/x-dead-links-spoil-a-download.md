# A dead link erased a partial download, and a dozen kept a good provider from delivering

**Found by** a model that tested `share`, `get` and the gateways, on real processes.

**How it showed.** A provider's URL answered with a small web page and the status 200, as a parked domain does. `get` truncated the 5 MB that an earlier run had fetched. Beside twelve such URLs and one good but slow provider, it exited with 3.

**Cause.** Any answer from the start of the file cleared the part before its first byte was read. And a tiny file always looks quicker, so each took over from the good provider, which was dropped after its eighth turn.

**Fix.** A provider that would erase the part is sampled first. If all of its file comes within the sample and has the wrong hash, it is dropped. Only a provider's own breaks count against it now.
Hand-overs still end, since each needs the writer to be twice as slow as a rate that was measured before, and a writer that stalls is dropped.

**Tests.** `TestAPageAboutADeadLinkDoesNotEraseThePart` and `TestAProviderIsNotDroppedHoweverOftenItIsOutpaced` in `internal/fetch`, and the script `files/get`.

**Cost.** To resume from a server without ranges takes one more request and up to 1.5 s. A liar whose file outlasts the sample can still make a download start afresh.
