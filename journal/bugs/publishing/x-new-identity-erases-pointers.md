# One start without the identity erased all pointers

**Found by** a model that tested the operator's tools, from the code.

**How it showed.** A node that was started once without `identity.toml` renewed no pointer after the file had been put back (simulated).

**Cause.** A new identity erased the rows under keys that it could not sign for.

**Fix.** It leaves the rows of pointers on disk as they are, also when it compacts the store. It also takes over withdrawals, since one that was still waiting was lost in the same way.

**Cost.** Those rows stay for good if the old identity never returns.

**Tests.** `TestPointersOutlastAStartUnderAnotherIdentity` and `TestAWithdrawalThatWasWaitingOutlastsAStartUnderAnotherIdentity`.
