# After a restart, a capped owner's saved records expired at their first renewal

**Found by** a tester of publishing, on real processes.

**How it showed.** An owner at the default cap had 260 renewed keys of two minutes, four fifths of what the cap carries. Two minutes after a plain restart, 87 of them were "not found", some for a minute.

**Cause.** An owner [asks the holders before each key's first renewal](x-restore-in-an-outage.md). The questions are padded, so among 30 members they cost as much as the offer. They were paid for out of the backlog's half of the cap, which then renewed 2.4 keys a second and not 5.3.

**Fix.** The holders are still asked. While renewals are short of time and the peer is not congested, the questions about a live record come out of the other half of the cap (`attempt.borrows`).
Such an inquiry and its offer are admitted as one job. Admitting each books 12 kB, and that alone held the owner to 3.8 keys a second. It now renews 4.9.

Skipping the inquiry under pressure would have let a large library undo a withdrawal after a restore.

**Tests.** `TestALibraryThatTheCapCarriesDoesNotLapseAfterARestart` in `internal/dht` failed before. `TestTheFirstRenewalsAfterARestartLeaveRoomForLookups` and `TestALibraryThatHasTimeKeepsToHalfOfTheCapAfterARestart` bound the cost.
On real processes nothing lapses with those 260 keys, or with 300 that were saved under the cap.

**Cost.** For one round of renewals after a start, background work can fill the upload cap. Lookups and answers to others still go first. At the default cap that begins when the queued renewals have under 1.4 s each before the first expires, or another record has expired or is hurried.
While lookups fill the cap there is nothing to borrow, and a first renewal costs up to twice what a later one does.

**What is left.** That breaks the promise that background publishing keeps to half of the cap. The other choices were expired records or a withdrawal undone, which are both worse.
`TestALibraryThatIsShortOfTimeKeepsToHalfOfTheCapAfterARestart` is expected to fail.
