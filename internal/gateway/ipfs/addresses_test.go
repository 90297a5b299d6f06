package ipfs

import (
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lanternway/lanternway/internal/gateway/lease/leasetest"
)

// A tunnelGate is in a VPN, whose interface the program does not name.
type tunnelGate struct {
	openGate
	home string
}

func (tunnelGate) IsInVPN() bool                { return true }
func (tunnelGate) LeadsOut([]netip.Addr) bool   { return false }
func (g tunnelGate) WasHome(ip netip.Addr) bool { return ip.String() == g.home }

func TestARoundInAVPNBringsBackNoAddressOfTheHomes(t *testing.T) {
	const machines, routers = "198.51.100.1", "198.51.100.2"
	for _, home := range []string{machines, routers} {
		synctest.Test(t, func(t *testing.T) {
			node := &fakeNode{}
			book := leasetest.New(t, node)
			rt := routerOn(t, node, book)
			rt.isThisMachine = func(ip string) bool { return ip == machines }
			rt.isFleeting = func(netip.Addr) bool { return false }
			round := provideBody(kubo, `"`+rawCID+`"`, `"/ip4/192.168.1.2/tcp/1","/ip4/`+home+`/tcp/1"`)
			ask(rt, "PUT", "providers/", "", round)
			rt.gate = tunnelGate{home: routers}
			ask(rt, "PUT", "providers/", "", round)
			key, _ := parseCID(rawCID)
			if says := book.Says(key); strings.Contains(says, home) || !strings.Contains(says, "/ip4/0.0.0.0/tcp/1") {
				t.Errorf("in the VPN, the record has %s", says)
			}
		})
	}
}
