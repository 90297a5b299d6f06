# U8: sleepers who return with empty disks end the doubt about the rest (open)

**Found by** a model that tested the later fixes to watches and disks.

**How it showed.** Two of a record's nine sleeping holders came back with empty disks. The 11 members who had been away went from 504 to 404, although seven holders still had the record.

**Cause.** By reading, `noteCompared` stops waiting for a neighbour even if it has lost its disk, which leaves fewer than eight unheard.

**Fix.** None has been tried.

**Cost.** None.

**Tests.** `TestSleepersWhoReturnWithEmptyDisksMakeNobodyDenyTheirKey` is expected to fail.
