# What became of the leads about the gateways

**Found by** models that read the code. Another followed up those that could leak or lose. "Real" means real processes, and the tests run on a fake machine or node.

| Lead | Result |
|---|---|
| A call without a link takes over the home's address unnoticed | True, and fixed: `TestTheGateIsToldOfAnAddressThatACallWithoutALinkTakesOver` |
| A PPP VPN that is seen while its carrier has no gateway stays a line | Fixed: `TestAVPNThatHasLostItsCarrierIsNoLine` |
| A machine with a public address is not seen in a VPN that blocks the node | Fixed: `TestAMachineWithAPublicAddressIsInAVPNUnlessPeersShowThatItIsNot` |
| A Kubo with a new ID and port is published if another program has its port in the VPN | The node now goes by that very socket. It has no test of its own |
| Beside a service, an open Kubo's name is judged as a hidden one's | True in the seeded households, and fixed |
| The round for entering a VPN is missed if Kubo is off | Fixed: `TestKuboIsAskedToProvideAgainIfItWasOffWhenTheVPNCameUp`. By the code, it can still be missed if the node restarts just then |
| A torrent with both forms of the tracker's URL is published and withdrawn by turns | Fixed: a case of `TestAStopOfATorrentThatTheClientServesEndsNothing` |
| `Bootstrap` passes for a host on loopback | Fixed: `TestAHostOnLoopbackIsNotToldThatItCanBeFound` |
| A host with `Config.Interface` names the home | The interface is now heeded. That was not run |
| A provide or a name during a fetch withdraws Kubo's records | The name's script passes (real). A provide goes through the same code |
| Content records keep a program's old port until its next round | True by the code, and not changed. By go-libp2p's source, a routed host whose dial fails asks for the peer, whose own record follows |
| `FindIPNS` ignores a failed page | By the code it now fails, unless all holders who answer have been read |
| A blocked owner stays among Kubo's relays while no other is offered | True by the code, and not changed |
| A ninth program pushes out a live script that listens nowhere | True by the code, and not changed. It looks like one that has ended |
| A forced round brings back a withdrawn CID early | True by the code. Kubo's own round does so within a day |
| A Kubo on the LAN that names only IPv6 gets no IPv4 address | Not tried |
| A service takes another program's listener for that of a qBittorrent with a mapped port | Not tried |
| `ipns.jsonl` is not synced when it is made | Not tried |
