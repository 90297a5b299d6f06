# On a slow line, a withdrawal for lack of an address was sent without end

**Found by** a model that tested the fixes for addresses. It first showed as a slow test, and then on real nodes: `withdrawal-without-address-floods`.

**How it showed.** The user moved an offer to another port while the machine had no IPv4 address, so the old one was withdrawn. With a round trip of 400 ms, the node then sent 105 to 110 datagrams a second, and not 2.
It did so at 46615e54 too, and not with 150 ms.

**Cause.** A renewed offer gets its next turn once its version is near its end, even during an attempt. A withdrawal has ended already, so each attempt was overtaken before its receipts came.

**Fix.** A withdrawal's attempt is left to finish.

**Cost.** An address that comes back during that attempt is published after it.

**Test.** `TestAWithdrawalForLackOfAnAddressIsSentOnce`.
