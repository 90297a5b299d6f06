package driver

import (
	"net/netip"
	"testing"

	"github.com/lanternway/lanternway/internal/host/portmap"
)

func TestAMappedAddressIsOnTheLinkThatItsRouterForwardsTo(t *testing.T) {
	ip := netip.MustParseAddr
	router, lan, home, exit := ip("198.18.0.1"), ip("192.168.1.2"), ip("2001:db8:1::2"), ip("2001:db8:2::2")
	d := Driver{mapping: portmap.Mapping{External: netip.AddrPortFrom(router, 7500), Internal: lan}}
	sharesLink := d.throughRouter(func(own, public netip.Addr) bool { return own == lan && public == home })
	if !sharesLink(router, home) {
		t.Error("the router's address is apart from the home's")
	}
	if sharesLink(router, exit) || sharesLink(ip("198.18.0.2"), home) {
		t.Error("an address passes that is on another link, or on none")
	}
}
