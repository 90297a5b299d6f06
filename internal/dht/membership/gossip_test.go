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
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A peer has all the parts of package membership, and no others.
type peer struct {
	*rpctest.Node
	*membership.Members
	book      *membership.Book
	gossip    *membership.Gossip
	announcer *membership.Announcer
	joiner    *membership.Joiner
}

// join starts a peer, which is told by seeds that the network has the given size. Without seeds it is the first.
func join(node *rpctest.Node, seeds []*rpctest.Node, size int) *peer {
	return joinBy(node, seeds, func(_ []wire.Contact, done func([]wire.Contact, float64)) {
		done(rpctest.Contacts(seeds), float64(size))
	})
}

func joinBy(node *rpctest.Node, given []*rpctest.Node, locate membership.Locator) *peer {
	e, ep := node.Env, node.Endpoint
	m := membership.NewMembers(e, &ep.Families)
	book := membership.NewBook(e, m, rpctest.Contacts(given), nil)
	gossip := membership.NewGossip(e, ep, m, book)
	p := &peer{node, m, book, gossip, membership.NewAnnouncer(e, ep, gossip), nil}
	p.joiner = membership.NewJoiner(e, ep, gossip, locate)
	p.joiner.Join()
	node.Serve = func(q *rpc.Inquiry) {
		switch request := q.Body.(type) {
		case *wire.Sync:
			m.ServeSync(q, request)
		case *wire.Announce:
			p.announcer.ServeAnnounce(q, request)
		default:
			q.Reply(&wire.Pong{})
		}
	}
	return p
}

func (p *peer) announce() { p.announcer.Serve([2]netip.AddrPort{p.Addr}) }

// lacks counts the nodes that p does not list at their addresses.
func (p *peer) lacks(nodes []*rpctest.Node) (n int) {
	for _, node := range nodes {
		if e, listed := p.Get(node.Position); !listed || e.Addrs()[wire.IPv4] != node.Addr {
			n++
		}
	}
	return n
}

// serveFrom has nodes answer Sync from the lists of grid.
func serveFrom(grid *membershiptest.Grid, nodes []*rpctest.Node) {
	for _, node := range nodes {
		var m *membership.Members
		node.Serve = func(q *rpc.Inquiry) {
			if m == nil {
				m, _ = grid.Settle(node)
			}
			if sync, ok := q.Body.(*wire.Sync); ok {
				m.ServeSync(q, sync)
			}
		}
	}
}

func TestANewcomerListsEveryoneThoughAThirdOfTheMembersLie(t *testing.T) {
	for name, corrupt := range map[string]func(liars []*rpctest.Node){
		"are silent":           func([]*rpctest.Node) {},
		"show only each other": func(liars []*rpctest.Node) { serveFrom(membershiptest.NewGrid(liars), liars) },
		"say that there is nothing": func(liars []*rpctest.Node) {
			for _, liar := range liars {
				liar.Serve = rpctest.Always(&wire.Synced{Covers: true, Through: keyspace.All.Last})
			}
		},
		"always have more": func(liars []*rpctest.Node) {
			for _, liar := range liars {
				liar.Serve = func(q *rpc.Inquiry) {
					if sync, ok := q.Body.(*wire.Sync); ok {
						q.Reply(&wire.Synced{Covers: true, Through: sync.Range.First})
					}
				}
			}
		},
		"forge": func(liars []*rpctest.Node) {
			for _, liar := range liars {
				forged := membershiptest.Announce(liar)
				forged.Position++
				liar.Serve = rpctest.Always(&wire.Synced{Covers: true, Through: keyspace.All.Last, Announcements: []wire.Announcement{forged}})
			}
		},
	} {
		net := rpctest.New(1)
		nodes := net.Scatter(1200, rpctest.Anywhere)
		serveFrom(membershiptest.NewGrid(nodes), nodes[400:])
		corrupt(nodes[:400])
		p := join(net.Add(1), nodes[395:411], len(nodes))
		took := net.Until(5*time.Minute, func() bool { return p.Zone.Passes() == membership.FullPasses })
		if p.lacks(nodes) > 0 || p.Zone.Len() != len(nodes) || took > 90*time.Second {
			t.Errorf("among liars who %s, it lists %d and lacks %d after %v", name, p.Zone.Len(), p.lacks(nodes), took)
		}
	}
}

func TestANewcomerToALargeNetworkListsItsZoneAndItsColumnAndNobodyElse(t *testing.T) {
	net := rpctest.New(1)
	nodes := net.Scatter(11_000, rpctest.Anywhere)
	serveFrom(membershiptest.NewGrid(nodes), nodes)
	self, shape := keyspace.Point(net.Rand.Uint64()), membership.ShapeFor(11_000)
	p := join(net.Add(self), rpctest.Closest(self, nodes)[:16], len(nodes))
	net.Until(5*time.Minute, func() bool { return min(p.Zone.Passes(), p.Column.Passes()) == membership.FullPasses })
	wanted := slices.DeleteFunc(slices.Clone(nodes), func(node *rpctest.Node) bool {
		return self.Depth(node.Position) < shape.ZoneBits && !membership.SameColumn(self, node.Position, shape.ColumnBits)
	})
	if p.lacks(wanted) > 0 || p.lacks(nodes) != len(nodes)-len(wanted) {
		t.Errorf("it lacks %d of the %d that it should list, and %d of all", p.lacks(wanted), len(wanted), p.lacks(nodes))
	}
}

func TestASyncIsAnsweredInFullOverAsManyPagesAsItTakes(t *testing.T) {
	net := rpctest.New(1)
	nodes := net.Scatter(200, rpctest.Anywhere)
	serveFrom(membershiptest.NewGrid(nodes), nodes)
	var got, want []keyspace.Point
	for _, node := range rpctest.Closest(0, nodes) {
		want = append(want, node.Position)
	}
	for rest := keyspace.All; len(got) <= len(want); {
		synced := nodes[0].Ask(nodes[1], &wire.Sync{Range: rest}).(*wire.Synced)
		for _, a := range synced.Announcements {
			got = append(got, a.Position)
		}
		if rest.First = synced.Through + 1; synced.Through == rest.Last {
			break
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("%d announcements came, of %d", len(got), len(want))
	}
}

func TestAPeerTakesOnlyTheSendersOwnAnnouncement(t *testing.T) {
	net := rpctest.New(1)
	p, nodes := join(net.Add(1), nil, 0), net.Scatter(2, rpctest.Anywhere)
	announce := &wire.Announce{Announcement: membershiptest.Announce(nodes[0])}
	if nodes[1].Ask(p.Node, announce); p.Zone.Len() > 0 {
		t.Error("a stranger can push others' announcements")
	}
	nodes[0].Serve = func(*rpc.Inquiry) {}
	nodes[0].Ask(p.Node, announce)
	if net.Until(time.Minute, func() bool { return p.Zone.Len() > 0 }); p.Zone.Len() > 0 {
		t.Error("a member is listed at an address where it does not answer")
	}
	nodes[0].Serve = func(q *rpc.Inquiry) { q.Reply(&wire.Pong{}) }
	nodes[0].Ask(p.Node, announce)
	if net.Until(time.Second, func() bool { return p.Zone.Len() > 0 }); p.lacks(nodes[:1]) > 0 {
		t.Error("the member is not listed")
	}
}

// community returns n peers that have joined through the first, and announced themselves.
func community(net *rpctest.Network, n int) (peers []*peer, nodes []*rpctest.Node) {
	nodes = net.Scatter(n, rpctest.Anywhere)
	for i, node := range nodes {
		p := join(node, nodes[:min(i, 1)], i)
		net.Until(time.Minute, func() bool { return p.Knows(p.Position) })
		p.announce()
		peers = append(peers, p)
	}
	net.Advance(time.Minute)
	return peers, nodes
}

func lacking(peers []*peer, nodes []*rpctest.Node) (n int) {
	for _, p := range peers {
		n += p.lacks(nodes)
	}
	return n
}

func TestThoseWhoServeAreAlwaysListedAndThoseWhoStopLapse(t *testing.T) {
	net := rpctest.New(1)
	peers, nodes := community(net, 16)
	peers[0].announcer.Serve([2]netip.AddrPort{})
	for minute := range 60 {
		if n := lacking(peers, nodes[1:]); n > 0 {
			t.Fatalf("after %d minutes, the lists lack %d entries", minute, n)
		}
		net.Advance(time.Minute)
	}
	if n := lacking(peers, nodes[:1]); n < len(peers) {
		t.Errorf("%d peers list one that stopped serving an hour ago", len(peers)-n)
	}
}

func TestAMemberThatMovesIsSoonListedAtItsNewAddress(t *testing.T) {
	net := rpctest.New(1)
	peers, nodes := community(net, 16)
	peers[3].Move(netip.MustParseAddrPort("192.0.2.1:7500"))
	peers[3].announce()
	if net.Advance(time.Minute); lacking(peers, nodes) > 0 {
		t.Errorf("%d peers have the old address", lacking(peers, nodes))
	}
}

func TestSilenceUnlistsNobodyAndALongPartitionHeals(t *testing.T) {
	net := rpctest.New(1)
	peers, nodes := community(net, 8)
	for i, node := range nodes {
		node.Admits = func(from netip.AddrPort) bool {
			return slices.IndexFunc(nodes, func(other *rpctest.Node) bool { return other.Addr == from })%2 == i%2
		}
	}
	if net.Advance(membership.Lifetime - membership.RenewalPeriod); lacking(peers, nodes) > 0 {
		t.Error("a member was unlisted before its announcement had lapsed")
	}
	if net.Advance(4 * time.Hour); lacking(peers, nodes) != 8*4 || peers[0].Lapsed.Len() > 0 {
		t.Fatal("the sides have not forgotten each other")
	}
	for _, node := range nodes {
		node.Admits = nil
	}
	if net.Advance(2 * time.Minute); lacking(peers, nodes) > 0 {
		t.Errorf("the lists lack %d entries", lacking(peers, nodes))
	}
}

func TestAMemberSignsANewChainBeforeItsLastOneLapses(t *testing.T) {
	net := rpctest.New(1)
	peers, nodes := community(net, 1)
	for minute := range 2 * membership.ChainLength * int(membership.RenewalPeriod/time.Minute) {
		if net.Advance(time.Minute); lacking(peers, nodes) > 0 {
			t.Fatalf("it lapsed after %d minutes", minute)
		}
	}
}

func TestAYoungColumnIsComparedOnlyWithMembersOfOurOwnZone(t *testing.T) {
	net := rpctest.New(1)
	nodes := net.Scatter(11_000, rpctest.Anywhere)
	serveFrom(membershiptest.NewGrid(nodes), nodes)
	us := net.Add(keyspace.Point(net.Rand.Uint64()))
	p := join(us, rpctest.Closest(us.Position, nodes)[:16], len(nodes))
	// The others are whomever our first partner chose to name.
	for _, node := range nodes {
		if us.Position.Depth(node.Position) == 0 {
			node.Serve = func(*rpc.Inquiry) {
				if p.Column.Passes() < membership.FullPasses {
					t.Error("a member of the other zone was asked")
				}
			}
		}
	}
	net.Until(5*time.Minute, func() bool { return p.Column.Passes() == membership.FullPasses })
}

func TestANewcomerWhoseSeedsNearlyAllLieTrustsNoListUntilItIsWhole(t *testing.T) {
	for seed := range uint64(4) {
		net := rpctest.New(seed)
		nodes := net.Scatter(5000, rpctest.Anywhere)
		liars := nodes[:2000]
		serveFrom(membershiptest.NewGrid(nodes), nodes)
		serveFrom(membershiptest.NewGrid(liars), liars)
		p := join(net.Add(1), nodes[1970:2001], len(nodes))
		net.Until(10*time.Minute, func() bool { return p.Zone.Passes() == membership.FullPasses })
		if p.lacks(nodes) > len(nodes)/100 {
			t.Errorf("after %d passes it lacks %d members", p.Zone.Passes(), p.lacks(nodes))
		}
	}
}

func TestAListThatWasFilledWhileOnlyLiarsAnsweredIsComparedAfresh(t *testing.T) {
	net := rpctest.New(1)
	nodes := net.Scatter(2000, rpctest.Anywhere)
	liars, entrance := nodes[:400], nodes[400]
	serveFrom(membershiptest.NewGrid(nodes), nodes)
	serveFrom(membershiptest.NewGrid(liars), liars)
	serve, pages := entrance.Serve, 0
	entrance.Serve = rpctest.Silent
	p := join(net.Add(1), nodes[393:401], len(liars))
	net.Until(5*time.Minute, func() bool { return p.Zone.Passes() == membership.FullPasses })

	// The one honest peer that it was given is still so slow that it sends only a few pages.
	entrance.Serve = func(q *rpc.Inquiry) {
		if _, ping := q.Body.(*wire.Ping); ping {
			q.Reply(&wire.Pong{})
		} else if pages++; pages <= 3 {
			serve(q)
		}
	}
	if p.lacks(nodes) < len(nodes)-len(liars) {
		t.Fatal("the liars have not kept the others from it")
	}
	distrusted := false
	net.Until(time.Hour, func() bool {
		distrusted = distrusted || p.Zone.Passes() < membership.FullPasses
		return p.lacks(nodes) < len(nodes)/2
	})
	if !distrusted {
		t.Error("it went on trusting a list that lacked most members")
	}
}

func TestAMemberAnnouncesUntilItIsListed(t *testing.T) {
	net := rpctest.New(1)
	peers, nodes := community(net, 8)
	node := net.Add(1)
	p := join(node, nodes[:1], len(nodes))
	net.Until(time.Minute, func() bool { return p.Zone.Passes() == membership.FullPasses })
	node.Admits = func(netip.AddrPort) bool { return false }
	p.announce()
	net.Advance(5 * time.Minute)
	node.Admits = nil
	if net.Advance(2 * time.Minute); lacking(peers, []*rpctest.Node{node}) > 0 {
		t.Errorf("%d peers do not list a member whose first announcement came to nothing", lacking(peers, []*rpctest.Node{node}))
	}
}

func TestAMemberThatHasLostItsDiskOutdatesWhatItSignedBefore(t *testing.T) {
	net := rpctest.New(1)
	peers, nodes := community(net, 8)
	node := net.Add(1)
	p := join(node, nodes[:1], len(nodes))
	net.Until(time.Minute, func() bool { return p.Zone.Passes() == membership.FullPasses })
	e := node.Env
	elsewhere := [2]netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7500")}
	earlier, _ := membership.NewChain(e.Network, e.Keys, e.Self, elsewhere, membership.EpochAt(node.Position, net.Now())+1).At(net.Now())
	for _, other := range peers {
		other.Admit(earlier)
	}
	p.announce()
	if net.Advance(time.Minute); lacking(peers, []*rpctest.Node{node}) > 0 {
		t.Errorf("%d peers list it where it was", lacking(peers, []*rpctest.Node{node}))
	}
}

func TestAVisitedPeerWithAFewNewIDsDoesNotHaveAListComparedAfresh(t *testing.T) {
	net := rpctest.New(1)
	nodes := net.Scatter(500, rpctest.Anywhere)
	serveFrom(membershiptest.NewGrid(nodes), nodes)
	p := join(net.Add(1), nodes[:8], len(nodes))
	net.Until(5*time.Minute, func() bool { return p.Zone.Passes() == membership.FullPasses })

	liars := net.Scatter(membership.HomeSize, rpctest.Anywhere)
	serveFrom(membershiptest.NewGrid(liars), liars)
	p.gossip.Visit(liars[0].Contact)
	if net.Until(time.Minute, func() bool { return p.Zone.Passes() < membership.FullPasses }) < time.Minute || p.lacks(liars) > len(liars)/2 {
		t.Errorf("the list has had %d passes, and lacks %d of the new members", p.Zone.Passes(), p.lacks(liars))
	}
}

// The honest member shows one part of the zone, and the next request to it is lost. Liars would finish all the other passes at once.
func TestAListThatLiarsHaveFilledIsNotOfAgeWhileOnlyAPartOfItIsMended(t *testing.T) {
	for seed := range 20 {
		net := rpctest.New(uint64(seed))
		nodes := net.Scatter(900, rpctest.Anywhere)
		liars, honest := nodes[:300], nodes[300:]
		serveFrom(membershiptest.NewGrid(liars), liars)
		serveFrom(membershiptest.NewGrid(nodes), honest)
		p := join(net.Add(1), liars[:8], len(nodes))
		net.Until(5*time.Minute, func() bool { return p.Zone.Passes() == membership.FullPasses })

		answer, lost := honest[0].Serve, false
		honest[0].Serve = func(q *rpc.Inquiry) {
			if lost || p.Zone.Len() < 360 {
				answer(q)
			} else {
				lost = true
			}
		}
		p.gossip.Visit(honest[0].Contact)
		net.Until(time.Minute, func() bool { return lost })
		net.Until(5*time.Minute, func() bool { return p.Zone.Passes() == membership.FullPasses })
		if !lost || p.lacks(nodes) > 0 {
			t.Errorf("on seed %d the list has had all its passes, and lacks %d", seed, p.lacks(nodes))
		}
	}
}

// The liars alone would fit in one zone, and the honest members have two.
func TestANewcomerThatHasCountedOnlyLiarsKeepsAZoneThatHonestMembersCanFill(t *testing.T) {
	net := rpctest.New(1)
	nodes := net.Scatter(10_500, rpctest.Anywhere)
	liars, honest := nodes[:3500], nodes[3500:]
	serveFrom(membershiptest.NewGrid(liars), liars)
	serveFrom(membershiptest.NewGrid(nodes), honest)
	p := join(net.Add(1), liars[:8], len(liars))
	p.book.Expect(len(nodes), time.Time{}, identity.Key{})
	net.Advance(time.Minute)

	zone := slices.DeleteFunc(slices.Clone(honest), func(n *rpctest.Node) bool { return !p.Position.Subtree(1).Has(n.Position) })
	p.gossip.Visit(zone[0].Contact)
	net.Until(time.Minute, func() bool { return p.Zone.Passes() < membership.FullPasses })
	net.Until(5*time.Minute, func() bool { return p.Zone.Passes() == membership.FullPasses })
	if p.Shape().ZoneBits != 1 || p.lacks(zone) > 0 {
		t.Errorf("it has the shape %+v, and lacks %d of its zone", p.Shape(), p.lacks(zone))
	}
}

func TestAListThatIsWholeInOnlyOnePartIsNotTakenForThatOfAShrunkNetwork(t *testing.T) {
	net := rpctest.New(1)
	nodes := net.Scatter(900, rpctest.Anywhere)
	liars := nodes[:300]
	for name, shown := range map[string][]*rpctest.Node{
		"evenly thin":       nodes[:450],
		"whole in one part": append(slices.DeleteFunc(slices.Clone(nodes[300:]), func(n *rpctest.Node) bool { return n.Position > keyspace.All.Last/4 }), liars...),
	} {
		serveFrom(membershiptest.NewGrid(shown), shown)
		p := join(net.Add(keyspace.Point(len(name))), liars[:8], len(shown))
		p.book.Expect(len(nodes), time.Time{}, identity.Key{})
		net.Until(5*time.Minute, func() bool { return p.Zone.Passes() == membership.FullPasses })
		if doubt := p.book.View(); (doubt.Size == 0) != (name == "evenly thin") || doubt.Trust >= view.Short {
			t.Errorf("with a list that is %s, its doubt is %+v", name, doubt)
		}
	}
}

// In a small network it takes only a few honest members to make the list long enough, which is too little growth to start its passes again.
func TestANewcomerThatLeavesItsIslandIsInDoubtUntilItsListIsFilled(t *testing.T) {
	net := rpctest.New(1)
	nodes := net.Scatter(150, rpctest.Anywhere)
	liars, honest := nodes[:50], nodes[50:]
	serveFrom(membershiptest.NewGrid(liars), liars)
	serveFrom(membershiptest.NewGrid(nodes), honest)
	p := join(net.Add(1), liars[:5], len(liars))
	p.book.Expect(len(nodes), time.Time{}, identity.Key{})
	p.book.Heard(liars[0].ID)
	net.Advance(11 * time.Minute)

	p.gossip.Visit(honest[0].Contact)
	net.Until(time.Minute, func() bool { return p.book.View().Size == 0 })
	if p.lacks(nodes) > 0 {
		t.Errorf("it trusts a list that lacks %d members", p.lacks(nodes))
	}
}

// It may answer one of the newcomer's lookups, and be the last honest member a moment later.
func TestANewcomerOnAnIslandComparesWithAnyUnlistedPeerThatAnswersIt(t *testing.T) {
	net := rpctest.New(1)
	nodes := net.Scatter(50, rpctest.Anywhere)
	liars, honest := nodes[:9], nodes[9:]
	serveFrom(membershiptest.NewGrid(liars), liars)
	serveFrom(membershiptest.NewGrid(nodes), honest)
	p := join(net.Add(1), liars[:8], len(nodes))
	p.book.Expect(len(nodes), time.Time{}, identity.Key{})
	net.Until(time.Minute, func() bool { return p.Zone.Passes() == 5 })

	p.joiner.Heard(honest[0].Contact)
	net.Advance(5 * time.Second)
	if p.lacks(nodes) > 0 {
		t.Errorf("it still lacks %d members", p.lacks(nodes))
	}
}
