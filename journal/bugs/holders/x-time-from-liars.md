# A newcomer took its time from liars

**Found by** [a checked history](../../independent-check.md#after-the-last-fixes) on real processes, in which a record of 90 s stood for ten minutes.

**Cause.** A clock is corrected by two fifths of the members who were asked. A newcomer without a list had asked only those who had answered it, so one prompt liar was enough.
With a list, a poll counted only once it was answered or overdue. Each reply causes more polls, so seven liars answered before any honest member was overdue.

**Fix.** A correction of under ten minutes goes only by members who were drawn from a list with most of the link's count. A poll counts as silent from when it leaves, and a correction takes 13 members where there are 31 or more.

**Cost.** A newcomer's clock is agreed a few round trips after its list has come, and no longer before. With under two fifths of the members answering, no clock is corrected, as before.

**What failed.** Waiting for the list alone passed at first, and failed on half of the seeds later. Leaving out all earlier readings broke the leases of a node whose clock is a day off, which never gets a list.

**Test.** `TestANewcomerDoesNotTakeItsTimeFromLiarsWhileTheHonestAreLate`, on six seeds. The history was not run again.
