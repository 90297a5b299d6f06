package interop

import (
	"crypto/rand"
	"encoding/hex"
	"net"
	"net/http"
	"strings"

	"github.com/lanternway/lanternway"
)

// These stories of TestNoLeaks are of what the node knows of the whole machine.

// announceOpenly has a script announce a torrent that may be found at home.
func (h *vpnHome) announceOpenly() lanternway.Key {
	hash := rand.Text()[:20]
	h.announce("", "'"+announceURL+"?port=6881&left=0&numwant=0&info_hash="+hash+"'")
	key, _ := lanternway.ParseKey(hex.EncodeToString([]byte(hash)))
	return key
}

func dockersBridge(h *vpnHome) {
	h.drop()
	h.Run("sh", "-ec", "ip link add docker0 type bridge; ip address add 172.17.0.1/16 dev docker0; ip link set docker0 up")
	h.startNode()
	h.expectAt(h.own, h.announceOpenly())
}

func vpnGoesBeforeAnyCall(h *vpnHome) {
	h.drop()
	h.startNode()
	h.dig("tun0")
	h.connect()
	h.exit.expectFound(h.Node)
	h.drop()
	h.own.expectFound(h.Node)
	h.expectWithheld("left-vpn", h.startAria2())
	h.expectNothingPublished()
}

func anyThenAVPN(h *vpnHome) {
	h.startNode()
	key := h.announceOpenly()
	h.Run(h.internet.Program, "confirm", "aria2", "any")
	h.expectAt(h.own, key)
	h.connect()
	h.exit.expectFound(h.Node)
	h.expectWithheld("tunnel", key)
	h.hide(key.String())
	h.Run(h.internet.Program, "confirm", "aria2", "any")
	h.expectAt(h.exit, key)
	h.drop()
	h.own.expectFound(h.Node)
	h.expectWithheld("left-vpn", key)
}

// vpnForOnlyTheMembers leaves out every address that the node takes to stand for the internet.
func vpnForOnlyTheMembers(h *vpnHome) {
	h.Run("ip", "route", "add", "198.18.0.0/15", "via", "10.8.0.1")
	h.dropUnderAny()
}

// pppBesideTwoLines has a default route with several next hops.
func pppBesideTwoLines(h *vpnHome) {
	h.drop()
	h.dig("ppp0")
	h.Run("sh", "-ec", "ip route replace default nexthop via 192.168.1.1 nexthop via 192.168.1.1 weight 2")
	h.connect()
	h.dropUnderAny()
}

func (h *vpnHome) dropUnderAny() {
	h.startNode()
	key := h.startAria2()
	h.expectWithheld("tunnel", key)
	h.Run(h.internet.Program, "confirm", "aria2", "any")
	h.expectAt(h.exit, key)
	h.drop()
	h.own.expectFound(h.Node)
	h.expectWithheld("left-vpn", key)
}

// ipsecMapsNoPort leaves the LAN out of the VPN, so that the home's router would answer.
func ipsecMapsNoPort(h *vpnHome) {
	h.drop()
	h.own.startDaemon("")
	h.Run("sh", "-ec", `ip address add 10.9.0.2/32 dev eth0; ip route add 192.168.1.0/24 dev eth0 table 220
		ip route add default via 192.168.1.1 src 10.9.0.2 table 220; ip rule add table 220`)
	h.Run(h.internet.Program, "network", "new", "own", "--difficulty", "1")
	h.Start(h.internet.Program, "node", "--network", "own.toml")
	timed(h.t, "the node says that it has no router to ask", func() bool {
		said, _ := h.Try(h.internet.Program, "status", "--json")
		return strings.Contains(said, lanternway.ErrNoRouter.Error())
	})
	if link, _ := h.Try(h.internet.Program, "invite", "--json"); h.own.forwards() || strings.Contains(link, h.own.ip) {
		h.t.Errorf("the router forwards a port, or the link is %s", link)
	}
}

// unknownClientsForgery has a process that listens send a stranger's URL, under the user agent of anonymous libtorrent.
func unknownClientsForgery(h *vpnHome) {
	h.drop()
	h.startNode()
	var listener net.Listener
	var err error
	if h.Do(func() { listener, err = net.Listen("tcp", "0.0.0.0:6881") }); err != nil {
		h.t.Fatal(err)
	}
	defer listener.Close()
	go http.Serve(listener, http.NotFoundHandler())
	for _, port := range []string{"6881", "9999"} {
		request, _ := http.NewRequest(http.MethodGet, announceURL+"?left=0&numwant=0&info_hash=chosen-by-a-stranger&port="+port, nil)
		request.Header.Set("User-Agent", "curl/7.81.0")
		if _, err := h.HTTP().Do(request); err != nil {
			h.t.Fatal(err)
		}
	}
	h.expectNothingPublished()
}
