package table

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// The truth is the network that a table is kept up against.
type truth struct {
	*rand.Rand
	peers  []*wire.Contact
	sybil  map[*wire.Contact]bool
	minted uint32
}

func newTruth(size int) *truth {
	n := &truth{Rand: rand.New(rand.NewPCG(1, uint64(size))), sybil: map[*wire.Contact]bool{}}
	for range size {
		n.peers = append(n.peers, n.mint(n.point()))
	}
	return n
}

func (n *truth) point() keyspace.Point { return keyspace.Point(n.Uint64()) }

// mint returns a peer with a subnet to itself.
func (n *truth) mint(at keyspace.Point) *wire.Contact {
	n.minted++
	c := new(wire.Contact)
	binary.BigEndian.PutUint32(c.Key[:], n.minted)
	c.Position, c.Addr = at, netip.AddrPortFrom(netip.AddrFrom4([4]byte{11 + c.Key[1], c.Key[2], c.Key[3], 1}), 7500)
	return c
}

func (n *truth) closest(point keyspace.Point, want int) (near []*wire.Contact) {
	for _, c := range n.peers {
		if len(near) < want || point.Compare(c.Position, near[want-1].Position) < 0 {
			i, _ := slices.BinarySearchFunc(near, c, func(a, b *wire.Contact) int { return point.Compare(a.Position, b.Position) })
			near = slices.Insert(near[:min(len(near), want-1)], i, c)
		}
	}
	return near
}

func (n *truth) table(subnetLimit int) *Table {
	t := New(n.point(), subnetLimit, n.Rand)
	t.Resize(float64(len(n.peers)))
	t.Settle(n.closest)
	return t
}

// tick does a peer's part: it pings the contacts and searches the cells that are due.
func (n *truth) tick(t *Table) {
	for _, c := range t.Due(32) {
		if slices.ContainsFunc(n.peers, func(p *wire.Contact) bool { return p.Position == c.Position }) {
			t.Answered(c)
		} else {
			t.Silent(c)
		}
	}
	for point, due := t.NextSearch(); due; point, due = t.NextSearch() {
		near, draw := n.closest(point, wire.Packed), t.Draw(point)
		winner := slices.MinFunc(near, func(a, b *wire.Contact) int { return draw.Compare(a.Position, b.Position) })
		t.Searched(point, winner, point.To(near[len(near)-1].Position))
	}
}

// sybilCells returns the share of t's filled cells that Sybils hold.
func (n *truth) sybilCells(t *Table) float64 {
	sybils := 0
	for c := range n.sybil {
		if _, held := t.Has(c.ID); held && t.cell(c.Position) != nil {
			sybils++
		}
	}
	return float64(sybils) / float64(t.Len()-t.Neighbours())
}

func TestOutwardIsTheSameAsSorting(t *testing.T) {
	for _, size := range []int{1, 10, 100, 1000, 20_000} {
		n := newTruth(size)
		table := n.table(0)
		for i := range 200 {
			if i%50 == 49 {
				table.Resize(float64(size) * []float64{4, 0.1, 30, 1}[i/50])
			}
			// Points near the peer take other turns than those far from it.
			point := table.self ^ n.point()>>(i%20)
			want := slices.SortedFunc(table.All(), func(a, b wire.Contact) int { return point.Compare(a.Position, b.Position) })
			if !slices.EqualFunc(slices.Collect(table.Outward(point)), want, func(a *wire.Contact, b wire.Contact) bool { return *a == b }) {
				t.Fatalf("among %d peers, the order from %v is wrong", size, point)
			}
		}
	}
}

func TestLeadsAreTheHomeAtRandomAndThenTheClosest(t *testing.T) {
	table := newTruth(1000).table(0)
	near := slices.Collect(table.Outward(table.self))
	radius, firsts := table.self.To(near[10].Position), map[wire.Contact]bool{}
	for range 200 {
		leads := table.Leads(table.self, radius, 15)
		firsts[leads[0].Contact] = true
		for i, l := range leads {
			if i < 10 && table.self.To(l.Position) >= radius || i >= 10 && l.Contact != *near[i] {
				t.Fatalf("lead %d is out of place", i)
			}
		}
	}
	if len(firsts) != 10 {
		t.Errorf("%d of the home's 10 peers ever came first", len(firsts))
	}
}

func TestSybilsGainNothingByStayingOrHurrying(t *testing.T) {
	const size, sybils, ticksPerHour = 2000, 400, 360
	n := newTruth(size)
	for _, c := range n.peers[:sybils] {
		n.sybil[c] = true
	}
	table := n.table(0)
	for tick := range 24 * ticksPerHour {
		// Honest peers are replaced at a third an hour. Sybils stay, and keep in touch.
		for range 1 + tick%2 {
			n.peers[sybils+n.IntN(size-sybils)] = n.mint(n.point())
		}
		for range 10 {
			table.Answered(*n.peers[n.IntN(sybils)])
		}
		n.tick(table)
	}
	if share := n.sybilCells(table); share > 0.28 {
		t.Errorf("after a day, a fifth of the peers hold %.2f of the cells", share)
	}
}

func TestSybilsGainNothingByCrowding(t *testing.T) {
	n := newTruth(2000)
	table := n.table(0)
	before := slices.Collect(table.All())
	for _, centre := range []keyspace.Point{table.self, ^table.self} {
		for range 5000 {
			c := n.mint(centre ^ n.point()>>20)
			n.peers, n.sybil[c] = append(n.peers, c), true
			table.Answered(*c)
		}
	}
	for range 2 * searchPeriod {
		n.tick(table)
	}
	ousted := slices.DeleteFunc(slices.Clone(before), func(c wire.Contact) bool { _, held := table.Has(c.ID); return held })
	if len(ousted) > 1 || table.Len() > len(before)+10 {
		t.Errorf("10,000 IDs ousted %d contacts, and took the table from %d to %d", len(ousted), len(before), table.Len())
	}
}

func TestOneSubnetGetsOnlyItsLimit(t *testing.T) {
	n := newTruth(2000)
	inside := netip.MustParsePrefix("192.0.2.0/24")
	for i, c := range n.peers[:1000] {
		c.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}), uint16(1024+i))
	}
	table := n.table(3)
	// Nor does it help to get in from elsewhere, and then to move.
	for _, c := range slices.Collect(table.All()) {
		c.Addr = n.peers[0].Addr
		table.Answered(c)
	}
	held := slices.DeleteFunc(slices.Collect(table.All()), func(c wire.Contact) bool { return !inside.Contains(c.Addr.Addr()) })
	if len(held) != 3 {
		t.Errorf("the subnet has %d contacts", len(held))
	}
}

func TestSilenceHidesAContactAndThenDropsIt(t *testing.T) {
	table := newTruth(30).table(0)
	c, _ := table.Random(wire.IPv4)
	named := func() bool { return table.Leads(c.Position, 0, 1)[0].Contact == c }

	elsewhere := c
	elsewhere.Addr = netip.MustParseAddrPort("192.0.2.1:1")
	if table.Silent(elsewhere); !named() {
		t.Error("silence at an address that a liar gave counted against the contact")
	}
	for range 10 {
		table.Silent(c)
	}
	if _, held := table.Has(c.ID); !held || named() {
		t.Error("a burst of losses should hide a contact, and no more")
	}
	if table.Answered(c); !named() {
		t.Error("an answer did not bring it back")
	}
	for strike := 1; strike <= maxStrikes; strike++ {
		if dropped := table.Silent(c); dropped != (strike == maxStrikes) || !dropped && !slices.Contains(table.Due(100), c) {
			t.Fatalf("after strike %d, dropped is %v, or it is not due for a ping", strike, dropped)
		}
	}
}

func TestReachCoversTheKeysThatThePeerIsClosestTo(t *testing.T) {
	for _, size := range []int{15, 40, 80} {
		n := newTruth(size)
		table := n.table(0)
		for range 2000 {
			key := n.point()
			near := n.closest(key, keyspace.K)
			among := len(near) < keyspace.K || key.Compare(table.self, near[keyspace.K-1].Position) < 0
			if among && key.To(table.self) > table.Reach(keyspace.K) {
				t.Fatalf("among %d peers, a key that belongs on the peer is beyond its reach", size)
			}
		}
	}
}

func TestARegionOfShadowsCountsAsACrowd(t *testing.T) {
	const size = 4000
	n := newTruth(size)
	target := n.point()
	for _, c := range n.closest(target, size/8) {
		for depth := range 3 {
			n.peers = append(n.peers, n.mint(c.Position^1<<(50-depth)))
		}
	}
	for range 10 {
		table := New(^target^keyspace.Point(n.Uint64()>>2), 0, n.Rand)
		table.Resize(size)
		table.Settle(n.closest)
		if there, elsewhere := table.Leads(target, 1, 1)[0].Crowd, table.crowdAround(target^1<<62); there < 5 || elsewhere > 3 {
			t.Errorf("the crowd is %d among the shadows, and %d elsewhere", there, elsewhere)
		}
	}
}

func TestAPackIsStillOneWhenTheTableGrows(t *testing.T) {
	n := newTruth(2000)
	table := n.table(0)
	centre := table.self ^ 1<<63>>table.Neighbourhood()
	for range 100 {
		table.Answered(*n.mint(centre ^ keyspace.Point(n.Uint64N(uint64(table.spacing)*4))))
	}
	table.Resize(4000)
	if crowd := table.Leads(centre, 1, 1)[0].Crowd; crowd < 5 {
		t.Errorf("a member of the pack has a crowd of %d", crowd)
	}
}

func TestLenKeepsCountThroughChurnAndResizing(t *testing.T) {
	n := newTruth(1000)
	table := n.table(0)
	for _, size := range []int{900, 300, 50} {
		n.peers = n.peers[:size]
		table.Resize(float64(size))
		for range 2 * checkPeriod {
			n.tick(table)
		}
		if want := len(slices.Collect(table.All())); table.Len() != want {
			t.Errorf("among %d peers, Len is %d for %d contacts", size, table.Len(), want)
		}
	}
}

func TestACrowdOfNeighboursIsNoLeadToADistantPoint(t *testing.T) {
	n := newTruth(0)
	table := New(n.point(), 0, n.Rand)
	table.Resize(4096)
	for range 400 {
		table.Answered(*n.mint(table.self ^ n.point()>>table.Neighbourhood()))
	}
	if leads := table.Leads(^table.self, 0, 8); len(leads) > 0 {
		t.Errorf("%d of the crowd were given as leads", len(leads))
	}
	if leads := table.Leads(table.self, 0, 8); len(leads) < 8 {
		t.Errorf("only %d were given as leads to their own region", len(leads))
	}
}

func TestACellThatIsCutLeavesItsPointToOnePart(t *testing.T) {
	n := newTruth(0)
	table := New(n.point(), 0, n.Rand)
	var before []keyspace.Point
	for size := 128.0; size < 1<<20; size *= 2 {
		table.Resize(size)
		var points []keyspace.Point
		for point, s := range table.cells() {
			if points = append(points, point); table.cell(point) != s {
				t.Fatalf("among %v peers, %v is outside its cell", size, point)
			}
		}
		if slices.ContainsFunc(before, func(p keyspace.Point) bool { return !slices.Contains(points, p) }) {
			t.Fatalf("among %v peers, a point is lost", size)
		}
		before = points
	}
}
