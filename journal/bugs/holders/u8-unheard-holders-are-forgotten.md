# U8: sleepers who returned with empty disks ended the doubt about the rest

**Found by** a model that tested the later fixes to watches and disks.

**How it showed.** Two of a record's nine sleeping holders came back with empty disks. The 11 members who had been away went from 504 to 404, although seven holders still had the record.

**Cause.** A member reasoned that under 8 silent holders cannot have saved anything by themselves. That holds only if all the others remember what they signed for. It failed likewise when a whole home lost its disks beside one paused holder, and when the first of the sleepers lapsed.

**Fix.** A member that has lost records writes that down, and tells its neighbours by two flags that the protocol already had. They count it with the silent, as they do those who have lapsed. One silent holder that is still listed is then enough for the doubt.

**Cost.** After 7 or more members of a home have lost their disks, with nobody among them who stayed, one silent member makes keys without records time out for up to 32 minutes.
A member on a backup does not know that it has lost anything, so it still counts as remembering. See U3.

**Tests.** `TestSleepersWhoReturnWithEmptyDisksMakeNobodyDenyTheirKey` and `TestAHomeThatLosesItsDisksDeniesNothingWhileItsLastHolderIsListed`.
