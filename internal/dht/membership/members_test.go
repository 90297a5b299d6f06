package membership

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/wire"

	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
)

func admit(m *Members, nodes []*rpctest.Node) (news int) {
	for _, node := range nodes {
		if fresh, _ := m.Admit(chainOf(node).signed); fresh {
			news++
		}
	}
	return news
}

// complete returns the lists of a client that has been through all n members of a network.
func complete(net *rpctest.Network, n int) (*Members, []*rpctest.Node) {
	nodes := net.Scatter(1+n, rpctest.Anywhere)
	m := listsOf(nodes[0])
	admit(m, nodes[1:])
	for range FullPasses {
		m.passed(&m.Zone)
	}
	return m, nodes[1:]
}

func TestEveryShapeHasAZoneThatFitsAndContactsInEveryOther(t *testing.T) {
	var shape Shape
	// The network grows to a billion, and shrinks again.
	for step := range 2000 {
		size := math.Pow(1e9, 1-math.Abs(float64(step)/1000-1))
		shape = shape.resized(size)
		zone := math.Ldexp(size, -shape.ZoneBits)
		if zone > maxZone || shape.ZoneBits > 0 && (zone < minZone || shape.Contacts(size) < minContacts || shape.Contacts(size) > 3*minContacts) {
			t.Fatalf("%.0f members are divided as %+v", size, shape)
		}
	}
}

func TestAnEstimateThatWobblesDoesNotChangeTheShapeBackAndForth(t *testing.T) {
	for size := 5000.0; size < 1e8; size *= 1.01 {
		shape := ShapeFor(size).resized(size * 1.05).resized(size / 1.05).resized(size * 1.05)
		if again := shape.resized(size / 1.05); again != shape {
			t.Fatalf("around %.0f members, it goes between %+v and %+v", size, shape, again)
		}
	}
}

// The shape that a peer has depends on whether the network has grown or shrunk to its size.
func TestListsKeepToTheirStatedBounds(t *testing.T) {
	const briefs, largest = 2_200_000, 5_000_000
	check := func(shape Shape, size float64) {
		zone, column := math.Ldexp(size, -shape.ZoneBits), math.Ldexp(size, -shape.ColumnBits)
		if zone > 10_000 || column > max(size/60, 63) || column > maxListed*5/4 {
			t.Errorf("among %.0f members, a zone has %.0f and a column %.0f", size, zone, column)
		}
		if shape.ZoneBits > 0 && shape.Contacts(size) < 28 {
			t.Errorf("among %.0f members, a column has %.0f in each zone", size, shape.Contacts(size))
		}
	}
	var shape Shape
	for size := 1.0; size <= largest; size *= 1.01 {
		shape = shape.resized(size)
		check(shape, size)
		check(ShapeFor(size), size)
	}
	for size := float64(largest); size >= 1; size /= 1.01 {
		shape = shape.resized(size)
		check(shape, size)
	}
	shape = ShapeFor(briefs)
	if listed := briefs>>shape.ZoneBits + briefs>>shape.ColumnBits; listed > 17_500 {
		t.Errorf("a member among 2 million lists %d", listed)
	}
}

func TestTheEstimateOfAnEvenNetworkIsItsSize(t *testing.T) {
	for _, n := range []int{1, 8, 100, 3000} {
		if m, _ := complete(rpctest.New(1), n); m.Size() != float64(n) {
			t.Errorf("%d members were taken for %.0f", n, m.Size())
		}
	}
}

func TestACrowdAddsLittleToTheEstimateAndIsSeldomDrawn(t *testing.T) {
	net := rpctest.New(1)
	m, _ := complete(net, 2000)
	home := keyspace.Ball{Centre: 0xa5 << 56, Radius: m.Radius(HomeSize)}
	admit(m, net.Scatter(4000, home))
	if m.recount(); m.Size() > 2100 {
		t.Errorf("2,000 members and a crowd were taken for %.0f", m.Size())
	}
	drawn := 0
	for range 10_000 {
		if e, _ := m.DrawAny(); home.Has(e.Position) {
			drawn++
		}
	}
	if drawn > 250 {
		t.Errorf("a crowd in %.3f of the key space had %d of 10,000 draws", home.Radius.Share(), drawn)
	}
}

func TestOnlyThoseWhoHaveJustJoinedAreJunior(t *testing.T) {
	net := rpctest.New(1)
	m, old := complete(net, 1000)
	apart, crowd := net.Add(0x11<<56), net.Scatter(200, keyspace.Ball{Centre: 0xa5 << 56, Radius: m.Radius(HomeSize)})
	admit(m, append(crowd, apart))
	junior := func(node *rpctest.Node) bool { return m.Junior(node.Position) }
	if m.sweep(); slices.ContainsFunc(old, junior) || !junior(apart) || !junior(crowd[0]) || !junior(crowd[199]) {
		t.Error("the wrong members are junior")
	}
	if m.sweep(); slices.ContainsFunc(crowd, junior) {
		t.Error("some are junior after two sweeps")
	}
}

func TestAFloodOfAnnouncementsIsBoundedAndDisplacesNobody(t *testing.T) {
	net := rpctest.New(1)
	m, honest := complete(net, 1000)
	admit(m, net.Scatter(maxListed+1000, keyspace.Ball{Centre: 0xa5 << 56, Radius: 1 << 58}))
	if m.Zone.Len() != maxListed {
		t.Errorf("%d are listed after a flood in one place", m.Zone.Len())
	}
	if admit(m, []*rpctest.Node{net.Add(0x11 << 56)}) != 1 {
		t.Error("a newcomer who stands apart was shut out")
	}
	m.size = 1 << 30 // Nowhere looks crowded to a peer that has been told so.
	admit(m, net.Scatter(maxListed/3, rpctest.Anywhere))
	if m.Zone.Len() != maxListed*5/4 {
		t.Errorf("%d are listed after a flood everywhere", m.Zone.Len())
	}
	if net.Advance(epochSeconds * time.Second); admit(m, honest) != len(honest) {
		t.Error("a listed member could not announce itself again")
	}
}

func TestAZoneThatIsHalvedKeepsWhatItKnewAndOneThatIsDoubledClaimsNoMore(t *testing.T) {
	net := rpctest.New(1)
	m, nodes := complete(net, maxZone+1000)
	self, shape := m.env.Self.Position, m.Shape()
	elsewhere := self ^ 1<<63
	for _, node := range nodes {
		want := self.Depth(node.Position) >= 1 || SameColumn(self, node.Position, shape.ColumnBits)
		if _, listed := m.Get(node.Position); listed != want {
			t.Fatalf("in %+v, %v is listed by %v: %t", shape, node.Position, self, listed)
		}
	}
	if shape.ZoneBits != 1 || !m.Knows(self) || m.Knows(elsewhere) {
		t.Errorf("the shape is %+v, or the wrong half is known", shape)
	}
	if m.resize(minZone); m.Shape().ZoneBits != 0 || !m.Knows(self) || m.Knows(elsewhere) {
		t.Error("the half that has yet to be filled is known, or the other is not")
	}
}

func TestLapsedMembersAreRememberedAndThenLeaveOnlyASampleInTheBook(t *testing.T) {
	net := rpctest.New(1)
	m, _ := complete(net, 500)
	book := NewBook(m.env, m, nil, nil)
	net.Advance(Lifetime)
	if book.keep(m.sweep()); m.Zone.Len() != 0 || m.Lapsed.Len() != 500 || len(slices.Collect(m.Lately(keyspace.All))) != 500 {
		t.Errorf("%d are listed, and %d lapsed", m.Zone.Len(), m.Lapsed.Len())
	}
	net.Advance(lapsedFor)
	if book.keep(m.sweep()); m.Lapsed.Len() != 0 || len(book.old) > bookSize || len(book.Entrances(entrances)) != entrances {
		t.Errorf("%d are lapsed, and %d in the book", m.Lapsed.Len(), len(book.old))
	}
}

func saved(b *Book) map[string]string {
	entries := map[string]string{}
	for _, e := range b.Entries() {
		entries[e.Key] = e.Value
	}
	return entries
}

func TestARestartKeepsTheListsAndDoesNotRelyOnThemYet(t *testing.T) {
	net := rpctest.New(1)
	m, nodes := complete(net, 300)
	net.Advance(Lifetime)
	admit(m, nodes[:200])
	m.sweep()

	again := NewMembers(m.env, m.families)
	if err := NewBook(m.env, again, nil, nil).Restore(saved(NewBook(m.env, m, nil, nil))); err != nil {
		t.Fatal(err)
	}
	same := func(a, b *Roster) bool {
		return slices.Equal(slices.Collect(a.In(keyspace.All)), slices.Collect(b.In(keyspace.All)))
	}
	if !same(&m.Zone.Roster, &again.Zone.Roster) || !same(&m.Lapsed, &again.Lapsed) || again.Size() != m.Size() || again.Knows(0) {
		t.Errorf("%d are listed and %d lapsed, of %.0f", again.Zone.Len(), again.Lapsed.Len(), again.Size())
	}
}

func TestAnEarlierReleaseIsLeftSomeMembersToJoinThrough(t *testing.T) {
	m, _ := complete(rpctest.New(1), 300)
	entries, again := saved(NewBook(m.env, m, nil, nil)), NewBook(m.env, NewMembers(m.env, m.families), nil, nil)
	if contacts, _ := wire.ParseContacts([]byte(entries[oldKey])); len(contacts) < bookSize/4-1 {
		t.Errorf("it would remember %d peers", len(contacts))
	}
	if err := again.Restore(entries); err != nil || len(again.old) > 0 {
		t.Errorf("this release takes %d of them for lost: %v", len(again.old), err)
	}
}

func TestAPeerThatHasLearnedNothingWritesNothingAndDamageIsAnError(t *testing.T) {
	_, m, chain := pair()
	book := NewBook(m.env, m, nil, nil)
	if entries := book.Entries(); entries != nil {
		t.Errorf("it writes %v", entries)
	}
	whole := string(chain.signed.Append(nil))
	for _, damaged := range []map[string]string{{oldKey: "x"}, {sizeKey: "x"}, {sizeKey: "1", pagesKey: "1", pageKey(0): whole[:len(whole)-1]}} {
		if book.Restore(damaged) == nil {
			t.Errorf("%q was restored", damaged)
		}
	}
}

func TestANewcomerIsNotIntroducedByAFewOfManyGivenPeers(t *testing.T) {
	net := rpctest.New(1)
	m, nodes := complete(net, 30)
	given := rpctest.Contacts(nodes[:20])
	for name, c := range map[string]struct {
		heard []*rpctest.Node
		want  bool
	}{
		"five, over and over": {slices.Repeat(nodes[1:6], 3), false},
		"strangers":           {nodes[20:], false},
		"six":                 {nodes[1:7], true},
		"a founder":           {nodes[:1], true},
	} {
		book := NewBook(m.env, m, given, []identity.Key{nodes[0].Key})
		for _, node := range c.heard {
			book.Heard(node.ID)
			book.Told(node.Key, 30)
		}
		if book.introduced() != c.want {
			t.Errorf("having heard %s, introduced is %t", name, !c.want)
		}
	}
}

func TestIDsThatFillOneListGetFewOfThePolls(t *testing.T) {
	const honest, ids = 50_000, 10_000
	for name, place := range map[string]func(m *Members, p keyspace.Point) keyspace.Point{
		"zone":   func(m *Members, p keyspace.Point) keyspace.Point { return p >> m.shape.ZoneBits },
		"column": func(m *Members, p keyspace.Point) keyspace.Point { return p << m.shape.ColumnBits },
		"zone, with a clump in our column": func(m *Members, p keyspace.Point) keyspace.Point {
			if p%40 == 0 {
				return p>>16<<m.shape.ColumnBits | 1<<63
			}
			return p >> m.shape.ZoneBits
		},
	} {
		net := rpctest.New(1)
		m, added := listsOf(net.Add(0)), map[keyspace.Point]bool{}
		m.suppose(honest)
		list := func(p keyspace.Point) {
			m.put(wire.Announcement{ID: identity.ID{Position: p}, Addrs: [2]netip.AddrPort{netip.MustParseAddrPort("11.0.0.1:1")}})
		}
		for range honest {
			list(keyspace.All.Pick(net.Rand))
		}
		for range FullPasses + 1 {
			m.passed(&m.Zone)
			m.passed(&m.Column)
		}
		for range ids {
			p := place(m, keyspace.All.Pick(net.Rand))
			added[p] = true
			list(p)
		}
		m.recount()
		// Those of the column are also in the zone, where they have about their share of all members.
		const draws = 100_000
		share, drawn := float64(ids)/(honest+ids), 0
		if name == "column" {
			inZone := 0
			for e := range m.Zone.In(keyspace.All) {
				if added[e.Position] {
					inZone++
				}
			}
			share = float64(inZone)/float64(m.Zone.Len()) + 0.01
		}
		for range draws {
			if e, _ := m.DrawAny(); added[e.Position] {
				drawn++
			}
		}
		if float64(drawn) > share*draws {
			t.Errorf("IDs that fill our %s had %d of %d draws", name, drawn, draws)
		}
	}
}

func TestOnlyAnEvenLossWidensTheSizeThatTheLapsedAreMeasuredAgainst(t *testing.T) {
	for name, c := range map[string]struct {
		stay, crowd int
		least, most float64
	}{
		"churn":         {stay: 2200, least: 1, most: 1},
		"a crowd":       {stay: 3000, crowd: 5000, least: 1, most: 1},
		"an even sixth": {stay: 500, least: 3.5, most: 4.5},
	} {
		net := rpctest.New(1)
		m, nodes := complete(net, 3000)
		admit(m, net.Scatter(c.crowd, keyspace.Ball{Centre: m.env.Self.Position, Radius: m.Radius(HomeSize)}))
		net.Advance(Lifetime + RenewalPeriod)
		admit(m, nodes[:c.stay])
		if m.sweep(); m.LatelySize() < c.least*m.Size() || m.LatelySize() > c.most*m.Size() {
			t.Errorf("after %s has lapsed, the size is %.0f and lately %.0f", name, m.Size(), m.LatelySize())
		}
	}
}
