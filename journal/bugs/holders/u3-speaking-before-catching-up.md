# U3: a member spoke before it had caught up

**Found by** models that tested the holders and the commands, on real processes.

**How it showed.** There were three ways.

1. A member with an empty disk waited while all others were off. After one restart it served, and every saved key was "not found".
2. A member whose store was three fifths full served after 61 s, and lacked 11,539 updates that all its neighbours had.
3. A founder without its store said "not found" for saved keys as soon as one newcomer had joined. After 10 minutes that newcomer did too.

**Cause.**

1. Any record on the disk made a member count as one that had been whole. But a member that is catching up keeps what it is sent, such as its own address.
2. In a well-filled store each session is followed by one about small owners only, and the round went by the second alone. That the first had been cut short was forgotten.
3. A reader heeded the doubt of its founders and bootstrap peers, and a founder is not among its own. A timer also ended the doubt.

**Fix.**

1. A member that starts with no records writes down that it is behind. It writes again when it has served, and when it has had a source for all of its share. A folder with records and no such entry counts as whole, so those of earlier releases open as before.
2. The second session can only add to what is left. The first is let off only if it has brought nothing but copies that there was no room for.
3. A founder heeds its own doubt, and no timer ends that. It takes a record from before the loss, or 8 members. A wait that an earlier release has begun is taken over.

**Cost.** A first node that starts with an identity and no store cannot tell a new community from a lost one. Keys without records time out there until it has 8 members, which is also when it can first save anything. A member with a well-filled store takes as long to serve as any other.

**Tests.** `TestARestartDoesNotMakeAMemberWithAnEmptyDiskDenySavedKeys` and `TestAFounderThatOnlyLinksNameDoesNotMisleadANewcomerAfterItHasMoved` in `internal/dht`, and `TestAMemberWhoseStoreIsWellFilledHasEveryUpdateWhenItServes` in `replication`.

**The same by a timer.** Waiting longer in the first test showed that no restart was needed. After half an hour the members who were off had lapsed, so no listed holder was silent, and the emptied member became sure. It now counts as lost, like the founder. `TestAMemberWithAnEmptyDiskDeniesNoSavedKeyWhenTheOthersLapse` shows it.

**The same by the timers of [lagging](../../lagging.md).** A reader who could not hear the one good holder got the old version after 3 minutes, or as soon as that holder was paused. New keys were "not found" after 10 minutes, or after one more restart.
Members now [stay behind key by key](../../key-by-key.md), which also says what that costs and what is still open. The tests are in `replication/debts_test.go`, and `journal/bugs/scripts/operator/paused-holder-yields-old-versions.py` at 4460e890 shows it on real processes.
