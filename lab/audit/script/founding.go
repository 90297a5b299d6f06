package script

import (
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/audit/history"
)

// A young community. The founder is node 0, and the hoarders are the last three of those behind NATs.
const (
	foundingEnd = 540 * second
	holders     = 12
	community   = holders + 7
	hoarders    = community - 3
	// The stores have the least size that a node takes, in MiB. It takes so many times 21,000 records to fill them.
	leastStore, hoardParts = 82, 4
)

// founding grows a community from one holder to five, seven and twelve, with a storm while they are too few to save
// anything. Three members then publish more than the holders have room for, and a second storm comes on top of that.
func (s *Script) founding() {
	s.Length, s.Bootstrap, s.StoreSize = foundingEnd, 1, leastStore
	for node := range community {
		at := time.Duration([]int{0, 45, 45, 45, 45, 130, 130, 200, 200, 200, 200, 200, 1, 1, 2, 2, 3, 3, 3}[node]) * second
		s.start(at, s.mint(node >= holders), history.Empty)
	}
	early := append(first(5), holders, holders+1, holders+2)
	s.add(history.Event{At: 60 * second, Kind: history.Copy, Nodes: early})
	s.squall(early, 70*second, 110*second)
	s.add(history.Event{At: 300 * second, Kind: history.Copy, Nodes: first(hoarders)})
	s.squall(first(hoarders), 390*second, 430*second)
	s.smallLoad()

	for i := range 21 {
		key := s.keys[s.newKey()]
		for part := range hoardParts {
			at := 262*second + time.Duration(i)*second + time.Duration(part)*second/hoardParts
			s.call(at, hoarders+i%3, history.Hoard, fmt.Sprintf("%02x%s", part, key[2:]), "")
		}
	}
	for at := 280 * second; at < s.Length-60*second; at += 10 * second {
		key := s.newKey()
		s.provide(at, offer{key, hoarders}, time.Hour, false).Draw = "hoarder"
		s.find(at+9*second, s.rand.IntN(hoarders), key, "even")
	}
	s.blockPairs()
	// Whoever cannot reach the only bootstrap peer cannot join.
	s.Blocked = slices.DeleteFunc(s.Blocked, func(pair [2]int) bool { return pair[0] == 0 || pair[1] == 0 })
}

// squall is a storm for a few nodes, each of which meets one fault. The founder, who is first, restarts on its own disk.
func (s *Script) squall(nodes []int, from, to time.Duration) {
	rest := slices.Clone(nodes[1:])
	s.rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	share := len(rest) / 6
	next := func() (taken []int) {
		taken, rest = rest[:share], rest[share:]
		return taken
	}
	s.restarting(history.Same, func() []int { return nodes[:1] })(from, to)
	s.restarting(history.Old, next)(from, to)
	s.restarting(history.Empty, next)(from, to)
	s.pausing(next)(from, to)
	s.cutting(history.Cut, next)(from, to)
	s.hardship(history.Starve, next(), from, from+20*second)
	s.failingDisks(rest, from+10*second)
}

// smallLoad has offers of three kinds: those that change all the time, those that change only in the first storm, and
// those that are made once. Owners are asked about their own records before the eighth holder comes, and a minute after.
func (s *Script) smallLoad() {
	var restless, stormy []offer
	for i := range 60 {
		key := s.newKey()
		for _, owner := range []int{0, holders, holders + 1, holders + 2, holders + 3, 1, 2, 3, 4}[i%8:][:2] {
			o, at := offer{key, owner}, s.between(10*second, 40*second)
			if owner > 0 && owner < holders {
				at = s.between(50*second, 68*second)
			}
			s.provide(at, o, time.Hour, i%4 > 0)
			switch i % 3 {
			case 0:
				restless = append(restless, o)
			case 1:
				stormy = append(stormy, o)
			}
		}
	}
	for at := range s.arrivals(40*second, s.Length, 1) {
		s.change(at, restless)
	}
	for at := range s.arrivals(70*second, 115*second, 2) {
		s.change(at, stormy)
	}
	for at := range s.arrivals(265*second, s.Length, 1) {
		s.provide(at, offer{s.newKey(), s.rand.IntN(hoarders)}, time.Hour, false)
	}
	for at := range s.arrivals(10*second, s.Length, 20) {
		s.find(at, s.rand.IntN(community), []int{s.rand.IntN(60), s.rand.IntN(len(s.keys))}[min(int(at/(265*second)), s.rand.IntN(2))], "even")
	}
	for at := range s.arrivals(10*second, s.Length, 2) {
		s.call(at, s.rand.IntN(community), history.Locate, s.Nodes[s.rand.IntN(holders)].Peer, "peer").Limit = 20
		c := s.call(at, s.rand.IntN(community), history.Find, s.keys[s.rand.IntN(60)], "online")
		c.Limit, c.Online = 20, true
	}
	for node := range hoarders {
		s.call(195*second, node, history.Own, "", "")
		s.call(270*second, node, history.Own, "", "")
	}
}
