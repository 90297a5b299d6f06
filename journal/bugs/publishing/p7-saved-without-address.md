# P7: a record was called saved with its address left out

**Found by** testers of the clients and the records. A tester of the operator's tools later showed it with the address from before a restart.

**How it showed.** An offer for once at `0.0.0.0`, made before the link was up, was saved with no address. So was one at `::` on a node without IPv6. One made just after a start was saved with yesterday's address.

**Cause.** After 10 s the node signed with whatever it could fill in, and retries offered the same bytes. An address from the disk passed for a known one.

**Fix.** The 10 s run from when peers answer, and also while their replies put the address in doubt. A version with no address is never signed: the call fails and says why. If the address changes before the receipts are in, the version is signed again.

**Tests.** `TestARecordIsNeverSavedWithoutAnAddress` and `TestAnOfferWaitsForTheVoteOnAnAddressFromTheDisk` in `internal/dht`.

**Cost.** Some calls that were acknowledged now fail. An offer with several addresses is still saved with those that can be had. An offer for once still keeps its address if the node moves afterwards.
