# A backup that was restored while all others were off took a pointer back

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** A backup of three weeks was restored an hour after the other members had stopped. A client then got the pointer's old value under a higher number.

**Cause.** The others had lapsed, so the owner took its own word for the whole home's. A renewal must be numbered at most 14 days back, which was above the later value.

**Fix.** A pointer's row is not confirmed without another member's answer, if the node knows of any. A forgotten word is later than the row's last version, so a renewal that is numbered before that version's time is harmless, and need not wait. That keeps an ordinary restart as it was.
At first the rule also refused a lone member's calls for once, as a model that tested the fix showed. It now holds only for renewals.

**Cost.** A member that has been off for over 12 days, and then runs alone, renews its pointers only once another is back or the user sets them again.

**Tests.** `TestAMonthOldBackupDoesNotTakeAPointerBackWhileTheOtherMembersAreOff`, `TestTheLastMemberCanSetAPointerForOnce`, and the script `night-restore-takes-pointer-back`.
