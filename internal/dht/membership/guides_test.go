package membership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// refer has a bootstrap peer answer a Ping, and a Find with a size and 20 members of the point's half of the space.
func refer(net *rpctest.Network, given *rpctest.Node, members []*rpctest.Node, size int) {
	gossip := given.Serve
	given.Serve = func(q *rpc.Inquiry) {
		switch request := q.Body.(type) {
		case *wire.Ping:
			q.Reply(&wire.Pong{})
		case *wire.Find:
			elsewhere := func(c wire.Contact) bool { return request.Point.Depth(c.Position) == 0 }
			names := env.Draw(net.Rand, slices.DeleteFunc(rpctest.Contacts(members), elsewhere), 20)
			q.Reply(&wire.Found{Size: uint32(size), Count: 20, Contacts: names})
		default:
			gossip(q)
		}
	}
}

// listen tells p of replies, as a whole peer does.
func (p *peer) listen() {
	p.Replied = func(from wire.Contact, reply *wire.Packet) {
		p.joiner.Heard(from)
		if found, ok := reply.Body.(*wire.Found); ok {
			p.book.Told(from.Key, float64(found.Size))
		}
	}
}

// castaway returns a newcomer without a count in a network of two zones, and the members of its own. Seven of its bootstrap
// peers are Sybils, who would fit in one zone. The honest one is in the other zone, and is silent until reach is called.
func castaway(net *rpctest.Network) (p *peer, zone []*rpctest.Node, reach func()) {
	nodes := net.Scatter(10_500, rpctest.Anywhere)
	liars, honest := nodes[:2800], nodes[2800:]
	serveFrom(membershiptest.NewGrid(liars), liars)
	serveFrom(membershiptest.NewGrid(nodes), honest)
	for _, liar := range liars[:7] {
		refer(net, liar, liars, len(liars))
	}
	guide := rpctest.Closest(keyspace.All.Last, honest)[0]
	refer(net, guide, nodes, len(nodes))
	answer := guide.Serve
	guide.Serve = rpctest.Silent

	us := net.Add(1)
	zone = slices.DeleteFunc(slices.Clone(honest), func(n *rpctest.Node) bool { return us.Position.Depth(n.Position) == 0 })
	neighbours := rpctest.Contacts(zone)
	p = joinBy(us, append(liars[:7:7], guide), func(through []wire.Contact, done func([]wire.Contact, float64)) {
		seeds := slices.DeleteFunc(through, func(c wire.Contact) bool { return !slices.Contains(neighbours, c) })
		if len(seeds) == 0 {
			done(rpctest.Contacts(liars[:7]), float64(len(liars)))
			return
		}
		done(append(seeds, rpctest.Contacts(liars[:7])...), float64(len(nodes)))
	})
	p.listen()
	return p, zone, func() { guide.Serve = answer }
}

func TestANewcomerLeavesItsIslandWithinAMinuteOfReachingOneHonestBootstrapPeer(t *testing.T) {
	for _, silence := range []time.Duration{5 * time.Second, 12 * time.Minute} {
		net := rpctest.New(1)
		p, zone, reach := castaway(net)
		rescued := false
		p.joiner.Rescued = func(time.Time) { rescued = true }
		net.Advance(silence)
		if p.lacks(zone) < len(zone) {
			t.Fatal("it was never on an island")
		}
		reach()
		net.Advance(time.Minute)
		if p.lacks(zone) > len(zone)/2 && len(p.book.Guides()) == 0 {
			t.Errorf("a minute after a silence of %v, it lacks %d members and has no guide", silence, p.lacks(zone))
		}
		net.Until(2*time.Minute, func() bool { return len(p.book.Guides()) == 0 })
		if !rescued || p.lacks(zone) > 0 || len(p.book.Guides()) > 0 {
			t.Errorf("after a silence of %v, rescued is %t, and it lacks %d members and has %d guides",
				silence, rescued, p.lacks(zone), len(p.book.Guides()))
		}
	}
}

func TestABootstrapPeerWhoBoastsIsSoonHeardOut(t *testing.T) {
	for name, limit := range map[string]time.Duration{"names members": 20 * time.Second, "only answers pings": 2 * time.Minute} {
		net := rpctest.New(1)
		nodes := net.Scatter(300, rpctest.Anywhere)
		serveFrom(membershiptest.NewGrid(nodes), nodes)
		liar := nodes[0]
		refer(net, liar, nodes, 1_000_000)
		if name == "only answers pings" {
			liar.Serve = rpctest.Always(&wire.Pong{})
		}
		p := join(net.Add(1), nodes[:8], len(nodes))
		p.listen()
		p.joiner.Rescued = func(time.Time) { t.Errorf("a liar who %s has had it join again", name) }
		p.Replied(liar.Contact, &wire.Packet{Body: &wire.Found{Size: 1_000_000}})
		net.Until(time.Minute, func() bool { return p.Zone.Passes() == membership.FullPasses })
		guides := func() bool {
			return slices.ContainsFunc(p.book.Guides(), func(g membership.Guide) bool { return g.Key == liar.Key })
		}
		if !guides() {
			t.Errorf("a bootstrap peer who %s was passed over unchecked", name)
		}
		net.Advance(limit)
		if guides() {
			t.Errorf("a liar who %s is still a guide after %v", name, limit)
		}
	}
}

func TestHalfOfALargeNetworkIsNotTakenForAllOfIt(t *testing.T) {
	const size = 2000
	net := rpctest.New(1)
	nodes := net.Scatter(size, rpctest.Anywhere)
	start := func(shown int, inviter identity.Key) *peer {
		serveFrom(membershiptest.NewGrid(nodes[:shown]), nodes[:shown])
		p := join(net.Add(keyspace.Point(net.Rand.Uint64())), nodes[:8], shown)
		p.book.Expect(size, time.Time{}, inviter)
		p.listen()
		p.Replied(nodes[0].Contact, &wire.Packet{Body: &wire.Found{Size: uint32(shown)}})
		return p
	}
	waits := func(p *peer) time.Duration {
		return net.Until(15*time.Minute, func() bool { return p.book.View().Trust < view.Unproven })
	}
	if p := start(size/2, identity.Key{}); waits(p) < 15*time.Minute || !p.book.Introduction().Blind {
		t.Error("it has trusted half of the members, who may all be Sybils")
	}
	if took := waits(start(size/2, nodes[0].Key)); took > 10*time.Second {
		t.Errorf("it has waited %v, although its inviter answers", took)
	}
	if p := start(size, identity.Key{}); waits(p) > 2*time.Second || p.Zone.Len() > size/4 {
		t.Errorf("in the whole network it has waited until it listed %d members", p.Zone.Len())
	}
}
