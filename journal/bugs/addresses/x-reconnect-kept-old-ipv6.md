# A machine whose link had been down kept its old IPv6 address

**Found by** a model that tested [the fix for new prefixes](ad2-old-ipv6-address-stands.md) on real nodes: `reconnect-keeps-old-ipv6`.

**How it showed.** A machine had no addresses for 8 s, and came back with new ones while 7 of 10 members with IPv6 were off. After 150 s readers still got both dead addresses, in two runs of two. A change in one step took 6 s.

**Cause.** An address was given up only if one change both removed it and brought another. A machine without any address keeps the standing ones, and the later change had nothing to compare with.

**Fix.** The node also gives it up when the machine gains its first IPv6 address, and that is another.

**Cost.** Behind an IPv6 NAT, each reconnect costs a vote. In the script, readers now get the new IPv4 address after 46 s.

**Test.** `TestAnIPv6AddressThatTheMachineHasLeftIsGivenUpThoughMostVotersAreOff`, in its case without a link.
