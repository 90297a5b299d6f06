# G4: a restart or a busy moment lost leases and stops

**Found by** a tester of the gateways. That a sleep does the same was found by reading.

**How it showed.** After a restart one Kubo's provide erased another's, records kept an old address, and about 150 of 200 stops were never carried out. A stop that met a busy node was dropped. In a small network records stayed unsaved.

**Cause.** The table lived in memory, and forgot a withdrawal after one try. And a lease ran by the wall clock, while Kubo's 22 hours stand still in a suspend.

**Fix.** Claims and stops are in `leases.jsonl` before they are acknowledged, and before the node acts on them. A stop stays there until the node has taken it on. When the clock leaps, leases leap with it, and the sweep renews their records.

The file may be older than the user's last word, after a restore or a spell on an earlier release. So the table gives way if the node no longer offers what it was last given, and it
does not repeat an offer by hand that the holders have yet to confirm. At the first start with this release, the earlier one's announces become leases.

**Tests.** In `lease`: `TestLeasesOutlastARestart`, `TestAStopOutlastsABusyNodeAndARestart`, `TestLeasesSleepWithTheirPrograms`, `TestAnOfferFromABackupIsNotRepeatedUntilTheHoldersHaveBeenHeard` and `TestAnEarlierReleasesAnnouncesCanBeStopped`.
The CLI script `claims` kills a real node.

**Cost.** A new file, which earlier releases ignore. An announce that changes something waits for one sync, which those that wait together share, and a key's first publish waits for another. A vanished client's record can come back after a sleep, for the rest of its 40 minutes.
If the file is lost, or an earlier release runs, the addresses of programs in a renewed offer stay there until the key is provided again.
