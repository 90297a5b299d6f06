# When most of a key's holders came back on empty disks, its first providers lost their places

**Found by** a tester who checked a record of real runs.

**How it showed.** 16 holders came back empty while later providers published. Every first page then lacked some of the 10 oldest, in 3 of 4 runs, for as long as was watched. No record was lost.

**Cause.** A holder that has had a key's first owner from the owner itself did not believe a minority about who came first, since [liars always vote](k10-seniors-lost.md). But a Store that comes while it is catching up shows nothing of the kind.
Each emptied holder had been given a late provider so, and disbelieved those who had kept their disks. After three such polls all went by their own order, and confirmed each other.
The same could happen where a home was new after growth, or had taken over from one that had mostly died.

Two more ways were found by reading. A holder that served before it had all of a key's owners voted on their order, and so put those that it lacked last. And a holder whose upload cap was full did not poll at all.

**Fix.** In `replication/heir.go`.

- If owners come by repair while the holder is not sure of the key, what was stored on it before them gives no precedence. It believes any three voters, as one that had nothing does.
- It does not vote while it waits for a holder and has not learned the order, nor while its last poll has named older owners that it lacks. It then polls again after 10 seconds.
- Keys with more owners than fit a page are polled under a full cap too, in one turn of four.

**Tests.** `TestTheOrderOutlastsMostOfAHomeComingBackOnEmptyDisks` and `TestHoldersWhoStillLackOwnersDoNotVoteOnTheOrder` failed before. The tester's script passed 4 runs of 4.

**Cost.** Three liars can put their own owners first under a key that is born while its whole home is catching up or unsure. No fix is possible for both: the home gets the same records and votes from three that have kept their disks.
`TestAFewHoldersWhoKeptTheirDisksGiveTheRestTheTrueOrder` and `TestAFewLiarsMisleadAHomeThatCaughtUpWhileAKeyWasBorn` are that one history, and the second is expected to fail. To have such holders disbelieve a minority again was tried: it mends the second, and breaks the first and both tests above. An order that fewer than three holders still know is lost, as before.
