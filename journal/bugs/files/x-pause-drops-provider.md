# A `get` that had been paused dropped its only provider

**Found by** a model that tested `share`, `get` and the gateways, on real processes.

**How it showed.** The command was stopped for 25 s, as by Ctrl-Z. When it went on, 11 and 15 of 40 such downloads failed at once, in two runs.

**Cause.** A stall was measured by the clock. If the first look after the pause came before the first read, the provider seemed to have sent nothing for all that time.

**Fix.** A stall is counted in looks, of which a pause has none.

**Tests.** `TestOnlyTimeInWhichADownloadRunsCountsAsAStall` in `internal/fetch`, and the story `pause` of the script `files/get`.

**Cost.** On a starved machine a stalled provider is dropped later.
