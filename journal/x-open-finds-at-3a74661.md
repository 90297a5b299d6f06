# Finds in the core that have no fix and no test yet (open)

**Found by** testers of the latest fixes, on real processes, at b357186 or 3a74661. Each passed with its trigger left out. The causes are from reading the code.

| | How it showed | Cause |
|---|---|---|
| **Wrong answers in a small network after a partition** (3 of 3; also at 4a70488) | Among 24 members at the default cap, one is the sole holder of thousands of updates when the partition heals. After a burst of reads, 35 to 58% of lookups gave 404 or an old version, still at 242 s | The holder has no strays, so it sends no samples and nobody doubts. When it refuses a read, the rest make a quorum |
| **Wrong answers when a partition heals in two steps** (2 of 2) | Among 90, such a holder reaches 30 members first and all 25 s later. At 62 to 82 s, 35 to 49% of lookups were wrong, and at 102 s none | Samples to members who are still cut off are sent once, and `heraldGap` holds off another pass for 2 minutes |
| **Wrong answers after a second partition** (one run) | A holder is killed in the middle of a hand-over. After another partition 14 minutes later, 20 of 240 lookups were wrong | The dead holder's debt drains `creditor.left`, which only a catch-up refills |
