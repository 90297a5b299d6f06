package script

import (
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/audit/history"
)

const (
	rushEnd = 585 * second
	hotRate = 165
)

// rush is the storms with a hot key throughout, and with hardships. It goes on into a minute of overload in which
// nothing is down, so that nothing excuses a wrong answer, and ends half a minute after all must be well again.
func (s *Script) rush(open int) {
	s.storms(open, rushEnd)
	few, many := s.hotKey(14), s.hotKey(48)
	s.crowd(few, 45*second, 225*second)
	s.crowd(many, 225*second, 455*second)
	s.crowd(few, 455*second, rushEnd)

	s.hardship(history.Starve, s.around(few, 20), 66*second, 90*second)
	s.hardship(history.Throttle, s.some(24), 221*second, 250*second)
	s.failingDisks(s.around(few, 16), 95*second)
	s.failingDisks(s.around(many, 16), 255*second)

	s.hardship(history.Starve, s.around(many, 44), 430*second, 460*second)
	s.hardship(history.Throttle, s.some(40), 435*second, 462*second)
	s.burden(history.Squeeze, first(len(s.Nodes)), 468*second, 495*second)

	s.presence()
	s.sleepers(few, many)
	s.blockPairs()
}

func (s *Script) newKey() int {
	s.keys = append(s.keys, hex.EncodeToString(s.bytes(32)))
	return len(s.keys) - 1
}

// hotKey has four owners who come first and only ever update. Of the rest, half change often, and half so seldom that
// each of their versions is still the newest a minute later.
func (s *Script) hotKey(owners int) int {
	key := s.newKey()
	var offers []offer
	for i, owner := range s.some(owners) {
		offers = append(offers, offer{key, owner})
		if i >= 4 {
			s.provide(s.between(20*second, 40*second), offers[i], time.Hour, false)
			continue
		}
		for at := range s.arrivals(10*second, s.Length, 0.02) {
			s.provide(at, offers[i], time.Hour, false)
		}
	}
	restless, steady := offers[4:owners/2+2], offers[owners/2+2:]
	for at := range s.arrivals(45*second, s.Length, float64(len(restless))/20) {
		s.change(at, restless)
	}
	for at := range s.arrivals(45*second, s.Length, float64(len(steady))/90) {
		s.change(at, steady)
	}
	return key
}

// crowd makes a key hot. Some of its readers ask for an explanation, which shows whether caches answered.
func (s *Script) crowd(key int, from, to time.Duration) {
	for at := range s.arrivals(from, to, hotRate) {
		c := s.call(at, s.rand.IntN(len(s.Nodes)), history.Find, s.keys[key], "hot")
		c.Limit, c.Early, c.Explain = 20, s.rand.IntN(10) == 0, s.rand.IntN(20) == 0
	}
	for at := range s.arrivals(from, to, 1) {
		s.call(at, s.rand.IntN(len(s.Nodes)), history.Browse, s.keys[key], "paged").Limit = 20
	}
}

// hardship burdens those of the nodes that no other fault has taken at the time, and returns them.
func (s *Script) hardship(kind history.Kind, nodes []int, from, to time.Duration) []int {
	nodes = s.claim(nodes, from, to+3*second)
	s.burden(kind, nodes, from, to)
	return nodes
}

func (s *Script) burden(kind history.Kind, nodes []int, from, to time.Duration) {
	name := fmt.Sprint(kind, len(s.Events))
	s.add(history.Event{At: from, Kind: kind, Nodes: nodes, Name: name})
	s.add(history.Event{At: to, Kind: history.Relieve, Name: name})
}

// failingDisks lasts 15 s. Half of the nodes are killed just before it ends, and so lose all that they could not write.
func (s *Script) failingDisks(nodes []int, from time.Duration) {
	to := from + 15*second
	nodes = s.hardship(history.Fill, nodes, from, to)
	killed := nodes[:len(nodes)/2]
	s.add(history.Event{At: to - second/2, Kind: history.Kill, Nodes: killed})
	for _, node := range killed {
		s.start(to+second, node, history.Same)
	}
}

// presence asks who is online. One key has for its owners all who leave in the exodus, and a latecomer who stays.
func (s *Script) presence() {
	deserted := s.newKey()
	gone := s.Events[slices.IndexFunc(s.Events, func(e history.Event) bool { return e.Kind == history.Leave })].Nodes
	for _, owner := range gone {
		s.provide(s.between(10*second, 30*second), offer{deserted, owner}, time.Hour, false)
	}
	s.provide(45*second, offer{deserted, s.members - 1}, time.Hour, false)
	for at := range s.arrivals(10*second, s.Length, 8) {
		key := []int{deserted, s.rand.IntN(8), s.rand.IntN(oldKeys), s.rand.IntN(oldKeys)}[s.rand.IntN(4)]
		c := s.call(at, s.rand.IntN(len(s.Nodes)), history.Find, s.keys[key], "online")
		c.Limit, c.Online = 20, true
	}
}

// sleepers miss a storm or the exodus, and wake in a calm or under overload, with lists and records that are out of
// date. They read and publish at once. Just before they sleep, they leave a record for their node to publish.
func (s *Script) sleepers(hot ...int) {
	for i, nap := range [][2]int{{60, 190}, {60, 200}, {60, 370}, {215, 380}, {215, 400}, {215, 445}, {215, 480}, {425, 560}} {
		node, from, to := s.mint(false), time.Duration(nap[0])*second, time.Duration(nap[1])*second
		s.start(3*second, node, history.Empty)
		s.add(history.Event{At: 40 * second, Kind: history.Copy, Nodes: []int{node}})
		entrusted := s.newKey()
		s.provide(from-100*time.Millisecond, offer{entrusted, node}, time.Hour, true).Batch = true
		s.add(history.Event{At: from, Kind: history.Sleep, Nodes: []int{node}})
		s.start(to, node, []history.Disk{history.Same, history.Same, history.Old}[i%3])
		for at := range s.arrivals(to+200*time.Millisecond, to+4*second, 10) {
			s.find(at, node, []int{4 * s.rand.IntN(oldKeys/4), 4*s.rand.IntN(oldKeys/4) + 2, hot[s.rand.IntN(len(hot))]}[s.rand.IntN(3)], "woken")
		}
		for at := range s.arrivals(to+200*time.Millisecond, to+4*second, 3) {
			s.provide(at, offer{s.newKey(), node}, time.Hour, false)
		}
		for at := range s.arrivals(to, s.Length, 0.2) {
			s.find(at, s.rand.IntN(s.members), entrusted, "even")
		}
	}
}
