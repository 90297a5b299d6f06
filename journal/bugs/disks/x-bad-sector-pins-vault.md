# A bad sector kept every file of `held` (partly fixed)

**Found by** a model, as a lead. It has been shown on a simulated disk only.

**How it showed.** With one unreadable copy in the oldest file, the vault grew to four files and none was freed.

**Cause.** Files are freed the oldest first, and a copy that cannot be read cannot move. Repair did not bring it again, because its stub still counts in the fingerprints.

**Fix.** When a move fails on a copy, the member pulls that copy from one of the 20 members closest to its key, drawn by lot. A signed version that is at least as new replaces it, as one in a store request does. The next sweep moves on, or tries another holder.

**Cost.** One Pull for each such copy at each try. An owner whose copy is replaced takes its place in the key's order from the neighbours again.

**Still open.** The files stay if no other holder has the copy, if it has displaced versions, or if two owners of one key are unreadable. Two other cures were not built. Giving the copy up would take an error for a loss. Freeing later files first would drop the entries that end older versions in the file that stays, so those could come back at a start.

**Tests.** `TestABadSectorKeepsNoFileOfTheVaultIfOthersHoldItsRecords` in `internal/dht` has 20 unreadable copies among 12 simulated members, and fails without the fix. `TestTheVaultStaysShortThoughItHasABadSector` in `storage` has no other holder, and is expected to fail.
