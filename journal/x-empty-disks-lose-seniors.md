# When most of a key's holders come back on empty disks, its first providers lose their places (open)

**Found by** a tester who checked a record of real runs.

**How it showed.** 16 holders came back empty while later providers published. Every first page then lacked some of the 10 oldest, in 3 of 4 runs, for as long as was watched. No record was lost.

**Cause.** By reading, the emptied holders get the recent publishers first, are most of the voters on who came first, and confirm each other (`ServeRecall` and `heir.end`).

**Fix.** None was tried.

**Test.** None yet.

**Cost.** None.
