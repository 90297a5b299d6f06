# T2: an owner's number fell, and earlier readers could not find its record

**Found by** a model that tested owners on real processes.

**How it showed.** An announce a quarter of an hour after the user's own offer had expired was numbered 7 days lower, and readers who had seen the offer timed out. So did those who had seen a renewal that a backup from before the upgrade lacked.

**Cause.** A program's word ranks 7 days behind its time, and only the row kept the number from falling. The row was forgotten when its record expired, while readers keep their marks for 16 days. In protocol 2 each renewal raised the number, and migration went on from the backup's.

**Fix.** A row that is over leaves its highest number behind, until a new row would rank above it anyway. The node's own mark also raises that number. The first version after a plain one is numbered by the clock. Dropping the lag of 7 days was considered, but it is what keeps a program on an old disk from undoing the user's word in a partition.

**Cost.** A key that the user has ended takes a row for up to 7 days, which counts towards the limit of keys. It is not listed. An owner that has lost its disk still has no way to know the number once the holders have forgotten it.

**Tests.** `TestAProgramsWordIsFoundByThoseWhoSawTheUsersExpiredOffer` and `TestTheFirstVersionAfterAnUpgradeOutranksThePlainRenewalsThatABackupLacks`.
