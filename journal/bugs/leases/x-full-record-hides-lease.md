# An offer by hand that filled its record hid a program, which was told that it had been published

**Found by** a tester of the gateways, by reading.

**How it showed.** With about 620 bytes of addresses given by hand under a key, Kubo's provide got 200 and an announce got no warning, but the record had none of their addresses.

**Cause.** A publish's outcome is that of the whole record. Nobody looked whether the lease that had asked for it was in there.

**Fix.** `Table.Fits` looks. The router then answers 503 and says why, and the tracker warns that the client cannot be found. The lease is kept, and is published once there is room.

**Test.** `TestAProvideFailsIfAnOfferByHandLeavesItNoRoom` in `ipfs` and `TestAClientIsWarnedIfAnOfferByHandLeavesItNoRoom` in `tracker` failed before.

**Cost.** Kubo gives up a round at its first failure. Its other leases are carried over, as after any failure.
