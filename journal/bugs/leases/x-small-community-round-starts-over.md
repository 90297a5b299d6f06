# Among under 8 members, each redirect of Kubo's round published its finished keys again

**Found by** a tester of the fixes to the gateways, on real processes.

**How it showed.** A round of 700 pins under a low cap never came to an end.

**Cause.** [Waiting on](x-kubos-round-never-completes.md) spared only records that were saved, and in such a community none is.

**Fix.** One that can be found is spared too, until the community has grown.

**Test.** `TestSlackSparesARecordInANetworkTooSmallToSaveIt` in `lease` failed before.

**Cost.** None.
