# A salvage that lost one floor gave up all of an owner's archived marks

**Found by** a model that read the store while it tested the holders' disks.

**How it showed.** In a test, a reader whose `store` had been salvaged no longer asked its sound file `marks`. It would have taken any older version.

**Cause.** The archive is asked only for records that lie under a floor, and one entry of the log is the floor for all of an owner's marks.

**Fix.** If there is an archive, a salvage adds a floor for all owners, at the archive's highest mark. My first version dated it a clock's error after the salvage. A tester showed that this hid records from after the salvage, if `marks` was then lost too.

**Cost.** Until that floor expires, the first lookup of each earlier record takes one read of the archive.

**Test.** `TestTheArchiveIsStillAskedAfterASalvageHasLostItsFloors` in `internal/host/store`.
