package door

import (
	"net/netip"
	"testing"

	"github.com/lanternway/lanternway"
)

type nodeAt netip.Addr

func (n nodeAt) Addr() netip.AddrPort    { return netip.AddrPortFrom(netip.Addr(n), 7500) }
func (nodeAt) Status() lanternway.Status { return lanternway.Status{} }

func TestAClientThatListensEverywhereIsTiedToNoInterface(t *testing.T) {
	from := netip.MustParseAddr("192.0.2.1")
	c, node := Caller{From: from, Here: true}, nodeAt(from)
	if via := c.Via(node, []netip.Addr{from, netip.IPv6Loopback()}); via == "" {
		t.Error("a bound client is tied to none")
	}
	if via := c.Via(node, []netip.Addr{netip.MustParseAddr("127.0.0.1"), from}); via != "" {
		t.Errorf("it is tied to %q", via)
	}
}
