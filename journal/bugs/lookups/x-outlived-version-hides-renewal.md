# A reader that was paused, or waited for presence, left out an owner who had renewed

**Found by** a tester of the clients, on real processes.

**How it showed.** A reader was paused for 45 s with lookups open, and then said "not found" for a record of 30 s that was being renewed. Without a pause, a lookup with presence left out an owner of 2 s records once in 80 times, and gave no cursor. A slow disk did the same as a pause.

**Cause.** What the holders had said was judged by the clock at the time of the answer. A version that had expired in between was dropped, and the rest passed for the whole page.

**Fix.** The core tells its caller of each version that it has dropped, and `Find` [asks again](../pages/x-records-expire-between-pages.md) for the owners of those that were live when the call began, or gives a cursor. The wait for presence did not tell, and now does.

**Test.** `TestAReaderThatIsPausedDoesNotLeaveOutARenewedRecord` in `internal/dht`.

**Cost.** A lookup during which a record really ends reads one page more, or has a cursor.
