# A slow `Early` callback gave a false "not found"

**Found by** a tester of the Go library, on real processes.

**How it showed.** A `Find` whose `Query.Early` took 15 s returned `ErrNotFound`, or a last page without a live owner, if the owner renewed meanwhile and another `Find` on that node saw the renewal.

**Cause.** The settled page waited for the callback. Its record was by then below the node's mark, and the node keeps the newer one for only 10 s. So it was dropped, and the walk went back only for records that had expired.

**Fix.** The walk treats every record that it has to drop like one that has expired: it asks for the owner again, or leaves it to the cursor.

**Test.** `TestAnOwnerWhoseRecordIsOutdatedDuringACallIsAskedForAgain` failed before. The tester's script passes.

**Cost.** One more page for a call during which an owner is seen to withdraw. A call whose callback has used up its 10 s ends with a time-out or a cursor.
