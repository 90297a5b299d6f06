# R13: after many members had left, brief records were never saved and renewals fell behind

**Found by** `make audit`, whose play `storms` saved only 98.9% of publishes with seed 61, and by a tester of the fixes to publishing.

**How it showed.** In a home that had mostly left, no record that lived under 23 s was ever saved. A strained owner let records of 40 s expire. With half of 56 members gone, a restarted owner confirmed 0.2 keys a second.

| Cause | Fix | Test, in `internal/dht` |
|---|---|---|
| Each offer gave the silent 22 s, in case they were slow. A brief record expired meanwhile, and its next version waited for the same members again | An owner remembers for a minute whom an offer has waited out. Later offers give those their three tries, and no more time. It forgets them all if one answers, and makes no use of them while there is any sign of slowness | `TestABriefRecordIsSavedInAHomeThatHasMostlyLeft` |
| A strained owner renewed one record at a time, and each took 25 s | That does not hold [where it could let a record expire](../publishing/x-slow-line-lets-library-expire.md) | `TestAStrainedOwnerRenewsBriefRecordsInTimeAfterAnExodus` |
| While most members are silent, each recent version is offered three more times as a precaution. That ranked with renewals, ahead of new keys and of versions that were not confirmed at all | It comes after all else. A repeat for holders who seem to be lost keeps its rank | `TestARestartedOwnerConfirmsALibraryThoughHalfOfTheMembersHaveLeft` |

All three failed before, and `storms` has since saved 99.96% with that seed. In the last, the keys of homes that had mostly left went from 0.2 to 1.2 a second, at the default cap. `TestMembersWhoWereWaitedOutAreWaitedForAgainOnceOneIsBack` guards the other side.

**Why a minute.** A member that starts again counts among the closest only after it has served for that long.

**Cost.** The first publish to such a home still takes 22 s, and so does one in each minute after. "Saved" can be false if 13 closer members were cut off from the owner for those 22 s, are back within the minute, and then all
take over 2 s to answer three tries, with no other sign of slowness. A strained owner of brief records has up to 32 publishes in progress.
