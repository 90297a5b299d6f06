# Three members who came back late outvoted six who knew that they were behind

**Found by** a model that tested the fix for [U3](u3-speaking-before-catching-up.md), on real processes.

**How it showed.** Six members on old disks rightly timed out while the holder was paused. Once three more were back on old disks, most lookups gave the old version.

**Cause.** Six who had forgotten and one who was silent are fewer than a quorum, so the late three were sure.

**Fix.** If three or more of the neighbours that a member compares with have forgotten, and they are two fifths, one silent holder is enough for its doubt.

**Cost.** Keys without records then time out until that holder is back or has lapsed.

**Tests.** `TestMembersWhoNeverHeardThePausedHolderDoNotOutvoteThoseWhoDid`, with 10 members.
