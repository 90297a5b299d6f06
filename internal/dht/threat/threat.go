// Package threat has the numbers of the threat model: how many of a network's peers may be Sybils, and what it
// therefore takes to believe some of them. docs/design/odds.md works out the chances that follow.
package threat

import "math"

const (
	// The promises allow one ID in OneIn to be a Sybil's. SybilShare is the same as a share of all IDs.
	OneIn      = 5
	SybilShare = 1.0 / OneIn
	// Sybils are all members, unlike the honest peers behind NATs. So they come to SybilMembers of the members if a third
	// of the honest peers are behind NATs, and to MostSybils if half are.
	SybilMembers, MostSybils = 0.27, 1.0 / 3
	// Plenty is a share of the members that is more than Sybils alone can make up.
	Plenty = 0.4
	// Below a chance of allSybils that they are all Sybils, some members are taken to have an honest one among them.
	allSybils = 0.005
)

// MayAllBeSybils reports whether n members who have answered may, in a network of the given size of which a share is
// there. Sybils need never be silent, so the less of the network answers, the more of that they are.
func MayAllBeSybils(n int, size, there float64) bool {
	return float64(n) < MostSybils*size && math.Pow(MostSybils/there, float64(n)) > allSybils
}
