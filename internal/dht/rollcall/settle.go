package rollcall

import (
	"math"

	"github.com/lanternway/lanternway/internal/dht/threat"
)

// ToSettle is the bar for calling a record the newest. It is more members than the Sybils can be, and few enough to be
// met while half are off. So it rules out a small side, and not every side beyond which an update may be saved.
func ToSettle(n float64) float64 { return min(threat.MostSybils*n+hair, ToDeny(n)) }

// Number returns the roll, which is never less than the list.
func (r *Roll) Number() float64 { return max(r.size(), r.members.Size()) }

// Crowded reports whether so many of the listed IDs are packed together that a count of heads would mislead.
func (r *Roll) Crowded() bool { return float64(r.members.Zone.Len()) > r.members.Size()*5/4 }

// SampleClears reports whether over bar members answer, to judge by a fair sample of a list of the given size.
func SampleClears(heard, asked, size, bar float64) bool {
	if bar < 0 || asked == 0 || bar >= size {
		return bar < 0
	}
	share, unasked := bar/size, max(1-asked/size, 0)
	return heard/asked > share+deviations*math.Sqrt(share*(1-share)*unasked/asked)
}
