package lookup

import "math"

const (
	// Sybils are under this share of the members. A fifth of all IDs come to it if half of the honest peers are clients.
	mostSybils = 1.0 / 3
	// allSybils is the chance, that some members are all Sybils, below which they are taken to have an honest one.
	allSybils = 0.005
)

// MayAllBeSybils reports whether so many of the members who have answered l may. Sybils need never be silent, so the
// less of the network answers, the more of that they are.
func (l *Lookup) MayAllBeSybils(n int) bool { return mayAllBeSybils(n, l.Size(), l.shareThere()) }

// MayAllBeSybilsByPolls is the same for members who were heard without a lookup.
func (f *Finder) MayAllBeSybilsByPolls(n int) bool {
	return mayAllBeSybils(n, f.Directory.Size(), f.Endpoint.Gauge.ResponseRate())
}

func mayAllBeSybils(n int, size, there float64) bool {
	return float64(n) < mostSybils*size && math.Pow(mostSybils/there, float64(n)) > allSybils
}
