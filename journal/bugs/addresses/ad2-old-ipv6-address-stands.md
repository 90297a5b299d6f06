# A home kept its old IPv6 address, and that held up the new IPv4 one

**Found by** a model that checked recorded histories of real nodes, and by one that tested routers: `recorded/new-prefix-stops-programs` and `reaching/old-ipv6-prefix-is-published`.

**How it showed.** After a reconnect, readers got both dead addresses for ten minutes and no program was published. The only member with IPv6 kept a deprecated prefix for as long as the machine did.

**Cause.** Each silent voter is half a vote for the standing address, and in IPv6 only polls vote. The rule for VPNs waited for that address to be confirmed. A deprecated address also counted as one that the machine has.

**Fix.** The socket lists first the IPv6 address that the system sends from. When that changes, or differs at a start, the old one is given up without a vote. The vote for the new one then has no standing address for silence to support.

**What failed.** The first version did this in both IP versions, but only while the other had an address. When both changed at once it gave up IPv4, and so kept IPv6.
Taking the machine's new address without a vote was rejected, since it is the home's when a VPN has dropped.

**Cost.** The node has no IPv6 address during the vote, also when a temporary address is replaced. A member with no other is a client for that time. The first vote after that is as open to liars as a newcomer's.

**Tests.** `TestAnIPv6AddressThatTheMachineHasLeftIsGivenUpThoughMostVotersAreOff` and `TestADeprecatedAddressComesAfterTheOneThatTheMachineSendsFrom`.
