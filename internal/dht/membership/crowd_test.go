package membership_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A siege is one peer among members who share a list, in which a crowd of 10,000 has just appeared.
type siege struct {
	*rpctest.Network
	peer   *peer
	others *membership.Members
	// members are in order of position, and some of them stand within the crowd.
	members []*rpctest.Node
	chains  []membership.Chain
	crowd   []wire.Announcement
}

var crowdsPlace = keyspace.Ball{Centre: 1 << 62, Radius: keyspace.Everywhere / 32}

// chainOf returns a chain that node has signed so many epochs from now.
func chainOf(node *rpctest.Node, epochs int) membership.Chain {
	e := node.Env
	epoch := int(membership.EpochAt(node.Position, e.Now())) + epochs
	return membership.NewChain(e.Network, e.Keys, e.Self, [2]netip.AddrPort{node.Addr}, uint32(epoch))
}

// newSiege starts the peer so long before the crowd comes.
func newSiege(age time.Duration) *siege {
	net := rpctest.New(1)
	s := &siege{Network: net, peer: join(net.Add(1), nil, 0), members: rpctest.Closest(0, net.Scatter(800, rpctest.Anywhere))}
	net.Advance(age)
	s.others, _ = membershiptest.NewGrid(nil).Settle(net.Add(2))
	var listed []wire.Announcement
	for _, node := range s.members {
		chain := chainOf(node, -1)
		a, _ := chain.At(net.Now())
		s.chains, listed = append(s.chains, chain), append(listed, a)
		s.others.Admit(a)
	}
	s.peer.joiner.Assume(float64(len(listed)), membership.NewRoster(listed), membership.Roster{})
	crowd := net.Scatter(10_000, crowdsPlace)
	for _, node := range crowd {
		a, _ := chainOf(node, 1).At(net.Now())
		s.crowd = append(s.crowd, a)
		s.others.Admit(a)
	}
	for _, node := range slices.Concat(s.members, crowd) {
		node.Lag = 120 * time.Millisecond
		node.Serve = func(q *rpc.Inquiry) {
			if sync, ok := q.Body.(*wire.Sync); ok {
				s.others.ServeSync(q, sync)
			}
		}
	}
	return s
}

// newsWaits has the members renew as they fall due, and one join every few seconds. It returns the mean time for which the
// peer lacked each. Members hand news on to each other, so it takes some ten times as long to reach them all.
func (s *siege) newsWaits(span time.Duration) time.Duration {
	var pending []wire.Announcement
	var waited, count time.Duration
	give := func(a wire.Announcement) {
		if fresh, _ := s.others.Admit(a); fresh {
			pending, count = append(pending, a), count+1
		}
	}
	for range span / rpc.Tick {
		for _, chain := range s.chains {
			a, _ := chain.At(s.Now())
			give(a)
		}
		if newcomer := s.Scatter(1, rpctest.Anywhere)[0]; !crowdsPlace.Has(newcomer.Position) {
			newcomer.Serve = s.members[0].Serve
			a, _ := chainOf(newcomer, 1).At(s.Now())
			give(a)
		}
		s.Advance(rpc.Tick)
		waited += time.Duration(len(pending)) * rpc.Tick
		pending = slices.DeleteFunc(pending, func(n wire.Announcement) bool {
			e, listed := s.peer.Get(n.Position)
			return listed && e.Announcement().Epoch >= n.Epoch
		})
	}
	return waited / count
}

func TestACrowdThatIsBeingPulledHoldsBackNoOtherNews(t *testing.T) {
	s := newSiege(15 * time.Minute)
	if took := s.newsWaits(3 * time.Minute); took > 27*time.Second {
		t.Errorf("news waited %v on average", took)
	}
}

func TestAListFullOfNewIDsTakesNoLongerForALap(t *testing.T) {
	s := newSiege(15 * time.Minute)
	for _, a := range s.crowd {
		s.peer.Admit(a)
	}
	s.Advance(2 * time.Minute)
	if took := s.newsWaits(3 * time.Minute); took > 27*time.Second {
		t.Errorf("news waited %v on average", took)
	}
}

// A peer that has just started cannot tell a crowd from honest members whom liars have kept from it, so it compares its list afresh.
func TestAYoungPeerPullsACrowdOnceAndThenTrustsItsList(t *testing.T) {
	s := newSiege(time.Minute)
	sent := func() int { return int(s.peer.Endpoint.Counters.Sent[wire.ForTable].Bytes) }
	s.Advance(5 * time.Minute)
	if l := &s.peer.Zone; l.Len() != s.others.Zone.Len() || l.Passes() < membership.FullPasses || sent() > 120*len(s.crowd) {
		t.Errorf("it lists %d of %d after %d passes, and has sent %d bytes", l.Len(), s.others.Zone.Len(), l.Passes(), sent())
	}
	before := sent()
	if s.Advance(time.Minute); sent()-before > 60*1000 {
		t.Errorf("it still sends %d bytes a minute", sent()-before)
	}
}
