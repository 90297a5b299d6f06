# Renewals kept a list of withdrawals or changes waiting until its keys expired

**Found by** following a lead from reading the code.

**How it showed.** While renewals took all of the backlog's pace, a list of new keys got one turn in eight. A list that changed or withdrew live keys got none, for up to a day.

**Cause.** It stood among the renewals, by when the old versions would expire, and every renewal of a shorter-lived record came before it.

**Fix.** Such changes have an urgency of their own, between renewals and new keys, and so get the turns that are handed down. Among them the soonest to expire go first. Ten minutes before the old version expires they join the renewals.

**Test.** `TestRenewalsDoNotKeepAChangeWaitingUntilItsKeyExpires` and `TestAChangeOfWhatExpiresSoonGoesBeforeAChangeOfALibrary` in `publish`.

**Cost.** While both renewals and changes are waiting, new keys get one turn in 64.
