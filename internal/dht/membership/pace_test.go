package membership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// cross returns the members whom a peer at self would list in a network of the given size. They have
// round trips of 60 to 400 ms. A fifth of them show only each other, and a tenth have left.
func cross(net *rpctest.Network, self keyspace.Point, size int) (zone, column []*rpctest.Node) {
	shape := membership.ShapeFor(float64(size))
	within, tail := self.Subtree(shape.ZoneBits), keyspace.Point(1)<<shape.ColumnBits-1
	for range size >> shape.ZoneBits {
		zone = append(zone, net.Add(within.Pick(net.Rand)))
	}
	for range size >> shape.ColumnBits {
		if position := keyspace.Point(net.Rand.Uint64())&^tail | self&tail; !within.Has(position) {
			column = append(column, net.Add(position))
		}
	}
	all := slices.Concat(zone, column)
	var liars []*rpctest.Node
	for i, node := range all {
		node.Lag = 20*time.Millisecond + time.Duration(340e6*net.Rand.Float64()*net.Rand.Float64())
		if i%5 == 4 {
			liars = append(liars, node)
		}
	}
	serveCross(net.Add(self), size, all)
	serveCross(net.Add(self), size, liars)
	for i := 3; i < len(all); i += 10 {
		all[i].Serve = rpctest.Silent
	}
	return zone, column
}

// serveCross has members answer from the lists that twin would have, if they were all the members that it knew.
func serveCross(twin *rpctest.Node, size int, members []*rpctest.Node) {
	shape := membership.ShapeFor(float64(size))
	var zone, column []wire.Announcement
	for _, node := range rpctest.Closest(0, members) {
		a := membershiptest.Announce(node)
		if twin.Position.Depth(a.Position) >= shape.ZoneBits {
			zone = append(zone, a)
		}
		if membership.SameColumn(twin.Position, a.Position, shape.ColumnBits) {
			column = append(column, a)
		}
	}
	idle := *twin.Env
	idle.Clock = timer.NewClock(idle.Now())
	m := membership.NewMembers(&idle, &twin.Endpoint.Families)
	book := membership.NewBook(&idle, m, nil, nil)
	book.Expect(size, time.Time{}, twin.Key)
	joiner := membership.NewJoiner(&idle, twin.Endpoint, membership.NewGossip(&idle, twin.Endpoint, m, book), nil)
	joiner.Assume(float64(size), membership.NewRoster(zone), membership.NewRoster(column))
	for _, node := range members {
		node.Serve = func(q *rpc.Inquiry) {
			if sync, ok := q.Body.(*wire.Sync); ok {
				m.ServeSync(q, sync)
			}
		}
	}
}

func TestANewcomerAmongTwoMillionHasItsListsInHalfAMinute(t *testing.T) {
	const size, self = 2_200_000, keyspace.Point(0x5eed << 40)
	net := rpctest.New(1)
	zone, column := cross(net, self, size)
	net.UploadCap = 100_000
	p := join(net.Add(self), zone[:16], size)
	all := len(zone) + len(column)
	took := net.Until(2*time.Minute, func() bool { return p.Zone.Len()+p.Column.Len() >= all*995/1000 })
	t.Logf("it lists %d members after %v", all-p.lacks(zone)-p.lacks(column), took)
	if took > 30*time.Second {
		t.Errorf("that is over half a minute")
	}
	t.Logf("it has sent %d bytes for each", int(p.Endpoint.Counters.Sent[wire.ForTable].Bytes)/all)
}

func TestAnUnpaddedSyncGetsAWholePageOnlyWithAPass(t *testing.T) {
	net := rpctest.New(1)
	_, nodes := community(net, 16)
	stranger := net.Add(1)
	page := func() int {
		sync := &wire.Sync{Range: keyspace.All, Continued: true}
		return len(stranger.Ask(nodes[0], sync).(*wire.Synced).Announcements)
	}
	// The first reply brings the pass.
	first, second := page(), page()
	if first > 2 || second < 8 {
		t.Errorf("a stranger got %d announcements at first, and then %d", first, second)
	}
}

func TestAClientKeepsAnEighthOfItsZoneUntilStrangersReachIt(t *testing.T) {
	const size, self = 21_000, keyspace.Point(0x5eed << 40)
	net := rpctest.New(1)
	zone, column := cross(net, self, size)
	p, client := join(net.Add(self), zone[:16], size), true
	p.book.Expect(size, time.Time{}, zone[0].Key)
	net.Every(rpc.Tick, net.Rand, func() { p.joiner.Trim(client) })
	near := slices.DeleteFunc(slices.Clone(zone), func(n *rpctest.Node) bool { return self.Depth(n.Position) < 5 })
	far := self ^ 1<<61

	net.Advance(7 * time.Minute)
	if p.Zone.Len() != len(near) || p.lacks(near)+p.lacks(column) > 0 {
		t.Errorf("it keeps %d of its zone, want the %d around it and its whole column", p.Zone.Len(), len(near))
	}
	if !p.Knows(self) || p.Knows(far) {
		t.Error("it does not know which part it has")
	}
	if p.Size() < size*0.85 || p.Size() > size*1.15 || p.Depleted(1) {
		t.Errorf("it takes the network to have %.0f members, or to have lost most", p.Size())
	}

	client = false
	net.Advance(time.Minute)
	if p.lacks(zone) > 0 || !p.Knows(far) {
		t.Errorf("a minute after strangers got through, it lacks %d of its zone", p.lacks(zone))
	}
}

func TestAWholeComparisonBringsOnlyTheRenewalOfAMemberThatIsListed(t *testing.T) {
	net := rpctest.New(1)
	peers, nodes := community(net, 16)
	announcements, renewals := 0, 0
	peers[3].Replied = func(_ wire.Contact, reply *wire.Packet) {
		if synced, ok := reply.Body.(*wire.Synced); ok && synced.Through == keyspace.All.Last {
			announcements += len(synced.Announcements)
			renewals += len(synced.Renewals)
		}
	}
	net.Advance(time.Hour)
	if announcements > 0 || renewals == 0 || lacking(peers, nodes) > 0 {
		t.Errorf("an hour without joins took %d announcements and %d renewals", announcements, renewals)
	}
}
