# CM3: the warning about an offer without an address gave way to a wrong one

**Found by** a model that traced why `TestScripts/refusals` failed on starved cores, with `landing/failed-warning-lasts-a-second`.

**How it showed.** A key was provided again with an IPv6 address, on a machine without one. For a second the status said that a record could not be saved.
From then on it said that renewals were behind, and advised a higher upload cap. The test passed only if it read the status within that second.

**Cause.** The node withdraws the earlier record in that case. Once the withdrawal was saved, the row was counted as saved and as lapsed.

**Fix.** A row that has no address to publish counts as unsaved, and not as lapsed.

**Tests.** `TestAnOfferWithoutAnAddressStaysAFailureOnceItsEarlierRecordIsWithdrawn`.
