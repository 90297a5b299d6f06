package routing

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// In a network of twoZones members, a peer at here does not list the zone of elsewhere.
const (
	twoZones                       = 11_000
	here, elsewhere keyspace.Point = 0x25a5_a5a5_a5a5_a5a5, 0xda00_0000_0000_0000
)

// tableOf returns the table of a client that has long known members.
func tableOf(net *rpctest.Network, members []*rpctest.Node) *Table {
	us := net.Add(here)
	m, book := membershiptest.NewGrid(members).Settle(us)
	return NewTable(us.Env, m, book)
}

func (t *Table) admit(nodes []*rpctest.Node) {
	for _, node := range nodes {
		t.members.Admit(membershiptest.Announce(node))
	}
}

// among counts the contacts that are of nodes.
func among(contacts []wire.Contact, nodes []*rpctest.Node) (n int) {
	for _, node := range nodes {
		if slices.Contains(contacts, node.Contact) {
			n++
		}
	}
	return n
}

// inColumn adds n nodes to our column, right beside a point.
func inColumn(net *rpctest.Network, point keyspace.Point, n int) (nodes []*rpctest.Node) {
	for i := range keyspace.Point(n) {
		nodes = append(nodes, net.Add(point&^0xffff_ffff|i<<16|here&0xffff))
	}
	return nodes
}

// The peer hears of every renewal at once, and has asked nobody, as is nearly so of a zone of thousands.
func TestAtMostOneContactInNineIsUnusable(t *testing.T) {
	const size, leaveEachMinute = 3000, 3000 * 3 / 10 / 60
	net := rpctest.New(1)
	live := net.Scatter(size, rpctest.Anywhere)
	table := tableOf(net, live)
	for range 60 {
		net.Advance(time.Minute)
		for _, node := range net.Scatter(leaveEachMinute, rpctest.Anywhere) {
			live[net.Rand.IntN(size)] = node
			table.admit([]*rpctest.Node{node})
		}
		// Members renew as their announcements come of age.
		table.admit(slices.DeleteFunc(slices.Clone(live), func(node *rpctest.Node) bool {
			e, _ := table.members.Get(node.Position)
			return e.Live(net.Now().Add(membership.Lifetime - membership.RenewalPeriod))
		}))
	}
	contacts := slices.Collect(table.Contacts())
	unusable := len(contacts) - among(contacts, live[size/20:]) // The first twentieth are blocked from the peer.
	if 9*unusable > len(contacts) || among(contacts, live) < size {
		t.Errorf("%d of %d contacts are gone or blocked, and %d live members are among them", unusable, len(contacts), among(contacts, live))
	}
}

func TestListersWhoAreOverdueAreAskedLastUnlessManyAre(t *testing.T) {
	for _, few := range []bool{true, false} {
		net := rpctest.New(1)
		nodes := net.Scatter(twoZones, rpctest.Anywhere)
		table := tableOf(net, nodes)
		column := table.inZone(elsewhere)
		nodes = slices.DeleteFunc(nodes, func(node *rpctest.Node) bool { return !slices.Contains(column, node.Contact) })
		late, asked := nodes[:len(nodes)/2], 0
		if few {
			late = nodes[:len(nodes)/6]
		}
		// Announcements are dated by epochs, so each falls overdue at another time.
		for range membership.Lifetime / time.Minute {
			net.Advance(time.Minute)
			table.admit(nodes[len(late):])
			overdue := slices.DeleteFunc(slices.Clone(late), func(node *rpctest.Node) bool {
				e, _ := table.members.Get(node.Position)
				return !e.Live(net.Now()) || !e.Overdue(net.Now())
			})
			asked += among(table.Route(elsewhere).Listers, overdue)
		}
		if (asked == 0) != few {
			t.Errorf("%d of %d listers stopped renewing, and were asked %d times when overdue", len(late), len(nodes), asked)
		}
	}
}

func TestAPointInOurZoneNeedsNobodyAndOneElsewhereTwentyOfItsZone(t *testing.T) {
	net := rpctest.New(1)
	table := tableOf(net, net.Scatter(twoZones, rpctest.Anywhere))
	if r := table.Route(here); r.Own != Paths || len(r.Listers)+len(r.Referrers) > 0 {
		t.Errorf("in our zone, the route is %+v", r)
	}
	r := table.Route(elsewhere)
	if r.Own > 0 || len(r.Listers) < Paths || len(r.Referrers) > 0 || slices.ContainsFunc(r.Listers, func(c wire.Contact) bool { return c.Position.Depth(elsewhere) < 1 }) {
		t.Errorf("elsewhere, the route is %+v", r)
	}
}

func TestMembersWhoAreAddedToAColumnDoNotDisplaceTheHonestListers(t *testing.T) {
	net := rpctest.New(1)
	honest := net.Scatter(twoZones, rpctest.Anywhere)
	table := tableOf(net, honest)
	table.admit(inColumn(net, elsewhere, 60))
	// The column's count in one zone differs from its expected one by chance.
	if n := among(table.Route(elsewhere).Listers, honest); n < Paths/2 {
		t.Errorf("%d honest listers are left", n)
	}
	table.admit(inColumn(net, elsewhere+1<<32, 200))
	if r := table.Route(elsewhere); len(r.Listers) > 0 || among(r.Referrers, honest) != Paths {
		t.Errorf("through a flooded column, the route has %d listers and %d referrers", len(r.Listers), len(r.Referrers))
	}
}

func TestTheSilentAreAskedLastAndStayMembers(t *testing.T) {
	net := rpctest.New(1)
	table := tableOf(net, net.Scatter(twoZones, rpctest.Anywhere))
	first, home := table.Route(elsewhere).Listers[0], table.Home(here)
	neighbour, _ := table.members.Contact(home[0])
	table.Missed(first)
	table.Missed(neighbour)
	if slices.Contains(table.Route(elsewhere).Listers, first) || !slices.Equal(table.Home(here), home) {
		t.Error("a silent lister is still asked, or a silent member has left its home")
	}
	for _, c := range table.inZone(elsewhere) {
		table.Missed(c)
	}
	if n := len(table.Route(elsewhere).Listers); n != Paths {
		t.Errorf("when all are silent, %d are asked", n)
	}
}

func TestSilenceCountsOnlyAtAMembersOwnAddressAndEndsWithAReplyOrInTime(t *testing.T) {
	net := rpctest.New(1)
	nodes := net.Scatter(2, rpctest.Anywhere)
	table, c := tableOf(net, nodes), nodes[0].Contact
	var changes []bool
	table.Changed = func(_ keyspace.Point, silent bool) { changes = append(changes, silent) }
	if table.Missed(wire.Contact{ID: c.ID, Addr: nodes[1].Addr}); table.Silent(c.Position) {
		t.Error("a liar has silenced a member")
	}
	for _, event := range []func(wire.Contact){table.Missed, table.Missed, table.Replied, table.Replied, table.Missed} {
		event(c)
	}
	if net.Advance(silentFor); table.Silent(c.Position) || !slices.Equal(changes, []bool{true, false, true}) {
		t.Errorf("the changes were %v, and silent is %t", changes, table.Silent(c.Position))
	}
}

func TestAReferralNamesMembersOfThePointsZoneAndClaimsNoMore(t *testing.T) {
	net := rpctest.New(1)
	table := tableOf(net, net.Scatter(twoZones, rpctest.Anywhere))
	found := table.list(&wire.Find{Point: elsewhere})
	if found.Whole || len(found.Contacts) != Paths || slices.ContainsFunc(found.Contacts, func(c wire.Contact) bool { return c.Position.Depth(elsewhere) < 1 }) {
		t.Errorf("it is %+v", found)
	}
}

func TestAListKeepsToTheSubnetLimitAndToTheAskersIPVersions(t *testing.T) {
	net := rpctest.New(1)
	nodes := net.Scatter(20, rpctest.Anywhere)
	oneSubnet, onlyIPv6, rest := nodes[:10], nodes[10:11], nodes[11:]
	for i, node := range oneSubnet {
		node.Move(netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}), 7500))
	}
	onlyIPv6[0].Move(netip.MustParseAddrPort("[2001:db8::1]:7500"))
	named := tableOf(net, nodes).list(&wire.Find{Point: here}).Contacts
	if among(named, oneSubnet) != net.Rules.SubnetLimit || among(named, onlyIPv6) > 0 || among(named, rest) != len(rest) {
		t.Errorf("it names %v", named)
	}
}

func TestAStrangersRadiusCannotMakeUsGoThroughTheZone(t *testing.T) {
	net := rpctest.New(1)
	table := tableOf(net, net.Scatter(3000, rpctest.Anywhere))
	found := table.list(&wire.Find{Point: here, Radius: keyspace.Everywhere})
	if found.Count > 3*membership.HomeSize || len(table.list(&wire.Find{Point: here, Ring: 255}).Contacts) > 0 || table.env.Spent() > 300*walkTime {
		t.Errorf("it counts %d members, and spent %v", found.Count, table.env.Spent())
	}
}

func TestIDsPackedAroundAKeyTakeFewPlacesInAReferral(t *testing.T) {
	net := rpctest.New(1)
	honest := net.Scatter(twoZones, rpctest.Anywhere)
	table := tableOf(net, honest)
	table.admit(inColumn(net, elsewhere, 60))
	found := table.List(&wire.Find{Point: elsewhere}, rpc.Families{Usable: [2]bool{true, true}}, Paths)
	if n := among(found.Contacts, honest); n < Paths/2 || found.Count < 3*Paths {
		t.Errorf("%d of those named are honest, and it would ask %d", n, found.Count)
	}
}

func TestAMemberThatWasHeardElsewhereIsTriedAtBothAddressesInTurn(t *testing.T) {
	net := rpctest.New(1)
	nodes := net.Scatter(2, rpctest.Anywhere)
	table, announced := tableOf(net, nodes), nodes[0].Contact
	moved := wire.Contact{ID: announced.ID, Addr: nodes[1].Addr}
	entry, _ := table.members.Get(announced.Position)
	for i, step := range []struct {
		event    func(wire.Contact)
		at, want wire.Contact
	}{
		{table.Visited, moved, announced}, // It is not silent yet.
		{table.Missed, announced, announced},
		{table.Visited, moved, moved},
		{table.Replied, moved, moved},
		{table.Missed, moved, moved}, // One datagram may be lost.
		{table.Missed, moved, announced},
		{table.Missed, announced, moved},
	} {
		step.event(step.at)
		if c, _ := table.members.Contact(entry); c != step.want {
			t.Fatalf("after step %d it is sought at %v", i, c.Addr)
		}
	}
}

func TestAListerIsInEverySampleOfItsOwnHome(t *testing.T) {
	net := rpctest.New(1)
	members := net.Scatter(40, rpctest.Anywhere)
	us := members[0]
	m, book := membershiptest.NewGrid(members).Settle(us)
	table := NewTable(us.Env, m, book)
	for range 20 {
		found := table.List(&wire.Find{Point: here, Radius: keyspace.Everywhere}, us.Endpoint.Families, membership.HomeSize)
		if len(found.Contacts) != membership.HomeSize || !slices.Contains(found.Contacts, us.Contact) {
			t.Fatalf("it is not among the %d members that it names", len(found.Contacts))
		}
	}
}

func TestANewcomerWhoseListIsShortOfItsLinkAlsoAsksItsBootstrapPeers(t *testing.T) {
	for listed, asks := range map[int]bool{500: true, 1000: false} {
		net := rpctest.New(1)
		nodes, us := net.Scatter(listed, rpctest.Anywhere), net.Add(here)
		m, _ := membershiptest.NewGrid(nodes).Settle(us)
		book := membership.NewBook(us.Env, m, rpctest.Contacts(nodes[:8]), nil)
		book.Expect(1000, time.Time{}, identity.Key{})
		for _, node := range nodes[:8] {
			book.Heard(node.ID)
			book.Told(node.Key, 1000)
		}
		if route := NewTable(us.Env, m, book).Route(elsewhere); among(route.Referrers, nodes[:8]) > 0 != asks {
			t.Errorf("with %d of 1000 listed, it asks %d of them", listed, len(route.Referrers))
		}
	}
}
