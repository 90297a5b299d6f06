# One owner's withdrawal kept a reader from all of a key's records

**Found by** a tester of the fixes for [R1](r1-withdrawals-unmarked.md) and [R9](r9-overlapping-lookups.md), which caused it, on real processes.

**How it showed.** An owner stored a record, showed a reader a withdrawal that no holder had, and left. When half of the community was off, that reader timed out on the whole key, whose other records were saved and live.

**Cause.** The withdrawal's mark hid the holders' version. A reader without a quorum took that for a sign that it had not heard the right holders, and failed the lookup.

**Fix.** A dead version that few holders list is now kept beside its mark, as a live one was, so the reader knows that this owner has gone. Where a mark does hide an owner, the reader returns the others with a cursor that does not pass it.

**Tests.** `TestAWithdrawalThatOnlyTheReaderHasSeenKeepsItFromNoOtherOwner` and `TestAFewStaleHoldersDoNotMakeAPageWithoutAnOwnerThatWasSeen` in `internal/dht/query`.

**Cost.** Withdrawals share the 512 places for kept records.
