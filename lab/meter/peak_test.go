package meter

import (
	"net/netip"
	"testing"
	"time"
)

func TestAPeakCountsEachAddressOnceInAnyTwoMinutes(t *testing.T) {
	var p Peak
	host := netip.MustParseAddr("192.0.2.1")
	for second := range uint16(600) {
		now := time.Duration(second) * time.Second
		p.Note(netip.AddrPortFrom(host, 1000+second), now)
		p.Note(netip.AddrPortFrom(host, 1), now)
	}
	if p.Most != 121 {
		t.Errorf("a new address each second and one steady one peak at %d, want 121", p.Most)
	}
}
