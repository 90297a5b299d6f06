# X: a holder's work grew with the square of the number of a key's homes

**Found by** a profile of `TestAnAttackIsToldOf`, in which `storage.align` allocated 7 GB.

**How it showed.** A crowd in a small network puts every member in all 341 homes of every key. In that test `align` took 29% of the processor time.

**Cause.** Each new copy made the holder go through all the key's homes, to give its copies the same version. Each copy that it updated there made it do so again.

**Fix.** `storage/homes.go`. The holder remembers, for the last few records, which version all its copies have. One more copy of that version needs no pass. Any other version does, and so does the next copy after one that could not be read or updated.

**Cost.** Each holder remembers up to 32 records. No format changes.

**Test.** `TestAStoreCostsAboutTheSameHoweverManyHomesOfTheKeyAPeerHolds`. Among 341 homes, storing a copy allocated 19 kB and updating one 64 kB. They now take 2.1 kB and 1.4 kB.

**What is left.** `TestAnAttackIsToldOf` can still fail on a busy machine. Its 117 nodes share one process, and all of their homes are crowded. The test fails when two publishes in a row time out. With this fix, a publish on two shared cores still ran into its 60 s deadline while it wrote the salted homes. Such a publish also reports `attacked: false`, because `attempt.attacked` is set only when the offer ends.
