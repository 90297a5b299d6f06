package lookup

import (
	"testing"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
)

// leave silences all but n of nodes, evenly spread. The first is never among those left.
func leave(n int, nodes []*rpctest.Node) {
	for i, node := range nodes {
		if (i+1)*n/len(nodes) == i*n/len(nodes) {
			node.Serve = rpctest.Silent
		}
	}
}

// thinnedHome returns a scene in which so many answer in the home and around it. One more of the home takes 2.5 s.
func thinnedHome(inside, around int, outage bool) *scene {
	s := newScene()
	s.beyond = rpctest.Closest(point, s.beyond)
	answer := s.members[0].Serve
	leave(inside, s.members)
	leave(around, s.beyond)
	s.members[0].Serve, s.members[0].Lag = answer, rpc.ReplyWait*5/6
	if outage {
		leave(len(s.listers)*3/5, s.listers)
		leave(len(s.spares)*3/5, s.spares)
	}
	return s
}

func TestASlowSurvivorIsHeardHoweverManyAnswerAroundAHollowHome(t *testing.T) {
	for name, c := range map[string]struct {
		inside, around int
		outage         bool
	}{
		"an outage could explain it":    {inside: 8, around: 12, outage: true},
		"Sybils could be all":           {inside: 9, around: 7, outage: true},
		"hardly any of the home answer": {inside: 5, around: 15, outage: true},
		"the rest of the network works": {inside: 8, around: 12},
	} {
		s := thinnedHome(c.inside, c.around, c.outage)
		r := s.look()
		if !r.settled || r.heard(s.members[:1]) == 0 {
			t.Errorf("where %s, settled is %t after %v, without the survivor", name, r.settled, r.took)
		}
	}
}
