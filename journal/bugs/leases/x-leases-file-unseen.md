# A node that could not write `leases.jsonl` passed its health check

**Found by** a tester of the gateways, by reading.

**How it showed.** No announce or IPFS provide was published, while `/healthz`, `status --check` and the metrics said that all was well. A file that could not be read stopped the start without advice.

**Cause.** The status asked only the store about the disk.

**Fix.** It asks the table of leases too, which reports its last write's failure, or a write that has hung for 10 seconds. The error at the start has a hint.

**Test.** The CLI script `claims` failed before.

**Cost.** None.
