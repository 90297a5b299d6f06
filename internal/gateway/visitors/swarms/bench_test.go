package swarms

import (
	"math/rand/v2"
	"testing"
)

// BenchmarkAnnounce renews random ones of a million peers, whose swarms' sizes follow Zipf's law.
func BenchmarkAnnounce(b *testing.B) {
	table, zipf := New(DefaultRoom), rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.001, 1, 200_000)
	torrents, room := make([]int32, 1_000_000), make([]byte, 1500)
	announce := func(n int) {
		a := Announce{Hash: hashOf(int(torrents[n])), From: at(n), IsSeed: n%3 == 0, Want: [2]int{50}}
		if err := table.Announce(&a, &Answer{Peers: [2][]byte{room[:0]}}); err != nil {
			b.Fatal(err)
		}
	}
	for n := range torrents {
		torrents[n] = int32(zipf.Uint64())
		announce(n)
	}
	b.ReportAllocs()
	for b.Loop() {
		announce(rand.IntN(len(torrents)))
	}
}
