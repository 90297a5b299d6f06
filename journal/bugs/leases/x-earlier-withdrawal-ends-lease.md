# A restart dropped leases that had come after a list's withdrawal

**Found by** a tester of the fixes to the gateways, on real processes. It was caused by [the fix for unpublished leases](x-unpublished-lease-undoes-calls.md).

**How it showed.** 200 keys were withdrawn as a list, and a client announced them a second later. After a clean restart, about 40 of them stayed withdrawn.

**Cause.** A lease that was still waiting gave way to a withdrawal that had been signed after it. But a list is signed long after it is given.

**Fix.** A lease notes that a withdrawal was under way when it came.

**Test.** `TestAWithdrawalThatIsSignedLateDoesNotEndALaterLeaseAtARestart` in `lease` failed before.

**Cost.** If such a lease is still waiting at a stop, a second withdrawal under an earlier release is taken for the first.
