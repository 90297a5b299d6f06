package storage

import "testing"

// BenchmarkRoom offers a store four times its quota, and then real records until
// it has no room. It reports counts and not speed, for journal/quotas.md.
func BenchmarkRoom(b *testing.B) {
	const quota, offers = 1 << 20, 30_000
	for _, flood := range []struct {
		name                   string
		keys, owners, networks int
	}{
		{"spread out", offers, offers, offers},
		{"one key", 1, offers, offers},
		{"16 keys", 16, offers, offers},
		{"one owner", offers, 1, offers},
		{"one network", offers, offers, 1},
		{"16 networks", offers, offers, 16},
		{"256 networks", offers, offers, 256},
	} {
		b.Run(flood.name, func(b *testing.B) {
			var taken, room int
			for b.Loop() {
				k := NewStore(quota)
				taken = fill(k, offers, func(i int) Copy {
					c := fresh(i%flood.keys, i%flood.owners)
					c.Source = uint32(i % flood.networks)
					return c
				})
				room = fill(k, offers, func(i int) Copy { return fresh(-1-i, -1-i) })
			}
			b.ReportMetric(float64(taken), "taken")
			b.ReportMetric(float64(room), "left")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// fill offers n copies, and returns how many were taken.
func fill(k *Store, n int, offer func(i int) Copy) (taken int) {
	for i := range n {
		if takes(k, offer(i)) {
			taken++
		}
	}
	return taken
}
