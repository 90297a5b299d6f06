# P9: a failed withdrawal was never tried again if the owner had lost its store

**Found by** testers of the clients, the records and the operator's tools.

**How it showed.** A node with only its identity withdrew a key during an outage. When the link came back it had nothing queued, and the record stayed.

**Cause.** A withdrawal was retried until its `keep`. Without the earlier version that is the moment of signing.

**Fix.** It stands until it has reached its holders, or the network's longest lifetime has passed since it was asked for, by a confirmed clock. It is written down even if it cannot be signed yet.

**Test.** `TestAFailedWithdrawalIsTriedAgainThoughTheStoreIsLost` in `internal/dht`.

**Cost.** A withdrawal that cannot be saved is tried for two days, up to 5 minutes apart.
