# Behind a 301, `withdraw` and `provide` reported success and did nothing

**Found by** a tester of the clients.

**How it showed.** The command printed "withdrawn with 0 receipts" and exited 0.

**Cause.** Go makes a GET of a redirected PUT or DELETE, and the lookup's answer was read as the call's.

**Fix.** A redirect that changes the method is an error, which says where it led.

**Test.** `TestARedirectDoesNotMakeALookupOfAWithdrawal`.

**Cost.** None.
