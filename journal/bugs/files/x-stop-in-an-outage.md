# A share with a catalogue withdrew no file when it was stopped during an outage

**Found by** a model that tested `share`, `get` and the gateways, on real processes.

**How it showed.** `share --listen --catalog` was stopped while its node was cut off. It exited with 0 and no warning. Its dead URLs were still found 90 s after the outage, and would have been for a day.

**Cause.** It withdrew the catalogue's pointer first, and that call waits for the network. It used up the 10 s of the stop, and a time-out was not reported.

**Fix.** The files come first, which takes only the node's disk, and a failure there is reported. The command also asks the node what it has, since the signal may have interrupted a call that added files.

**Tests.** `TestAStopWithdrawsAllFilesThoughThePointerTakesAllTheTime` and `TestAStopBeforeTheFirstListingLeavesALibrary` in `internal/share`, and the story `stop` of the script `files/share`.

**Cost.** A stop takes one listing more.
