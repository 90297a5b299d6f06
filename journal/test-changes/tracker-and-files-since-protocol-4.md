# Tests of the tracker and of files that have changed since protocol 4

A model that had not written these changes read every line that left a test between 46615e54 and 261b1261. Two assertions have changed. All else was added.

| Test | What it demanded | What it demands now | Verdict |
|---|---|---|---|
| `TestATorrentThatIsResumedDuringItsStopIsMadeToAnnounceAgain` | libtorrent's stop fails with an interval of 1 s if the torrent runs, and succeeds with 30 s if not. It ends the lease | It fails with 1 s in both cases, and ends the lease | **As strict on its subject, but it had lost one check.** The demand for a success was [the bug](../bugs/leases/bt1-resume-during-a-stop.md), so it had to go. The test fails if the stop succeeds, has another interval or leaves the lease. But it was the package's only check of a successful stop's interval: with 1,800 s there, all tests passed. `TestAnotherClientsStopSucceeds` restores that for Transmission |
| `TestThoseWhoMayBeReachableAndCloserThanTheQuorumArePassedOver` | Exactly 6 of 30 silent members of a dense replica set count as passed over | Exactly 30 do | **Stricter.** Both are exact. The 6 let a record be [called saved without the closest](../bugs/publishing/x-dense-home-false-saved.md), and the 30 does not. This was read, and not run against altered code |

The success that the first test had demanded also kept the node's place in a shared tier, which [is now lost](../bugs/leases/x-pause-loses-a-shared-tier.md).

No test of the tracker's package fails if a stop does not wait for the disk. Neither version of the first test looked at that.

## Changed by that model, and yet to be checked by another

| Test | What it demanded | What it demands now, and why |
|---|---|---|
| `TestATorrentThatIsRemovedWhileTheNodeRestartsIsWithdrawn` | A torrent is withdrawn if the client refuses it without a reason and shakes hands for another | That torrent stays, since [a running one can look the same](../bugs/leases/x-restart-withdraws-busiest-seed.md). A new case demands the withdrawal if that client gives its reason. The other cases are unchanged |
| `TestVectors` | An address is shown as the multiaddr library writes it | A space in its path is shown as `%20`. No earlier vector has one, so none has changed |
