# A PPP link beside another gateway cannot be told from a VPN

**Found by** a model that tested [the smaller rule](x-guesses-were-remembered.md) on real processes, with veth links for PPP.

**How it showed.** On such a line, records were withdrawn when the address changed, which is a regression. After a dial that reached no peer, a client stayed withheld at home. And `any`, confirmed in a VPN on `ppp0`, held on a modem that got that name.

**Cause.** In one history `ppp0` is a VPN over Wi-Fi, drops, and a modem is dialled as `ppp0`. In the other `ppp0` is the line, beside an idle Wi-Fi, and is dialled again. Links, routes and the change of address are the same. A dial that reaches nobody likewise looks like a VPN that blocks the node and lets the client through.

**Fix.** None is whole, and the bug is open as `ppp-line-or-vpn`. Taking every such link for as good as the last was the earlier rule, and [leaked](x-ppp-over-ppp.md). The node now rules out what it can: links with PPPoE sessions, routes that lead only to a private subnet, and a link through which peers have answered while it was alone.

**Cost.** One confirmation.

**Test.** The three tests in `known_bugs_test.go` of `egress` are expected to fail.
