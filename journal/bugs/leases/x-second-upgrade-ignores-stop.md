# After going back and upgrading again, a client's stop was ignored

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A node was upgraded, taken back to the earlier release, and upgraded again. A torrent that had been announced to the earlier release in between stayed published after its client had stopped, until its record expired.

**Cause.** An earlier release's offers became leases only at a start without `leases.jsonl`. The file from the first upgrade was still there, so those offers passed for the user's.

**Fix.** Every start takes on the offers for once that the file does not account for and whose versions [do not say that they are for once](../publishing/x-restore-renews-offer-for-once.md). Only an earlier release signs those.

**Test.** `TestWhatAnEarlierReleaseAnnouncedBetweenTwoUpgradesCanBeStopped` in `internal/gateway/lease` failed before.

**Cost.** Each start goes through the node's offers once more. As at a first upgrade, an offer for once that the user gave the earlier release can be ended by a client's stop if it has just that client's addresses.
