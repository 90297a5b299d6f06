# A disk that came back was never written to again

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** After the data folder's mount was made again, every write failed until a restart.

**Cause.** The store retried on the dead descriptor.

**Fix.** After any failure but a full disk, the store takes the lock again and opens the log anew. It writes nothing where the lock's file is missing, since that may be a bare mount point.

**Test.** `TestADiskThatHasBeenAwayIsWrittenToAgainAndItsMountPointIsNot` in `internal/host/store`.

**Cost.** A failing disk has its log read once at each retry.
