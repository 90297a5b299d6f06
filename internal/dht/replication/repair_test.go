package replication

import (
	"errors"
	"net/netip"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rollcall"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

var key = record.ProvidersOf([]byte("content"))

// A holder is a member with a store and a Repairer.
type holder struct {
	*rpctest.Node
	*Repairer
	journal *disk.Journal
	// roll is nil unless its lookups call one.
	roll *rollcall.Roll
}

// A scene is a network of members, of which some are started as holders.
type scene struct {
	*rpctest.Network
	grid *membershiptest.Grid
	// nodes are the closest to the key's point first.
	nodes  []*rpctest.Node
	point  keyspace.Point
	record record.Record
	quota  int
	// owner has signed the latest library.
	owner *rpctest.Node
}

func newScene(members int) *scene { return sceneOn(rpctest.New(1), members) }

// newCappedScene is newScene with the upload cap and the quota that a public network has by default.
func newCappedScene(members int) *scene {
	net := rpctest.New(1)
	net.UploadCap = 100_000
	s := sceneOn(net, members)
	s.quota = 22 << 20
	return s
}

func sceneOn(net *rpctest.Network, members int) *scene {
	point := key.Point(net.Rules.ID(), 0)
	nodes := rpctest.Closest(point, net.Scatter(members, rpctest.Anywhere))
	return &scene{net, membershiptest.NewGrid(nodes), nodes, point, net.Add(1).Sign(key, 0), 1 << 20, nil}
}

// start makes a node a holder that has just started, with nothing.
func (s *scene) start(node *rpctest.Node) holder {
	e, ep := node.Env, node.Endpoint
	m, book := s.grid.Settle(node)
	table, journal := routing.NewTable(e, m, book), disk.NewJournal(e, new([]disk.Entry))
	r := NewRepairer(e, ep, m, table, storage.NewServer(e, ep, journal, s.quota))
	table.Changed, node.Missed = r.Noticed, table.Missed
	node.Replied = func(from wire.Contact, _ *wire.Packet) {
		table.Replied(from)
		r.Heard()
	}
	relay := routing.Relay{Endpoint: ep, Members: m, MayAsk: table.MayAsk}
	node.Serve = func(q *rpc.Inquiry) {
		switch request := q.Body.(type) {
		case *wire.Ping:
			q.Reply(&wire.Pong{})
		case *wire.Get:
			r.server.ServeGet(q, request, r.Duty(request.Point))
		case *wire.Find:
			q.Reply(table.Serve(q, request))
		case *wire.Fetch:
			relay.Serve(q, request)
		case *wire.Store:
			r.server.ServeStore(q, request, r.Duty)
		case *wire.Compare:
			r.ServeCompare(q, request)
		case *wire.Offer:
			r.ServeOffer(q, request)
		case *wire.Recall:
			r.ServeRecall(q, request)
		case *wire.Pull:
			r.ServePull(q, request)
		}
		journal.Synced(journal.Written() - journal.Durable())
	}
	return holder{Node: node, Repairer: r, journal: journal}
}

// settle makes nodes holders that have long been caught up.
func (s *scene) settle(nodes []*rpctest.Node) (holders []holder) {
	for _, node := range nodes {
		h := s.start(node)
		h.Assume()
		holders = append(holders, h)
	}
	return holders
}

func (h holder) give(r record.Record) {
	h.server.Hold(&wire.Store{Record: r}, r.Key().Point(h.env.Network, 0), h.Contact)
}

func (h holder) has(r record.Record) bool {
	c, _ := h.server.Get(r.Key().Point(h.env.Network, 0), r.Version().Owner)
	return c.Record == r
}

func (h holder) finder() lookup.Finder {
	return lookup.Finder{Env: h.env, Endpoint: h.ep, Directory: h.table, Roll: h.roll}
}

func TestOneCopySpreadsToAllWhoShouldHoldItAndToNobodyElse(t *testing.T) {
	t.Parallel()
	s := newScene(100)
	holders := s.settle(s.nodes)
	holders[10].give(s.record)
	s.Advance(5 * time.Minute)
	for i, h := range holders {
		if h.has(s.record) != h.Ball().Has(s.point) || i < membership.HomeSize && !h.has(s.record) {
			t.Errorf("member %d has the record: %t", i, h.has(s.record))
		}
	}
}

func TestEveryMemberOfAHomeIsAReplicaForItsKey(t *testing.T) {
	t.Parallel()
	s := newScene(300)
	holders := s.settle(s.nodes)
	for range 200 {
		point := keyspace.All.Pick(s.Rand)
		for _, e := range holders[0].table.Home(point) {
			h := holders[slices.IndexFunc(holders, func(h holder) bool { return h.Position == e.Position })]
			if h.Duty(point) != storage.Replica {
				t.Fatalf("%v has duty %d for %v", e.Position, h.Duty(point), point)
			}
		}
	}
}

func TestAPeerSpeaksForAKeyOnlyOnceItHasWhatAnyOneNeighbourHad(t *testing.T) {
	t.Parallel()
	for _, only := range []int{1, 10, 20} {
		s := newScene(100)
		s.settle(s.nodes[1:])[only].give(s.record)
		h := s.start(s.nodes[0])
		if h.Review(); h.Duty(s.point) != storage.Behind {
			t.Errorf("it starts with duty %d", h.Duty(s.point))
		}
		took := s.Until(time.Minute, h.CaughtUp)
		if !h.has(s.record) || h.Duty(s.point) != storage.Replica {
			t.Errorf("after %v it has duty %d, and neighbour %d's record: %t", took, h.Duty(s.point), only, h.has(s.record))
		}
		if h.FallBehind(); h.Duty(s.point) != storage.Behind {
			t.Errorf("after an absence it has duty %d", h.Duty(s.point))
		}
	}
}

func TestANewcomerCatchesUpOnTheKeysOfADesertedRegionBesideIt(t *testing.T) {
	t.Parallel()
	// The dead are still listed, and the newcomer has never tried them.
	s := newScene(200)
	beyond := slices.IndexFunc(s.nodes, func(n *rpctest.Node) bool { return s.point.Depth(n.Position) < 2 })
	s.settle(s.nodes[:12])[0].give(s.record)
	s.settle(s.nodes[beyond+1:])
	h := s.start(s.nodes[beyond])
	h.Review()
	if took := s.Until(time.Minute, h.CaughtUp); !h.has(s.record) || h.Duty(s.point) != storage.Replica {
		t.Errorf("after %v the 13th closest has duty %d, and the record: %t", took, h.Duty(s.point), h.has(s.record))
	}
}

func TestAPeerWhoseDiskFailsDoesNotCatchUpOnWhatItCannotKeep(t *testing.T) {
	t.Parallel()
	s := newScene(30)
	s.settle(s.nodes[1:])[0].give(s.record)
	h := s.start(s.nodes[0])
	h.Serve = rpctest.Silent // Otherwise each request would mend its disk.
	h.journal.Failed(errors.New("no space left on device"))
	if s.Until(time.Minute, h.CaughtUp); h.CaughtUp() {
		t.Fatal("it has caught up without the record")
	}
	h.journal.Synced(h.journal.Written() - h.journal.Durable())
	if s.Until(time.Minute, h.CaughtUp); !h.CaughtUp() || !h.has(s.record) {
		t.Error("it does not catch up once the disk works")
	}
}

func TestAPeerWhoseLinkIsDownDoesNotTakeSilenceForAgreement(t *testing.T) {
	t.Parallel()
	s := newScene(30)
	s.settle(s.nodes[1:])
	h := s.start(s.nodes[0])
	// It has served before, so it may be the last holder of something.
	h.Assume()
	h.FallBehind()
	h.Admits = func(netip.AddrPort) bool { return false }
	if s.Until(3*time.Minute, h.CaughtUp); h.CaughtUp() {
		t.Error("it has caught up with nobody")
	}
	h.Admits = nil
	if s.Until(time.Minute, h.CaughtUp); !h.CaughtUp() {
		t.Error("it does not catch up once the link is back")
	}
}

func TestNeighboursWhoAllRestartDoNotWaitOnEachOther(t *testing.T) {
	t.Parallel()
	s := newScene(20)
	var holders []holder
	for _, node := range s.nodes {
		holders = append(holders, s.start(node))
	}
	holders[5].give(s.record)
	s.Advance(2 * repairGap)
	if slices.ContainsFunc(holders, func(h holder) bool { return !h.CaughtUp() || !h.has(s.record) }) {
		t.Error("some have not caught up")
	}
}

func TestTheNearestTakeOverADeadHomesKeysAtOnceAndTheRestWhenItLapses(t *testing.T) {
	t.Parallel()
	s := newScene(200)
	holders := s.settle(s.nodes[30:])
	holders[0].give(s.record)
	// Until the dead have lapsed, those who take over cannot know that they have everything.
	duty := storage.Unsure
	replicas := func() (n int) {
		for _, h := range holders {
			if h.has(s.record) && h.Duty(s.point) >= duty {
				n++
			}
		}
		return n
	}
	if s.Advance(5 * time.Minute); replicas() < record.Quorum {
		t.Errorf("while the dead are silent, the key has %d replicas", replicas())
	}
	if s.Advance(10 * time.Minute); replicas() < lookup.Quorum {
		t.Errorf("after a quarter of an hour, the key has %d replicas", replicas())
	}
	s.Advance(5 * time.Minute)
	for _, alive := range holders {
		renewed := membershiptest.Announce(alive.Node)
		for _, h := range holders {
			h.members.Admit(renewed)
		}
	}
	s.Advance(15 * time.Minute)
	duty = storage.Replica
	// All of the new home hold it. Those whose radius has grown by less than the slack do not speak for it.
	lacks := slices.ContainsFunc(holders[:membership.HomeSize], func(h holder) bool { return !h.has(s.record) })
	if lacks || replicas() < lookup.Quorum {
		t.Errorf("once the dead have lapsed, the key has %d replicas, and some of its home lack it: %t", replicas(), lacks)
	}
}

func TestOnlyANeighbourWhoHasWorkedLearnsWhatWeHold(t *testing.T) {
	t.Parallel()
	s := newScene(1000)
	h := s.settle(s.nodes[:1])[0]
	impostor := s.Add(^s.point)
	impostor.Env.Self.Position = s.point
	for asker, want := range map[*rpctest.Node]wire.Reason{s.nodes[999]: wire.TooFar, impostor: wire.BadWork} {
		for _, request := range []wire.Request{&wire.Compare{Parts: 1}, &wire.Pull{}} {
			if refusal, ok := asker.Ask(h.Node, request).(*wire.Refusal); !ok || refusal.Reason != want {
				t.Errorf("a %T got %v, and not %v", request, refusal, want)
			}
		}
	}
}

func TestANeighbourWhoClaimsToLackEverythingGetsOnlyItsAllowance(t *testing.T) {
	t.Parallel()
	const neighbours = 19
	for name, c := range map[string]struct {
		othersSilent, catchingUp bool
		shares                   int
	}{
		"as a rule":                               {false, false, 1},
		"and the shares of the silent":            {true, false, 1 + neighbours},
		"and what is kept for those who catch up": {false, true, 1 + neighbours},
		"and both":                                {true, true, 1 + 2*neighbours},
	} {
		s := newScene(1 + neighbours)
		h, pulled := s.settle(s.nodes[:1])[0], 0
		if !c.othersSilent {
			for _, node := range s.nodes[1:] {
				node.Serve = rpctest.Always(&wire.Compared{CaughtUp: true})
			}
		}
		for i := range 100 {
			h.give(s.nodes[2].Sign(record.ProvidersOf([]byte(strconv.Itoa(i))), 0))
		}
		pull := &wire.Pull{Scope: wire.Scope{Radius: keyspace.Everywhere, Span: wire.Everything}, CatchingUp: c.catchingUp}
		for range 500 * min(c.shares, 3) {
			if reply, ok := s.nodes[1].Ask(h.Node, pull).(*wire.Pulled); ok {
				pulled += len(reply.Copies) * len(s.record.Signed())
			}
		}
		if pulled < minAllowance || pulled > c.shares*(minAllowance+2*wire.MaxDatagram) {
			t.Errorf("%s: it pulled %d bytes", name, pulled)
		}
	}
}

func TestAStrayIsHandedToItsHome(t *testing.T) {
	t.Parallel()
	s := newScene(200)
	home, far := s.settle(s.nodes[:membership.HomeSize]), s.settle(s.nodes[199:])[0]
	far.give(s.record)
	NewTender(far.Repairer, far.finder())
	if s.Advance(2 * repairGap); !slices.ContainsFunc(home, func(h holder) bool { return h.has(s.record) }) {
		t.Error("no member of the home has the record")
	}
}

// crowd has h list a crowd in each of the key's homes up to last, and has every member sign for
// whatever it is sent. It returns the homes that have been written.
func (s *scene) crowd(h holder, last record.Home) map[record.Home]bool {
	nodes := s.nodes
	for home := range last + 1 {
		sybils := s.Scatter(300, keyspace.Ball{Centre: key.Point(h.env.Network, home), Radius: h.members.Radius(membership.HomeSize)})
		for _, sybil := range sybils {
			h.members.Admit(membershiptest.Announce(sybil))
		}
		nodes = slices.Concat(nodes, sybils)
	}
	written := map[record.Home]bool{}
	for _, node := range nodes {
		node.Serve = func(q *rpc.Inquiry) {
			if store, ok := q.Body.(*wire.Store); ok {
				written[store.Home] = true
				q.Reply(&wire.Stored{})
			} else {
				q.Reply(&wire.Answer{Replica: true, Lacks: 1})
			}
		}
	}
	return written
}

func TestAWriterFillsLevelsUntilOneIsMostlyClean(t *testing.T) {
	t.Parallel()
	for crowded, want := range map[record.Home]int{0: 4, 1: 4, 2: 4 + 16} {
		s := newScene(5000)
		h := s.start(s.Add(2))
		written, err := s.crowd(h, crowded), errors.New("it did not end")
		(&Copier{Finder: h.finder(), Job: new(rpc.Job), Records: []record.Record{s.record}}).Salt(func(e error) { err = e })
		if s.Advance(time.Minute); err != nil || len(written) != want {
			t.Errorf("with homes up to %d crowded, %d were written (%v)", crowded, len(written), err)
		}
	}
}

func TestLossDoesNotDriveAWriterUpTheLevels(t *testing.T) {
	t.Parallel()
	s := newScene(100)
	h := s.start(s.Add(2))
	job, err := new(rpc.Job), error(nil)
	(&Copier{Finder: h.finder(), Job: job, Records: []record.Record{s.record}}).Salt(func(e error) { err = e })
	if s.Advance(10 * time.Second); !errors.Is(err, ErrCrowded) {
		t.Errorf("after the time of one level, the error is %v", err)
	}
}

func TestHoldersCopyACrowdedKeyToItsSaltedHomesWithoutItsOwner(t *testing.T) {
	t.Parallel()
	s := newScene(3000)
	holders := s.settle(s.nodes[:12])
	var written map[record.Home]bool
	for _, h := range holders {
		h.give(s.record)
		written = s.crowd(h, 0)
		NewTender(h.Repairer, h.finder())
	}
	if s.Advance(time.Minute); !written[1] || !written[4] || written[5] {
		t.Errorf("these homes were written: %v", written)
	}
}
