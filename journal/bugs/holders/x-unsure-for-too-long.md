# Members stayed unsure for 10 minutes, and keys without records timed out

The fixes of [K1](k1-stranded-copies.md), [K4](k4-serving-before-catching-up.md) and [K5](../membership/k5-founder-without-its-store.md) caused this.

**Found by** a tester of those fixes, on real processes, and by `TestFounding`.

**How it showed.** Every key without records timed out, and every page had a cursor, in four ways.

1. One member said "busy" to every comparison, and all others restarted in turn.
2. A community grew, and one of its first members was switched off while it was handing over.
3. Most of a community was switched off, and half came back.
4. A founder was under 10 seconds old.

**Cause.** A member waited 10 minutes for any holder who might have more for it, on no evidence, and even once that holder had gone. A holder said that it owed a copy until 8 members had it, which a home that is mostly dead cannot give.
And a reader gave up at the first unsure answer.

**Fix.** A holder that misses three requests is no longer waited for, [unless it comes back](x-holder-that-was-only-away.md). One that has shown no difference is waited for 15 seconds, and any other for a minute. Only a newcomer who is owed strays, or a member that most neighbours have refused, waits 10.
A holder owes a copy until three members have it, or one has and its sweeps get no further. A reader whose home has answered quickly and is unsure asks again every 1.5 s while it has time, and a founder is sure after 6 s.

The same tester suspected that a home which lost its disks within 5 minutes of joining would not be handed its copies again. That showed only on virtual time. It was because a member could ask for that only once in such a time. Calls now show each new catching up, and five in a row are heeded.

Two more of its leads are mended. An unsure home filled no cache, so a hot key there had none: caches now take the page and say that it is unsure (`TestAHotKeyInAnUnsureHomeIsCachedAndNotPassedOffAsWhole`).
And liars could renew a doubt by causing a round for a wider radius, which now casts none (`TestALiarCannotRenewADoubtWhenARadiusGrows`).

**Tests.** These failed before the fix: `TestOneLiarLeavesAMemberUnsureOnlyBriefly`, a test of a holder that has left, `TestAHolderOwesNothingOnceAllWhoAreLeftOfAHomeHaveItsStray`,
`TestAHomeThatLosesItsDisksSoonAfterJoiningIsHandedItsStraysAgain` and `TestAFoundersFirstClientIsToldThatAKeyHasNothing`.

**Cost.** A lookup of an empty key in an unsure home is made up to five times. A member that has restarted on its own disk takes a hand-over for finished after a minute, even if it is not.

**Since then** these waits have been replaced, because members were [still unsure for too long, and of all keys](x-one-doubt-for-all-keys.md).
