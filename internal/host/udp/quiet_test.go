//go:build linux && (amd64 || arm64 || arm)

package udp

import (
	"encoding/binary"
	"net"
	"net/netip"
	"testing"
)

func TestZonesHaveTheNamesThatPackageNetGivesThem(t *testing.T) {
	loopback, err := net.InterfaceByIndex(1)
	if err != nil {
		t.Fatal(err)
	}
	for index, zone := range map[uint32]string{0: "", 1: "%" + loopback.Name, 999999: "%999999"} {
		a := sockaddrOf(netip.MustParseAddrPort("[fe80::1]:7400"))
		binary.NativeEndian.PutUint32(a[scopeAt:], index)
		if got, want := a.addrPort(zones{0: ""}).String(), "[fe80::1"+zone+"]:7400"; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
