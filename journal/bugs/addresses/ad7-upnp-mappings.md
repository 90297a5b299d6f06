# A stop removed another machine's mapping, and mappings piled up

**Found by** a model that tried, on a mock router, what users of similar programs have reported: the cases `upnp-stop-removes-anothers-mapping` and `upnp-mappings-pile-up`.

**Cause.** The node removed its last port without looking whose it had become. And it did not know its own mapping if the router named the machine by its host name, so each check mapped another port.

**Fix.** It looks before it removes, and notes the name that the router gives a mapping that it has just granted.

**Cost.** One more request at each renewal and stop. After a kill, such a router still gets a second mapping until the first runs out.

**Tests.** `TestAStopLeavesTheMappingOfAMachineThatHasTakenThePort` and `TestARouterThatNamesTheMachineByItsHostNameKeepsOneMapping`.
