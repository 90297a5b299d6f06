// Package script turns a seed into a whole run: the identities, the blocked pairs, the faults and the calls.
package script

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/audit/history"
	"github.com/lanternway/lanternway/lab/audit/proof"
)

// The network. Nodes are numbered with the open members first, and the bootstrap peers first of those.
const (
	LossPercent = 1

	bootstrap = 6
	// Of the two numbers of open members, only the larger is enough for caches.
	village, town = 76, 212
	maxOffset     = 2 * time.Second
)

// Script is what a run will do.
type Script struct {
	Play      history.Play
	Seed      uint64
	Length    time.Duration
	Bootstrap int // How many nodes the network file names.
	StoreSize int // In MiB, or 0 for the default.
	Network   proof.Network
	Nodes     []history.Node
	Secrets   [][]byte
	Blocked   [][2]int
	Events    []history.Event // In order of time.
	Calls     []*history.Call // In order of when they are due. A lookup goes to the next node if its own is down.

	open, members int // Eight of the members are behind NATs.
	rand          *rand.Rand
	positions     []uint64
	keys          []string
	claims        map[int][][2]time.Duration // When each node is taken by a fault.
}

// Plays are all that there are.
var Plays = []history.Play{history.Storms, history.Rush, history.Caches, history.Founding}

// New writes one of the Plays for a seed.
func New(play history.Play, seed uint64) *Script {
	s := &Script{Play: play, Seed: seed, rand: rand.New(rand.NewPCG(seed, 0)), claims: map[int][][2]time.Duration{}}
	s.Network = proof.Network{Name: "audit", Salt: s.bytes(32), MemoryKiB: 8, Difficulty: 4, MaxLifetime: 48 * time.Hour}
	switch play {
	case history.Storms:
		s.storms(village, stormsEnd)
		s.blockPairs()
	case history.Rush:
		s.rush(village)
	case history.Caches:
		s.rush(town)
	case history.Founding:
		s.founding()
	}
	slices.SortStableFunc(s.Events, func(a, b history.Event) int { return cmp.Compare(a.At, b.At) })
	slices.SortStableFunc(s.Calls, func(a, b *history.Call) int { return cmp.Compare(a.Due, b.Due) })
	return s
}

// storms is the first play, and the ground for a rush, which goes on for longer.
func (s *Script) storms(open int, length time.Duration) {
	s.Length, s.Bootstrap, s.open, s.members = length, bootstrap, open, open+8
	for node := range s.members {
		s.start(time.Duration(node)*30*time.Millisecond, s.mint(node >= s.open), history.Empty)
	}
	s.drawKeys()
	s.faults()
	s.load()
}

// mint adds a node, and returns its number.
func (s *Script) mint(nat bool) int {
	for {
		secret := s.bytes(ed25519.SeedSize)
		peer := hex.EncodeToString(ed25519.NewKeyFromSeed(secret)[ed25519.SeedSize:])
		if position, valid := s.Network.Position(peer); valid {
			s.Nodes = append(s.Nodes, history.Node{Peer: peer, NAT: nat, Bare: nat && len(s.Nodes)%4 == 0})
			s.Secrets, s.positions = append(s.Secrets, secret), append(s.positions, position)
			return len(s.Nodes) - 1
		}
	}
}

// blockPairs blocks 5% of all pairs, and a fifth of those in one direction only.
func (s *Script) blockPairs() {
	for a := range s.Nodes {
		for b := range a {
			switch s.rand.IntN(200) {
			case 0:
				s.Blocked = append(s.Blocked, [2]int{a, b})
			case 1:
				s.Blocked = append(s.Blocked, [2]int{b, a})
			case 2, 3, 4, 5, 6, 7, 8, 9:
				s.Blocked = append(s.Blocked, [2]int{a, b}, [2]int{b, a})
			}
		}
	}
}

func (s *Script) bytes(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(s.rand.Uint32())
	}
	return b
}

func (s *Script) between(from, to time.Duration) time.Duration {
	return (from + time.Duration(s.rand.Int64N(int64(to-from)))).Truncate(time.Millisecond)
}
