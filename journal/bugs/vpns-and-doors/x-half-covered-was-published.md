# A client that was withheld for its home's IPv6 address was published

**Found by** a model that tested the fixes for addresses, on real nodes with Transmission: `half-covered-is-published --off`.

**How it showed.** A client was confirmed in a VPN that carries only IPv4, and was withheld as `half-covered` once the home had IPv6. The members with IPv6 then paused for 15 s. Readers found the torrent meanwhile,
under a key that led to the home's IPv6 address before and after. It showed in three runs of three, one of them at 46615e54, and not without the pause.

**Cause.** The rule judged only the addresses that the node knew. The node forgets one when its voters are silent, at a start, and when the machine takes a new one.

**Fix.** Once peers have shown the node outside a tunnel in one IP version, `programs.json` notes that tunnel. The doubt then stands while the machine has a route outside it in that version.

**Rejected.** Going by the route alone would withhold everybody whose kill switch blocks IPv6. Ending the confirmation would keep records from coming back with a VPN that covers both versions again.

**Cost.** A user who then blocks IPv6 by a firewall must confirm once more. A client is still published while the machine has no IPv6 route at all, or if no peer has answered in IPv6 since the VPN came up.

**Test.** `TestAProgramStaysWithheldWhileTheAddressThatItsVPNLeavesOutIsUnknown`.
