# T11: a list that was given offline under a slow clock loses to an earlier word (no design can avoid it)

**Found by** a model that tested owners, from the code.

**How it shows.** A backup is restored, and the user gives a list while the node is offline and its clock is an hour slow. The node restarts before any peer has told it the time. The list then loses to an update that the backup lacks, and that was saved in the last hour.

**Why it stays.** There is a second history. The user gives the list offline under a right clock, and that disk is put away. The node runs on from the earlier backup and saves an update. Then the disk with the list is restored.

In both, the disk has a word that no peer has ever heard of, and the holders have a saved word with a later date. No life that knew of the list has reached the network, so nothing that the node could publish tells the two apart.
In the first the list must win, and in the second the update. To publish neither would lose a saved record. So the word that was saved wins over the one that was only accepted.

Two cures were thought through and not built, since each undoes the saved update in a history of the second kind. One dates such a word anew at the next start. The other corrects it by the error that the clock has then.
The list does win if the node reaches any peer before it restarts, if its clock was right, or if its disk was not an old one.

**Test.** `TestAnUnsentWordFromTheDiskLosesToASavedOneWithALaterDate` plays both histories, in simulation.
