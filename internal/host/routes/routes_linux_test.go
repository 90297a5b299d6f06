package routes_test

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/lanternway/lanternway/internal/host/routes"
	"github.com/lanternway/lanternway/lab/testbed"
)

const home = `ip link add eth0 type veth peer name peer0; ip link set eth0 up; ip link set peer0 up
	ip address add 192.168.1.2/24 dev eth0; ip address add 2001:db8:1::2/64 dev eth0 nodad
	ip route add default via 192.168.1.1 metric 100; ip -6 route add default via fe80::1 dev eth0
	tunnel() { ip link add $1 type veth peer name far; ip link set $1 up; ip link set far up; ip address add 10.8.0.2/24 dev $1; }
	cloud() { ip -4 address flush dev eth0; ip address add 192.168.1.2/32 dev eth0; ip route add 192.168.1.1 dev eth0; }
`

func TestWhatAMachineShows(t *testing.T) {
	// Each wants the tunnels, whether there is a policy, how many carriers, the node's tunnel, and whether IPv6 is hidden.
	for name, c := range map[string][2]string{
		"plain":                          {"", "[] false 0  false"},
		"Docker":                         {"ip link add docker0 type bridge; ip address add 172.17.0.1/16 dev docker0; ip link set docker0 up", "[] false 0  false"},
		"a virtual machine's TAP device": {"ip tuntap add tap0 mode tap; ip link set tap0 up", "[] false 0  false"},
		"a rule for what is forwarded":   {"ip rule add iif peer0 table 100", "[] false 0  false"},
		"a private /32 beside another": {
			"cloud; ip route add default via 192.168.1.1 src 192.168.1.2; ip address add 192.168.1.50/32 dev eth0", "[] false 0  false",
		},
		"a private /32 beside a link-local one": {
			"cloud; ip route add default via 192.168.1.1 src 192.168.1.2; ip address add 169.254.7.7/16 dev eth0 scope link", "[] false 0  false",
		},
		"a mesh":      {"tunnel tun0; ip route add 100.64.0.0/10 dev tun0 table 52; ip rule add table 52", "[tun0] true 0  false"},
		"a whole VPN": {"tunnel tun0; ip route add default via 10.8.0.1", "[tun0] false 1 tun0 true"},
		"a VPN that leaves out a probe": {
			"tunnel tun0; ip route add default via 10.8.0.1; ip route add 23.0.0.0/8 via 192.168.1.1", "[tun0] false 1 tun0 true",
		},
		"a VPN for one range": {"tunnel tun0; ip route add 198.18.0.0/15 via 10.8.0.1", "[tun0] false 1  true"},
		"a TAP device by another name": {
			"ip tuntap add office mode tap; ip link set office up; ip address add 10.8.0.2/24 dev office; ip route add default via 10.8.0.1",
			"[office] false 1 office true",
		},
		"one of several next hops": {
			"tunnel ppp0; ip route add default metric 200 nexthop via 192.168.1.1 nexthop via 10.8.0.1", "[ppp0] false 1  true",
		},
		"a VPN by mark": {"tunnel tun0; ip route add default via 10.8.0.1 table 300; ip rule add fwmark 1 table 300", "[tun0] true 2  true"},
		"IPsec": {
			"ip address add 10.9.0.2/32 dev eth0; ip route add default via 192.168.1.1 src 10.9.0.2",
			"[IPsec at 10.9.0.2] false 1 IPsec at 10.9.0.2 true",
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := testbed.NewHost(t)
			h.Run("sh", "-ec", home+c[0])
			var got string
			h.Do(func() {
				table, err := routes.Read()
				if got = fmt.Sprint(err); err == nil {
					got = fmt.Sprintf("%v %t %d %s %t", table.Tunnels, table.HasPolicy, len(table.Carriers), table.OwnWay(false).Tunnel,
						routes.MayBeHidden(netip.MustParseAddr("2001:db8:1::2")))
				}
			})
			if got != c[1] {
				t.Errorf("got %q, want %q", got, c[1])
			}
		})
	}
}

func TestATunnelIsWholeOnlyIfItLeavesOutNoMoreThanItsServer(t *testing.T) {
	const vpn = "tunnel tun0; ip route add default via 10.8.0.1; "
	for change, want := range map[string]bool{
		"true": true,
		"ip route add 198.18.0.1 via 192.168.1.1":                                            true,
		"ip route add 172.16.0.0/12 via 192.168.1.1":                                         true,
		"ip address add 198.18.5.2/24 dev eth0":                                              true,
		"ip -6 route add 2001:db8:7::/48 via fe80::1 dev eth0":                               true,
		"ip route add 198.18.0.0/16 via 192.168.1.1":                                         false,
		"ip route add 198.18.0.1 via 192.168.1.1; ip route add 198.18.0.2 via 192.168.1.1":   false,
		"ip route add default via 192.168.1.1 table 7; ip rule add to 198.18.0.0/16 table 7": false,
		"ip route add throw 198.18.0.0/16":                                                   false,
		"ip route replace default nexthop via 10.8.0.1 weight 256 nexthop via 192.168.1.1":   false,
	} {
		h := testbed.NewHost(t)
		h.Run("sh", "-ec", home+vpn+change)
		h.Do(func() {
			if table, err := routes.Read(); err != nil || table.OwnWay(false).IsWhole != want {
				t.Errorf("after %s the way is %+v (%v)", change, table.OwnWay(false), err)
			}
		})
	}
}

func TestAWatcherHasEveryChangeThatCameBeforeTheCall(t *testing.T) {
	h := testbed.NewHost(t)
	h.Run("sh", "-ec", home)
	var w *routes.Watcher
	h.Do(func() { w = routes.Watch(func() {}) })
	defer w.Close()
	for i, change := range []string{"ip rule add fwmark 1 table 7", "ip rule del fwmark 1", "ip -6 rule add sport 1 table 7"} {
		var table *routes.Table
		h.Do(func() { w.Table() })
		h.Run("sh", "-ec", change)
		if h.Do(func() { table, _ = w.Table() }); table.IsSelective != (i != 1) {
			t.Errorf("after %s the table is %+v", change, table)
		}
	}
}
