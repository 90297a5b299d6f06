package rollcall

import (
	"math"

	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/record"
)

// A Bar returns the number that those who answer must exceed, on a roll of n members.
type Bar func(n float64) float64

// ToSave is the writer's. Any two sets that clear it have an honest member in common.
// It takes a quorum of signers in any case, so a small network's readers need not allow for fewer.
func ToSave(n float64) float64 { return max((n+liarsAmong(n))/2, record.Quorum-1) }

// ToDeny is the reader's. With ToSave it adds up to all members and the liars again, who answer on both sides. One of
// the two may be met exactly. In a network that is too small to save, it is met by nobody at all.
func ToDeny(n float64) float64 { return n + liarsAmong(n) - ToSave(n) - hair }

// hair is less than any member, and more than any error of rounding.
const hair = 1e-6

func liarsAmong(n float64) float64 { return math.Floor(n / threat.OneIn) }
