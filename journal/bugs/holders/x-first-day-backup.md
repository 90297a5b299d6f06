# A founder that was restored from its first day's backup said "not found"

**Found by** a model that tested the operator's tools, with `operator-3/early-backup-says-not-found`.

**How it showed.** The backup was made while the founder was alone, and restored at another address. The founder and a newcomer got 404 for a record that 11 running members held. At the old address they did so for a few seconds.

**Cause.** A store that remembers no other member passed for a whole one. The first newcomer also ended the founder's 6 s wait for a call. And a lookup that began before the founder was listed never asked the founder itself, and so missed its doubt.

**Fix.** A peer that is alone keeps its machine's addresses on disk. If it starts with none of those, it is in doubt like one without a store. The wait no longer ends with a newcomer, and the founder's own lookups read its doubt directly.

**Cost.** A founder that really is alone, and moves or gets other addresses while it is off, has the same doubt as in U6. The store has one more entry.

**Still open.** The doubt does not arise if the new machine has one of the old one's addresses, such as a private one, or if an earlier release made the backup. Such a start looks like a plain restart. Doubting at each of those would make every founder that restarts before its first member comes time out for two days.

**Tests.** `TestAFounderThatIsRestoredElsewhereFromItsFirstDayDeniesNoSavedKey` and `TestANewcomerDoesNotEndTheWaitOfAFounderThatIsRestoredFromItsFirstDay`. `TestAFounderThatIsRestoredBehindAnotherRouterDeniesNoSavedKey` shows what is open.
