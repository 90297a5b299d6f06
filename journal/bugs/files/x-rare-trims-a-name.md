# `rare` lost the space at the end of a name

**Found by** a model that tested `share`, `get` and the gateways, on real processes.

**How it showed.** `rare PEERKEY/LABEL | get - -o mirror/` fetched `tr ` as `tr`. The other 39 odd names came through whole.

**Cause.** The line was trimmed, as a reader of lists would also have done.

**Fix.** A space at either end of a name is printed as `\x20`, which that reader undoes.

**Tests.** `testdata/share.txtar` in `cmd/lanternway`.

**Cost.** None.
