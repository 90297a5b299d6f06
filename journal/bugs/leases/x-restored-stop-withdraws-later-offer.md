# After a restore, a client's stop withdrew a later offer by hand

**Found by** a tester of the gateways' fixes, who saw it once.

**How it showed.** The backup had only a lease. The client stopped, and the user provided the key. After the restore, the client's next stop withdrew that offer.

**Cause.** The table waited for the holders only if it had an offer by hand itself.

**Fix.** It waits for every key from the disk whose record is still live. The later offer then stands until it expires.

**What is left.** It is not renewed, and if the backup's record has expired or it has none, an announce replaces it. The guide says to repeat calls after a restore.

**Tests.** `TestAStopFromABackupSparesALaterOffer` in `lease`.

**Cost.** After a start, the first change to each lease waits for its record to be confirmed.
