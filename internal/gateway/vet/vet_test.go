package vet

import (
	"fmt"
	"testing"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/network"
)

func TestWhereAStrangerMaySendAProgram(t *testing.T) {
	const (
		peer = "/p2p/QmYyQSo1c1Ym7orWxLYvCrM2EmxFTANf8wXmmE7DWjhx5N"
		cert = "/certhash/uEiDDq4_xNyDorZBH3TlGazyJdOWSwvo4PUo5YHFMrvDE8g"
	)
	for _, c := range []struct {
		public, private bool
		addresses       []string
	}{
		{true, true, []string{
			peer, "/ip4/192.0.2.1/udp/7500", "/ip6/2001:db8::1/tcp/4001" + peer,
			"/ip4/192.0.2.1/udp/4001/quic-v1/webtransport" + cert, "/ip4/192.0.2.1/udp/4001/webrtc-direct" + cert,
			"/ip4/192.0.2.1/tcp/4001" + peer + "/p2p-circuit" + peer, "/ip4/192.0.2.1/tcp/4001/tls/sni/a.example.org/ws",
			"/dns4/Example.com/tcp/443/wss", "/dns/a.b.libp2p.direct/tcp/443/tls/http",
			"/dns4/files.example.com.np/tcp/443/wss",
		}},
		{false, true, []string{
			"/ip4/127.0.0.1/tcp/5001", "/ip4/192.168.1.1/tcp/80", "/ip6/::ffff:10.0.0.1/tcp/80", "/ip6/64:ff9b::a00:1/tcp/80",
			"/dns4/example.com/tcp/80/ws", "/dns4/example.com/tcp/4001", "/ip4/192.0.2.1/tcp/443/tls/sni/localhost/ws",
			"/dns4/localhost/tcp/443/wss", "/dns4/192.168.1.1/tcp/443/wss", "/dns4/0x7f.1/tcp/443/wss", "/dns4/nas.local/tcp/443/wss",
			"/dns4/router.home.arpa/tcp/443/wss", "/dns4/com/tcp/443/wss", "/dns4/localhost#.example.com/tcp/443/wss",
			"/dns4/example.com/tcp/80/ws" + peer + "/p2p-circuit/tls", "/dns4/example.com/tcp/80/http/tls", "/dns4/example.com/udp/53/tls",
		}},
		{false, false, []string{
			"/unix/var/run/docker.sock", "/ip4/192.0.2.1/tcp/1/unix/run/x", "/dnsaddr/example.com/tcp/443/wss",
			"/ip6zone/eth0/ip6/fe80::1/tcp/80", "/ip4/0.0.0.0/tcp/80", "/ip4/224.0.0.1/udp/1900", "/ip4/169.254.169.254/tcp/80/http",
			"/ip4/192.0.2.1", "/ip4/192.0.2.1/tcp/0", "/tcp/80/tcp/80", "/ip4/192.0.2.1/tcp/1/ip4/10.0.0.1/tcp/80",
			"/ip4/192.0.2.1/tcp/80/http/http-path/reboot",
		}},
	} {
		for _, text := range c.addresses {
			a := multiaddr.StringCast(text)
			if public, private := Safe(network.Rules{}, a), Safe(network.Rules{Private: true}, a); public != c.public || private != c.private {
				t.Errorf("%s is passed on in a public network: %v, and in a private one: %v", a, public, private)
			}
		}
	}
}

func TestOwnersTakeTurnsInThePagesOrder(t *testing.T) {
	onPorts := func(owner byte, ip string, ports ...int) (r lanternway.Record) {
		r.Owner[0] = owner
		for _, port := range ports {
			r.Addresses = append(r.Addresses, multiaddr.StringCast(fmt.Sprintf("/ip4/%s/tcp/%d", ip, port)))
		}
		return r
	}
	page := []lanternway.Record{
		onPorts(9, "192.0.2.9", 1, 2, 3, 4, 5), onPorts(2, "10.0.0.2", 1), onPorts(7, ""), onPorts(3, "192.0.2.3", 6, 7, 8),
	}
	var got []string
	for _, lead := range Leads(network.Rules{}, page, 3, func(l Lead) bool { return l.Address.String() != "/ip4/192.0.2.3/tcp/6" }) {
		port, _ := lead.Address.ValueForProtocol(multiaddr.P_TCP)
		got = append(got, fmt.Sprint(lead.Owner[0], ":", port))
	}
	if want := "[9:1 7: 3:7 9:2 3:8 9:3]"; fmt.Sprint(got) != want {
		t.Errorf("got %v, want %s", got, want)
	}
}
