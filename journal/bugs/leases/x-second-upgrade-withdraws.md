# A second upgrade withdrew what the earlier release had kept renewing

**Found by** a tester of the fixes to the gateways, on real processes.

**How it showed.** A node was taken back to the earlier release for longer than a lease, while its client went on announcing. 15 s after the next upgrade it withdrew the record.

**Cause.** [The start compared](x-second-upgrade-ignores-stop.md) only the offer's addresses with the file's, and so kept the lease's old end.

**Fix.** An earlier release's record that outlasts the file's leases is taken on too.

**Test.** `TestWhatAnEarlierReleaseHasRenewedOutlastsTheSecondUpgrade` in `lease` failed before.

**Cost.** None.
