# An update from a later backup ended the doubt about its key

**Found by** a model that tested the fix for [U3](u3-speaking-before-catching-up.md), on real processes.

**How it showed.** An owner had updated its keys twice. Eight members on disks from before both rightly timed out while the holder was paused. One came back on a disk from between the two, and most lookups then gave the first update.

**Cause.** A member doubted only what was older than the owner's earliest missed edit, so that updates which had come could be served.

**Fix.** It doubts all that is older than the latest.

**Cost.** While the holder is unheard, most of that owner's updates that have come time out too.

**Tests.** `TestAnUpdateFromALaterBackupEndsNoDoubt`.
