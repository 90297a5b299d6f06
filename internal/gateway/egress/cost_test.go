package egress

import (
	"net/netip"
	"testing"
)

// BenchmarkALook is what a node pays each second while a program has leases, and for each of that program's calls.
func BenchmarkALook(b *testing.B) {
	for b.Loop() {
		footingOf(readHost(), netip.IPv6Unspecified(), "", nil).weigh(source{}, readHost())
	}
}
