# A row that was marked private was published if it had a cell too many or too few

**Found by** a model that tested the later fixes to watches and disks.

**How it showed.** Under the headings `hash,name,private`, the row `B,ours,yes,` was published with exit code 0.

**Cause.** Every extra cell was taken for a part of the name, so the wrong cell was read.

**Fix.** Empty cells after the last heading are dropped. A row that still does not fit is private if any of its cells says yes or true.

**Cost.** Such a row of a public torrent with a "yes" in another column is refused too.

**Tests.** Four more lists in `internal/keylist/keylist_test.go`.
