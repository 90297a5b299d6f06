package ipfs

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease/leasetest"
)

// A tunnelGate is in a VPN, whose interface the program does not name.
type tunnelGate struct{ openGate }

func (tunnelGate) IsInVPN() bool              { return true }
func (tunnelGate) LeadsOut([]netip.Addr) bool { return false }

func TestARoundInAVPNBringsBackNoAddressOfTheHomes(t *testing.T) {
	const machines, routers = "198.51.100.1", "198.51.100.2"
	for _, home := range []string{machines, routers} {
		synctest.Test(t, func(t *testing.T) {
			node := &fakeNode{}
			book := leasetest.New(t, node)
			rt := routerOn(t, node, book)
			rt.isFleeting = func(netip.Addr) bool { return false }
			round := provideBody(kubo, `"`+rawCID+`"`, `"/ip4/192.168.1.2/tcp/1","/ip4/`+home+`/tcp/1"`)
			ask(rt, "PUT", "providers/", "", round)
			rt.gate = tunnelGate{}
			ask(rt, "PUT", "providers/", "", round)
			key, _ := parseCID(rawCID)
			if says := book.Says(key); strings.Contains(says, home) || !strings.Contains(says, "/ip4/0.0.0.0/tcp/1") {
				t.Errorf("in the VPN, the record has %s", says)
			}
		})
	}
}

func TestAHomeAddressThatKuboHasFromItsRouterIsNotPublishedInAVPN(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &fakeNode{offers: make(chan lanternway.Offer, 1)}
		rt := newRouter(t, node)
		rt.gate = openGate{isInVPN: true}
		ask(rt, "PUT", "providers/", "", provideBody(kubo, "", `"/ip4/192.0.2.1/tcp/4001","/ip4/198.51.100.1/tcp/24001",`+
			`"/ip4/198.51.100.1/tcp/24001/tls/sni/198-51-100-1.k51.libp2p.direct/ws",`+
			`"/dns4/198-51-100-1.k51.libp2p.direct/tcp/24001/tls/ws","/dns4/example.org/tcp/443/tls/ws"`))
		if published := fmt.Sprint((<-node.offers).Addresses); strings.Contains(published, "198") || !strings.Contains(published, "example.org") {
			t.Errorf("the record has %s", published)
		}
	})
}
