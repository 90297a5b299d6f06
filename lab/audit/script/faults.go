package script

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/audit/history"
	"github.com/lanternway/lanternway/lab/audit/proof"
)

const (
	second    = time.Second
	stormsEnd = 430 * second // With the calm that follows them.
)

// There are two storms. Freshness is promised only a minute after each, so the calms are longer than that.
var storms = [][2]time.Duration{{65 * second, 120 * second}, {220 * second, 280 * second}}

// A fault lies between from and to.
type fault func(from, to time.Duration)

// faults deals every kind of fault out to the two storms, where they overlap as they may.
func (s *Script) faults() {
	s.add(history.Event{At: 50 * second, Kind: history.Copy, Nodes: first(s.members)})
	s.add(history.Event{At: 150 * second, Kind: history.Copy, Nodes: first(s.members)})
	kinds := []fault{
		s.restarting(history.Same, func() []int { return s.neighbourhood(32) }),
		s.restarting(history.Old, func() []int { return s.sparing(s.neighbourhood(28)) }),
		s.restarting(history.Empty, func() []int { return s.sparing(s.neighbourhood(24)) }),
		s.pausing(func() []int { return s.neighbourhood(24) }),
		s.cutting(history.Cut, func() []int { return s.neighbourhood(20) }),
		s.cutting(history.Cut, func() []int { return s.some(28) }),
		s.cutting(history.Deafen, func() []int { return s.some(8) }),
		s.cutting(history.Cut, func() []int { return s.some(3) }),
		s.losing(25),
		s.losing(70),
	}
	s.rand.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	for i, storm := range storms {
		s.restarting([]history.Disk{history.Empty, history.Same}[i], func() []int { return first(bootstrap) })(storm[0], storm[1])
	}
	for i, strike := range kinds {
		strike(storms[i%2][0], storms[i%2][1])
	}
	for _, storm := range storms {
		for range 4 {
			for _, disk := range []history.Disk{history.Same, history.Old, history.Empty} {
				s.restarting(disk, func() []int { return s.some(1) })(storm[0], storm[1])
			}
			s.pausing(func() []int { return s.some(1) })(storm[0], storm[1])
		}
	}
	gone := s.exodus(storms[1][1] + 8*second)
	s.visitors(gone)
}

// restarting kills nodes at once, and starts them again at nearly the same time.
func (s *Script) restarting(disk history.Disk, pick func() []int) fault {
	return func(from, to time.Duration) {
		from, to = s.within(from, to, 3*second, 22*second)
		nodes := s.claim(pick(), from, to)
		s.add(history.Event{At: from, Kind: history.Kill, Nodes: nodes})
		for _, node := range nodes {
			s.start(s.between(to-second, to), node, disk)
		}
	}
}

func (s *Script) pausing(pick func() []int) fault {
	return func(from, to time.Duration) {
		from, to = s.within(from, to, 8*second, 30*second)
		nodes := s.claim(pick(), from, to)
		s.add(history.Event{At: from, Kind: history.Pause, Nodes: nodes})
		s.add(history.Event{At: to, Kind: history.Resume, Nodes: nodes})
	}
}

func (s *Script) cutting(kind history.Kind, pick func() []int) fault {
	return func(from, to time.Duration) {
		from, to = s.within(from, to, 15*second, 45*second)
		s.firewall(history.Event{At: from, Kind: kind, Nodes: pick()}, to)
	}
}

func (s *Script) losing(percent int) fault {
	return func(from, to time.Duration) {
		from, to = s.within(from, to, 6*second, 12*second)
		s.firewall(history.Event{At: from, Kind: history.Lose, Percent: percent}, to)
	}
}

func (s *Script) firewall(e history.Event, to time.Duration) {
	e.Name = fmt.Sprint(e.Kind, len(s.Events))
	s.add(e)
	s.add(history.Event{At: to, Kind: history.Mend, Name: e.Name})
}

// exodus takes the bootstrap peers and nearly all of a neighbourhood away for good, which leaves many records with
// one signer. Some of the others then restart, with nobody in the network file to turn to.
func (s *Script) exodus(at time.Duration) (gone []int) {
	gone = slices.Compact(slices.Sorted(slices.Values(append(s.sparing(s.neighbourhood(30)), first(bootstrap)...))))
	s.add(history.Event{At: at, Kind: history.Leave, Nodes: s.claim(gone, at, s.Length)})
	s.restarting(history.Same, func() []int { return s.some(10) })(at+second, at+6*second)
	return gone
}

// visitors is the churn. Each is new to the network, asks as soon as it can, and leaves a little later. Those who
// come in the last calm stay, to make up for the exodus.
func (s *Script) visitors(gone []int) {
	for at := 40 * second; at < stormsEnd-20*second; at += s.between(4*second, 12*second) {
		node := s.mint(s.rand.IntN(3) == 0)
		s.start(at, node, history.Empty)
		through := slices.DeleteFunc(s.some(s.members), func(n int) bool { return n >= s.open || slices.Contains(gone, n) })
		s.Events[len(s.Events)-1].Through = through[:bootstrap]
		if at < storms[1][1] {
			s.add(history.Event{At: at + s.between(20*second, 80*second), Kind: history.Leave, Nodes: []int{node}})
		}
		for i := range 20 {
			s.find(at+300*time.Millisecond+time.Duration(i)*150*time.Millisecond, node, s.rand.IntN(oldKeys), "newcomer")
		}
	}
}

// start sets the node's clock anew, so that it may go backwards. One restart in five is on another port.
func (s *Script) start(at time.Duration, node int, disk history.Disk) {
	e := history.Event{At: at, Kind: history.Start, Nodes: []int{node}, Disk: disk, Port: 7500, Clock: s.between(-maxOffset, maxOffset)}
	if len(s.claims[node]) > 0 && node >= s.Bootstrap && s.rand.IntN(5) == 0 {
		e.Port += 1 + s.rand.IntN(100)
	}
	s.add(e)
}

func (s *Script) add(e history.Event) { s.Events = append(s.Events, e) }

// within draws a stretch of time between from and to.
func (s *Script) within(from, to, shortest, longest time.Duration) (time.Duration, time.Duration) {
	length := s.between(shortest, min(longest, to-from))
	from = s.between(from, to-length)
	return from, from + length
}

// claim returns those of the nodes that no other fault has stopped at the time.
func (s *Script) claim(nodes []int, from, to time.Duration) (free []int) {
	for _, node := range nodes {
		if !slices.ContainsFunc(s.claims[node], func(c [2]time.Duration) bool { return c[0] <= to && from <= c[1] }) {
			s.claims[node] = append(s.claims[node], [2]time.Duration{from, to})
			free = append(free, node)
		}
	}
	return free
}

// neighbourhood is the open members closest to a popular key.
func (s *Script) neighbourhood(n int) []int { return s.around(s.rand.IntN(8), n) }

func (s *Script) around(key, n int) []int {
	point := s.Network.Point(proof.ContentKey(s.keys[key]))
	return slices.SortedFunc(slices.Values(first(s.open)), func(a, b int) int {
		return cmp.Compare(s.positions[a]^point, s.positions[b]^point)
	})[:n]
}

// sparing leaves out every seventh node, since nothing is promised of a record that has lost every copy.
func (s *Script) sparing(nodes []int) (rest []int) {
	for i, node := range nodes {
		if i%7 != 5 {
			rest = append(rest, node)
		}
	}
	return rest
}

func (s *Script) some(n int) []int { return s.rand.Perm(s.members)[:n] }

func first(n int) []int {
	nodes := make([]int, n)
	for i := range nodes {
		nodes[i] = i
	}
	return nodes
}
