# Renewals kept a list of withdrawals or changes waiting until its keys expired

**Found by** following a lead from reading the code.

**How it showed.** While renewals took all of the backlog's pace, a list of new keys got one turn in eight. A list that changed or withdrew live keys got none, for up to a day.

**Cause.** It stood among the renewals, by when the old versions would expire, and every renewal of a shorter-lived record came before it.

**Fix.** Such changes have an urgency of their own, between renewals and new keys, and so get the turns that are handed down. They still go by their deadlines, among themselves and against the renewals.
The first form of this fix did not, and a tester showed short-lived keys lapsing behind a library's change.

**Test.** `TestRenewalsDoNotKeepAChangeWaitingUntilItsKeyExpires` and `TestAChangeOfWhatExpiresSoonGoesBeforeALibrarysChangesAndRenewals` in `publish`.

**Cost.** While both renewals and changes are waiting, new keys get one turn in 64.
