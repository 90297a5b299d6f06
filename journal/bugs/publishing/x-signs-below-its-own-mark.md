# An owner on an empty disk signed a lower number than it had returned

**Found by** following a lead from reading the code.

**How it showed.** A node lost its disk, and came back 5 minutes slow. It looked up its own record, whose holders then lost it. Its next version had a lower number, and its own mark hid that from it.

**Cause.** The next number followed from the clock and from what the publisher knew, and not from what the node's lookups had seen.

**Fix.** It is also above the node's own mark.

**Test.** `TestAnOwnerOnAnEmptyDiskSignsAboveWhatItHasLookedUp` in `internal/dht`.

**Cost.** None.
