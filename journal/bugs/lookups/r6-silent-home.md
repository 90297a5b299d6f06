# R6: members who took over a silent home said that its keys had nothing

This is the holders' side of that bug.

**Found by** the audit, and repeated on real processes by a tester of clients' histories.

**How it showed.** With a key's 40 closest members beyond a partition, lookups timed out at first, and then settled on "not found".

**Cause.** The members beyond a silent home take over its keys. They compared with each other, and then answered as replicas, although none of them had ever had those records.

**Fix.** An answer can say that its replica is *unsure* (`replication/doubt.go`). It is when most of those who should hold the key are silent, it is not one of them, and it has copied from none of the rest. A newcomer who began with
nothing in such a home is unsure too, and is no source for the next. That ends when the silent answer or lapse. A member is also unsure while [a holder has more for it](../holders/k1-stranded-copies.md), and while it catches up on a network that has doubled.

An unsure replica signs, counts towards a quorum, and its records are returned. But if most replicas are unsure, the page ends with a cursor, and an empty page is a time-out (`query/unsure.go`). Caches pass that on. It takes most of them, so a few liars cannot
turn every "not found" into a time-out.

**Tests.** `TestAKeyWhoseHoldersAreBeyondAPartitionIsNotCalledNotFound`, `TestThoseWhoTakeOverASilentHomeAreUnsureUntilItHasLapsed` and `TestNewcomersInASilentHomeDoNotVouchForEachOther` failed before the fix.

**Cost.** One flag in `Answer` and one in `Compared`, which the release before ignores and never sets. If a whole home dies, keys there that have no records time out for up to 32 minutes.

**What is left.** One member of the home that answers is taken for a source, even if it lies or was itself cut off before the record was saved. To the others that looks exactly like the last survivor of an accident.
