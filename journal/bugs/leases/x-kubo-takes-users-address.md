# Kubo's provide removed an address of that Kubo which the user had published for once

**Found by** a tester of the gateways, with a real Kubo.

**How it showed.** `provide --once --address /dns4/HOST/tcp/443/tls/ws/p2p/ID` was saved, and after `ipfs add` the address was gone.

**Cause.** The fix for [an upgrade's old records](x-upgrade-freezes-kubo-addresses.md) took every offer of that form for an earlier release's lease, for ever.

**Fix.** That is done once, at the first start without `leases.jsonl`, when such offers become leases.

**Test.** `TestAProgramsProvideSparesAnAddressOfItsOwnThatTheUserGave` in `lease` failed before.

**Cost.** After going back to an earlier release and upgrading again, addresses that Kubo gave meanwhile stay until their record's end.
