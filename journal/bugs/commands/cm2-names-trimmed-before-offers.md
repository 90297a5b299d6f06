# CM2: `provide --once` succeeded, and some files had no name

**Found by** a model that tested the operator's tools, with `tending/provide-once-drops-names`.

**How it showed.** Half of a folder's ten files were listed as bare hashes.

**Cause.** A name is sent before its offer, and an offer for once has no row until it is signed. A trim of the names file in between took the lack of a row for a name that is not needed.

**Fix.** A trim keeps the last 1,000 names or more that were given in this run. Putting that into the file's own `Trim` was tried first, and broke its contract with its tests, which is to keep exactly what the caller needs.

**What is left.** A name can still go if another command gives over 1,000 names, and causes a trim, between that name and its offer for once.

**Tests.** `TestANameOutlastsATrimThatComesBeforeItsOffer`.
