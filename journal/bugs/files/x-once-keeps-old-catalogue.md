# `share --once` left the previous catalogue published

**Found by** a model that tested `share`, `get` and the gateways, on real processes.

**How it showed.** After a run with `--base-url` and `--catalog` that had found any change, the old catalogue's hash was renewed until the next run. Its URL had the new catalogue.

**Cause.** The catalogue is a file in the folder. With `--once` nothing watches the folder, so the scan still had the version that the command had since overwritten.

**Fix.** The top directory is read again after the catalogue has been written.

**Tests.** `TestTheCatalogueOfAnEarlierRunIsWithdrawn` in `internal/share`, and the story `catalogue` of the script `files/share`.

**Cost.** A run that changes the catalogue takes about 2 s longer.
