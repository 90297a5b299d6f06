# T5: a failed call for once took a pointer's readers back

**Found by** a model that tested owners on real processes.

**How it showed.** Holders took a pointer's new value while the owner's downlink was out. A reader got it for a minute, and then the earlier value under a higher number.

**Cause.** Two promises conflicted: a failed call for once leaves what stood, and a reader never goes back.

**Fix.** The second wins. A value that has been signed stands, and the error says so. To keep the first in the usual case, the call asks the holders before it signs, so a node that is cut off changes nothing. Asking them afterwards whether anyone had got the value was dropped, since a holder who has lied or left may have shown it to a reader.

**Cost.** Replacing a pointer's value for once takes one more lookup. If the link fails between that and the receipts, the earlier value is no longer renewed.

**Tests.** `TestAPointersValueThatReadersMayHaveSeenIsNotTakenBack`. `TestAPointerThatIsSetForOnceWhileItsOwnerIsCutOffKeepsItsValue` guards the other promise.
