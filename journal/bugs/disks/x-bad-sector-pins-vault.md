# A bad sector kept every file of `held`

**Found by** a model, as a lead. It has been shown on a simulated disk only.

**How it showed.** With one unreadable copy in the oldest file, the vault grew to four files and none was freed.

**Cause.** Files are freed the oldest first, and a copy that cannot be read cannot move. Repair did not bring it again, because its stub still counts in the fingerprints.

**Fix.** When a move fails on a copy, the member pulls that copy from one of the 20 members closest to its key, drawn by lot. A signed version that is at least as new replaces it, as one in a store request does. The next sweep moves on, or tries another holder.

**Cost.** One Pull for each such copy at each try. An owner whose copy is replaced takes its place in the key's order from the neighbours again.

**Second fix.** The files still stayed if no other holder had the copy, if it had displaced versions, or if two owners of one key were unreadable. The moves now pass over a key that cannot be read, and the vault spares its file while it frees later ones.
Those may have the entries that ended other copies in the spared file. So each such freeing first writes *voids* at the vault's end, which say that nothing but the spared copies counts before its start. Each sweep tries the key again.

| Option | Why not |
|---|---|
| Give the copy up | It takes an error for a loss, and this may be the only copy |
| Delete the file and keep it open | A restart, which may be what mends the disk, would then lose the copy |
| Write the voids in the same sync as what they rest on | This was the first version. A power cut can keep any sectors of a sync, so a void could outlast the renewal that had replaced a signed copy. They now wait for the earlier writes |

Over 256 unreadable copies count as a disk that is away, and nothing is passed over. A stub's address tells only 16 GiB apart, so the vault takes no updates once it is 12 GiB ahead of a spared copy.

**Tests.** `TestABadSectorKeepsNoFileOfTheVaultIfOthersHoldItsRecords` in `internal/dht` has 20 unreadable copies among 12 simulated members. `TestTheVaultStaysShortThoughItHasABadSector` in `storage` has no other holder,
and restarts after a copy in the spared file has been ended. Both use a simulated disk.
