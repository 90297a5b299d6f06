package plan

import (
	"math"
	"time"

	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/scenario"
)

// Classes is how many classes of peer decide which pairs are blocked. A
// firewall can then hold a set of class pairs that does not grow with the
// network. Up to this many peers, every pair is drawn for itself.
const Classes = 1024

// Class returns the class of a peer.
func Class(peer PeerID) int { return int(peer) % Classes }

// Blocks says which pairs of peers cannot talk. It is a pure function of its
// parameters, which the history holds.
type Blocks struct {
	seed uint64
	// Chances out of 2^32: that a pair with one of the worst peers in it is
	// blocked, that another pair is, and that a block is one-way.
	worst, others, oneWay uint64
}

// One class in worstEvery holds the worst peers.
const worstEvery = 5

// NewBlocks returns the blocked pairs for the given parameters.
func NewBlocks(l history.Links) Blocks {
	// Even an even draw has this share of its pairs touch one of the worst peers.
	const touching = 1 - (1-1.0/worstEvery)*(1-1.0/worstEvery)
	worst := min(1, l.BlockedPairs*max(l.BlockedSkew, touching)/touching)
	others := max(0, l.BlockedPairs-worst*touching) / (1 - touching)
	chance := func(p float64) uint64 { return uint64(math.Round(p * (1 << 32))) }
	return Blocks{seed: mix(l.Seed), worst: chance(worst), others: chance(others), oneWay: chance(l.OneWay)}
}

// Blocked reports whether packets from one peer never reach another. It
// depends only on their classes, and a class may be passed for a peer.
func (b *Blocks) Blocked(from, to PeerID) bool {
	x, y := Class(from), Class(to)
	chance := b.others
	if x%worstEvery == 0 || y%worstEvery == 0 {
		chance = b.worst
	}
	draw := mix(b.seed + pair(x, y))
	if draw>>32 >= chance {
		return false
	}
	bothWays := draw&math.MaxUint32 >= b.oneWay || x == y
	return bothWays || (draw&1 == 0) == (x < y)
}

// Links says how packets fare between any two peers, apart from loss, NATs and events.
type Links struct {
	Blocks
	// Parameters is what the history needs in order to recompute Blocks.
	Parameters history.Links
	// delays holds evenly spaced quantiles of the one-way delay.
	delays [4096]time.Duration
}

// Delay returns how long a packet takes between two peers, either way.
func (l *Links) Delay(a, b PeerID) time.Duration {
	return l.delays[mix(^l.seed+pair(int(a), int(b)))%uint64(len(l.delays))]
}

// LeastDelay returns the shortest Delay. It is never zero.
func (l *Links) LeastDelay() time.Duration { return l.delays[0] }

func linksOf(s *scenario.Scenario) *Links {
	n := s.Network
	l := &Links{Parameters: history.Links{Seed: s.Seed, BlockedPairs: n.BlockedPairs, OneWay: n.OneWay, BlockedSkew: n.BlockedSkew}}
	l.Blocks = NewBlocks(l.Parameters)

	// The fastest half percent of pairs are all given the same delay. Nothing
	// that a peer does can affect another sooner than that, which is what lets
	// the simulator run peers in parallel.
	const fastest, loopback = 0.005, 100 * time.Microsecond
	probit := func(p float64) float64 { return math.Sqrt2 * math.Erfinv(2*p-1) }
	sigma := math.Log(float64(max(n.RTTP99, 1))/float64(max(n.RTTMedian, 1))) / probit(0.99)
	for i := range l.delays {
		quantile := max(fastest, (float64(i)+0.5)/float64(len(l.delays)))
		delay := time.Duration(float64(n.RTTMedian) / 2 * math.Exp(sigma*probit(quantile)))
		l.delays[i] = max(loopback, delay.Round(time.Microsecond))
	}
	return l
}

// pair gives each unordered pair a number of its own.
func pair(a, b int) uint64 { return uint64(min(a, b))<<32 | uint64(max(a, b)) }

// mix is the finalizer of SplitMix64: a cheap hash whose every bit is good.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
