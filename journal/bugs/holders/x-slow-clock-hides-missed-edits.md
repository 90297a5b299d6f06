# A slow clock hid the edits that a member had missed

**Found by** a model that tested the fixes to disks, from the code.

**How it showed.** Only in a test. Members on old disks gave old versions while the one good holder was paused, although some of its updates had come.

**Cause.** An edit counted as missed only if it was dated before the member first fell behind, by the member's own clock.

**Fix.** The date is that of its last return, which includes a clock being put forward. It is corrected by the median of the clocks that it has polled, up to the allowed skew.

**Cost.** None was measured. An owner's fast clock can still hide an edit that was made just before the return.

**Tests.** `TestMembersWhoseClocksAreSlowGiveNoOldVersionWhileTheHolderIsPaused` and `TestMembersWhoFallBehindAgainBeforeTheyServeGiveNoOldVersion`.
