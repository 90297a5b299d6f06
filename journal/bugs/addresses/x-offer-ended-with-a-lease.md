# Without DHCP, a client's stop withdrew the user's offer too

**Found by** a model that tested [the fix for unknown addresses](ad1-unknown-address-withdraws.md) on real nodes: `stop-without-dhcp-ends-offer`.

**How it showed.** A key had the user's offer at `0.0.0.0` and a client's lease. The client stopped while the machine had only IPv6, and the machine was then switched off. Readers got a settled 404, in two runs of two.

**Cause.** The lease had to be taken out, and no address was left to fill in, so the next version was a withdrawal.

**Fix.** That version keeps what is still offered, at the IPs of the last one and for no longer (`Row.Remainder`). So it tells readers nothing new.

**Cost.** None. A record with a lease that is no longer permitted is still withdrawn whole.

**Test.** `TestAnOfferOutlastsALeaseThatEndsWhileTheMachineLacksIPv4`.
