package rpc

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

// A peer that starts during a partition would take its own side for the whole network. So each peer tells whoever
// pings it what is usual, and a new one goes by that until it has polled for a minute without seeing a Fall.

// A Hearsay is what members have said is usual. The zero value is ready.
type Hearsay struct {
	// Both are in rising order.
	usual, growth []uint8
}

// Add takes a member's word, and returns the UsualRate and the growth to believe. Liars must be three fifths of those
// who answer to lower these, which could cause a denial, and two fifths to raise them.
func (h *Hearsay) Add(pong *wire.Pong) (usual, growth float64) {
	add := func(said *[]uint8, percent uint8) float64 {
		i, _ := slices.BinarySearch(*said, percent)
		*said = slices.Insert(*said, i, percent)
		return min(float64((*said)[len(*said)*3/5])/100, 1)
	}
	return add(&h.usual, pong.Usual), add(&h.growth, pong.Growth)
}

// SetSize takes the network's, so that g can tell how much that has grown since the polls on which UsualRate rests.
func (g *Gauge) SetSize(size float64) { g.size = size }

// Pong returns the reply to a Ping.
func (g *Gauge) Pong() *wire.Pong {
	percent := func(share float64) uint8 { return uint8(math.Round(100 * min(max(share, 0), 1))) }
	pong := &wire.Pong{Usual: percent(g.UsualRate())}
	if g.usualSize > 0 {
		pong.Growth = percent(g.size/g.usualSize - 1)
	}
	return pong
}

// Hear takes the reply to a poll. The first few may all be liars', so they change nothing by themselves.
func (g *Gauge) Hear(pong *wire.Pong) {
	if g.learned >= time.Minute || len(g.hearsay.usual) >= History {
		return
	}
	usual, growth := g.hearsay.Add(pong)
	if len(g.hearsay.usual) < Samples/4 {
		return
	}
	if g.learned > 0 {
		usual = max(usual, g.UsualRate()) // The others may have started with it, and know no more.
	}
	g.unusual, g.usualSize = usual-OrdinaryRate, g.size/(1+growth)
}
