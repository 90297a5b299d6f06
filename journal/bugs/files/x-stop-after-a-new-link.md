# A share that was stopped after its link had changed left the former folder published

**Found by** a model that tested the fixes since protocol 4, on real processes. [Following the link](x-link-leads-elsewhere.md) had caused it.

**How it showed.** `share current --listen` was running when `current` came to lead to a new release. It was stopped while it hashed that. A minute later the former release's files were still found, at a port that was closed. By the code they would have been for a day.

**Cause.** The former folder was withdrawn only once the new one was in step, and a stop withdrew only the new one.

**Fix.** A stop withdraws the former folder too.

**Cost.** None is known. If the new folder already has over 1,000 files published, both are left to run out, as any library is.

**Tests.** `TestAStopWithdrawsTheFolderThatTheLinkHadLedTo` in `internal/share`, and the story `farewell` of the script `files/share`.
