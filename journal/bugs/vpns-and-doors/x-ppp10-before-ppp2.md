# A VPN on `ppp10` passed for the line under `ppp2`

**Found by** a model that tested the gateways, from the code.

**How it showed.** In a unit test, a line on `ppp2` was taken for a tunnel beside a VPN on `ppp10`. Once the line had been dialled again, the VPN was taken for a line. No real PPP link was run.

**Cause.** `markCarried` compared the names as text.

**Fix.** It compares the units' numbers if both names have one.

**Test.** `TestPPPLinksAreOrderedByTheirNumbers` in `egress`.
