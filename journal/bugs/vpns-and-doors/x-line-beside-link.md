# A DSL line that is dialled beside another link passes for a VPN

**Found by** models that fixed and tested the gateways.

**How it showed.** The line `ppp0` comes up while another link, such as a phone's, has a gateway. That link goes, and the node is restarted. Its programs are withdrawn as `left-vpn` until they are confirmed. A veth link stood in for PPP.

**Cause.** A PPP link that another could be carrying [may be a VPN](v1-drop-publishes-home.md), and the node remembers that its programs were on one. After the restart the same link is plainly the line.

**Fix.** None has been tried, and the bug is open as `line-beside-link`.

**Test.** `TestALineThatIsDialledBesideAnotherLinkIsNoVPN` in `egress` is expected to fail.
