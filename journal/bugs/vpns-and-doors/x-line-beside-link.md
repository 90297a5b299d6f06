# A DSL line that is dialled beside another link passes for a VPN

**Found by** models that fixed and tested the gateways.

**How it showed.** The line `ppp0` comes up while another link, such as a phone's, has a gateway. That link goes, and the node is restarted. Its programs are withdrawn as `left-vpn` until they are confirmed. A veth link stood in for PPP.

**Cause.** A PPP link that another could be carrying [may be a VPN](v1-drop-publishes-home.md), and the node remembers that its programs were on one. After the restart the same link is plainly the line.

**Fix.** The sighting has the link's public address, at which the program goes on passing. It is dropped once peers show that address through a link that nothing could carry. Links with PPPoE sessions are lines from the start. This kernel has no PPP, so that part was tested only on the text of `/proc/net/pppoe`. See also [the common cause](x-guesses-were-remembered.md).

**Cost.** A PPP line without PPPoE needs one confirmation if its address changes while the other link still has a gateway. That looks just like a VPN that has dropped to a line.

**Test.** `TestALineThatIsDialledBesideAnotherLinkIsNoVPN` and `TestAVPNThatHasLostItsCarrierIsNoLine` in `egress`.
