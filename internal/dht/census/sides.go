package census

import (
	"math"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/record"
)

// No peer can tell a partition from an outage, and the network has to work after an outage. So a side saves only if it
// is large, and a reader says that a key has no more only if the silent would not be such a side, even with the liars
// who answer on both. journal/sides.md has the reasons for these shares.

const (
	// A writer saves only while over SavingShare of the members answer, which allows for half of them being off.
	SavingShare = 0.45
	// With three tenths of the honest members off, 76% of the usual answer, less a reader's bad luck with blocked pairs.
	// A large network must answer then, so its readers never ask for more than outageShare of the usual.
	outageShare = 0.705
	// In a community of up to SmallCommunity any 8 members can save, as the few who are on of an evening must.
	SmallCommunity = 4 * record.Quorum
	// mostGrowth bounds the newcomers that are discounted, or the few who are silent in a boom would pass for a side.
	mostGrowth = 0.5
	// deviations is by how many standard deviations a sample must clear a bar.
	deviations = 3
)

// ReadingShare returns the share of the members that a reader must hear more than. It goes by the share that usually
// answers, since members who had left before a partition are on neither side of it.
func ReadingShare(size, usual float64) float64 {
	if size <= SmallCommunity {
		return max((1-rpc.Fall)*usual, 0.5) // Here the silent may have saved, so any fall counts.
	}
	// The other side has those who are missing, and the liars.
	share := max(usual+threat.SybilShare*usual-SavingShare, SavingShare)
	if size > Wave {
		return min(share, max(outageShare*usual, SavingShare))
	}
	return share
}

// Clears reports whether a share that was found among some members shows that of all to be over a bar. The margin
// shrinks as the sample comes to be everyone or a whole Wave, which is believed as it stands.
func Clears(share, sampled, size, bar float64) bool {
	unknown := max(1/max(sampled, 1)-1/min(size, Wave), 0)
	return share > bar+deviations*math.Sqrt(bar*(1-bar)*unknown)
}

// A Tally is how many of some members have answered.
type Tally struct{ Heard, Asked int }

// Share returns that of them who have, or 0 if nobody was asked.
func (t Tally) Share() float64 { return float64(t.Heard) / float64(max(t.Asked, 1)) }

// MayBeSplit reports whether the silent may be the other side of a partition, and have saved records there.
func (c Count) MayBeSplit(size float64) bool {
	if c.Everyone && c.All.Asked-c.All.Heard < record.Quorum {
		return false
	}
	// Members who join one side of a partition must not make up for those on the other.
	share := 1 - (1-c.All.Share())*(1+min(c.Growth, mostGrowth))
	return !c.Clears(share, size, ReadingShare(size, c.Usual))
}

// MaySave reports whether so many answer that readers beyond a partition would not do without them.
func (c Count) MaySave(size float64) bool { return c.Clears(c.All.Share(), size, SavingShare) }

// Outdated reports whether c may be from before a partition that a writer has met, so that it cannot vouch for a save.
// The writer's own requests went out at the given time, and the given share of them was answered.
func (c Count) Outdated(share float64, asked time.Time) bool {
	counted := c.All.Share()
	return c.Began.Before(asked) && counted > SavingShare && share < (1-rpc.Fall)*counted
}

// Clears is the function of that name, for a share that c has found.
func (c Count) Clears(share, size, bar float64) bool {
	if c.Everyone || c.Over {
		return share > bar
	}
	return Clears(share, float64(c.All.Asked), size, bar)
}
