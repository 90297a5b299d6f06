package udp_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/host/udp"
	"github.com/lanternway/lanternway/lab/testbed"
)

func TestADeprecatedAddressComesAfterTheOneThatTheMachineSendsFrom(t *testing.T) {
	for deprecated, want := range map[string]string{"2001:db8:1::2": "2001:db8:2::2", "2001:db8:2::2": "2001:db8:1::2"} {
		h := testbed.NewHost(t)
		h.Run("sh", "-ec", `ip link add eth0 type veth peer name peer0; ip link set eth0 up; ip link set peer0 up
			ip address add 2001:db8:1::2/64 dev eth0 nodad; ip address add 2001:db8:2::2/64 dev eth0 nodad
			ip -6 route add default via fe80::1 dev eth0
			ip address change `+deprecated+`/64 dev eth0 nodad preferred_lft 0`)
		var local []netip.AddrPort
		h.Do(func() {
			if s, err := udp.Listen(":0"); err == nil {
				local = s.Local()
				s.Close()
			}
		})
		first := slices.IndexFunc(local, func(a netip.AddrPort) bool { return a.Addr().IsGlobalUnicast() })
		if first < 0 || local[first].Addr().String() != want {
			t.Errorf("with %s deprecated, the addresses are %v", deprecated, local)
		}
	}
}
