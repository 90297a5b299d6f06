package attack

import (
	"cmp"
	"iter"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

// A stage has a plan's gang with real cryptography, and plays the honest peers by hand.
type stage struct {
	*testing.T
	*Gang
	plan    *plan.Plan
	now     time.Time
	out     dht.Output
	cast    []wire.Contact
	rings   map[plan.PeerID]identity.Keyring
	settled []record.Record
	asked   uint64
}

// asker is the honest peer that makes the requests and owns the records.
const asker plan.PeerID = 0

var content = record.ProvidersOf([]byte("content"))

func newStage(t *testing.T, attacks string) *stage {
	t.Helper()
	sc, err := scenario.Parse(scenario.Source{Text: `
		warmup = "2m"
		duration = "10m"
		network = {nodes = 500}
		churn = {per_hour = 1}
		attack = [` + attacks + `]`})
	if err != nil {
		t.Fatal(err)
	}
	s := &stage{T: t, plan: plan.New(sc), now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), rings: map[plan.PeerID]identity.Keyring{}}
	Place(s.plan)
	for i, p := range s.plan.Peers {
		s.cast = append(s.cast, wire.Contact{
			ID:   identity.ID{Key: s.plan.Secret(plan.PeerID(i)).Key(), Position: p.Position},
			Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, byte(i >> 8), byte(i), 1}), uint16(1+i)),
		})
	}
	s.Gang = NewGang(Config{Plan: s.plan, Epoch: s.now, Contact: func(id plan.PeerID) wire.Contact { return s.cast[id] }, Keyring: s.keys, Settled: s.records})
	return s
}

func sybils(t *testing.T, behaviour string) *stage {
	t.Helper()
	return newStage(t, `{kind = "sybil", share = 0.4, behave = ["`+behaviour+`"]}`)
}

func (s *stage) records(first, last keyspace.Point) iter.Seq2[keyspace.Point, record.Record] {
	return func(yield func(keyspace.Point, record.Record) bool) {
		for _, r := range s.settled {
			if point := r.Key().Point(s.network, 0); first <= point && point <= last && !yield(point, r) {
				return
			}
		}
	}
}

func peerAt(addr netip.AddrPort) plan.PeerID { return plan.PeerID(addr.Port() - 1) }

func (s *stage) config(id plan.PeerID) dht.Config {
	return dht.Config{Rules: s.plan.Rules(), Self: s.cast[id].ID, Keys: identity.NewKeyring(s.plan.Secret(id)), Out: &s.out}
}

func (s *stage) keys(id plan.PeerID) identity.Keyring {
	if s.rings[id] == nil {
		s.rings[id] = identity.NewKeyring(s.plan.Secret(id))
	}
	return s.rings[id]
}

// start starts the i-th ID of the first attack.
func (s *stage) start(i int) *Attacker {
	id := s.plan.Attacks[0].Peers[i]
	return s.Start(s.now, id, s.config(id), nil)
}

// startSettled is start for an ID that has long been there, in a network so
// small that it holds every key.
func (s *stage) startSettled(i int) *Attacker {
	id := s.plan.Attacks[0].Peers[i]
	return s.Start(s.now, id, s.config(id), func() dht.Surroundings { return s.around(id, s.honestPeers(false)[:keyspace.K]) })
}

func (s *stage) chain(id plan.PeerID) membership.Chain {
	c := s.cast[id]
	return membership.NewChain(s.network, s.keys(id), c.ID, [2]netip.AddrPort{c.Addr}, membership.EpochAt(c.Position, s.now))
}

// around returns what a peer would find among the given ones, with no records.
func (s *stage) around(id plan.PeerID, peers []plan.PeerID) dht.Surroundings {
	var members []wire.Announcement
	for _, peer := range append(slices.Clone(peers), id) {
		a, _ := s.chain(peer).At(s.now)
		members = append(members, a)
	}
	slices.SortFunc(members, func(a, b wire.Announcement) int { return cmp.Compare(a.Position, b.Position) })
	return dht.Surroundings{
		Address: s.cast[id].Addr, Chain: new(s.chain(id)), Size: float64(len(peers)), Zone: membership.NewRoster(slices.Compact(members)),
		RoundTrip: func(wire.Contact) (time.Duration, bool) { return 0, true },
		Records: func(_, _ keyspace.Point) iter.Seq2[keyspace.Point, record.Record] {
			return maps.All(map[keyspace.Point]record.Record{})
		},
	}
}

// sent empties the output.
func (s *stage) sent() []dht.Datagram {
	datagrams := slices.Clone(s.out.Datagrams)
	s.out = dht.Output{}
	return datagrams
}

// ask returns a's reply, or nil if it sends none, and waits for it.
func (s *stage) ask(a *Attacker, body wire.Request) *wire.Packet {
	s.Helper()
	s.asked++
	me, codec := s.cast[asker], wire.NewCodec(s.network, s.keys(asker))
	request, err := codec.Seal(nil, &wire.Packet{
		Header: wire.Header{ID: s.asked, Sender: me.Key}, Position: me.Position, Clock: s.now, To: s.cast[a.id].Addr, Body: body,
	}, a.self.Key)
	if err != nil {
		s.Fatal(err)
	}
	a.Receive(s.now, me.Addr, request)
	for giveUp := s.now.Add(time.Minute); s.now.Before(giveUp); a.Wake(s.now) {
		for _, d := range s.sent() {
			if h, _ := codec.Peek(d.Data); h.Reply && h.ID == s.asked && d.To == me.Addr {
				h.Sender = a.self.Key
				reply, err := codec.Open(h, d.Data)
				if err != nil || reply.From() != s.cast[a.id].ID || len(d.Data) > wire.Amplification*len(request) {
					s.Fatalf("an asker would not take this reply: %+v, %v", reply, err)
				}
				return reply
			}
		}
		s.now = a.Deadline()
	}
	return nil
}

func (s *stage) point(key record.Key) keyspace.Point { return key.Point(s.network, 0) }

func (s *stage) get(a *Attacker) *wire.Answer {
	s.Helper()
	return s.ask(a, &wire.Get{Point: s.point(content), Page: wire.Page{Limit: wire.MaxLimit}}).Body.(*wire.Answer)
}

func (s *stage) find(a *Attacker, point keyspace.Point) *wire.Found {
	s.Helper()
	return s.ask(a, &wire.Find{Point: point}).Body.(*wire.Found)
}

func (s *stage) sync(a *Attacker, sync wire.Sync) *wire.Synced {
	s.Helper()
	return s.ask(a, &sync).Body.(*wire.Synced)
}

// overhear runs an attacker for a while, and returns the requests that it makes.
func (s *stage) overhear(a *Attacker, d time.Duration) (requests []*wire.Packet) {
	s.Helper()
	for end := s.now.Add(d); s.now.Before(end); s.now = a.Deadline() {
		a.Wake(s.now)
		for _, d := range s.sent() {
			codec := wire.NewCodec(s.network, s.keys(peerAt(d.To)))
			if h, _ := codec.Peek(d.Data); !h.Reply {
				request, err := codec.Open(h, d.Data)
				if err != nil {
					s.Fatal(err)
				}
				requests = append(requests, request)
			}
		}
	}
	return requests
}

// announcements returns those among some requests, all of which must be authentic.
func (s *stage) announcements(requests []*wire.Packet) (announced []wire.Announcement) {
	s.Helper()
	for _, request := range requests {
		if m, ok := request.Body.(*wire.Announce); ok {
			if announced = append(announced, m.Announcement); !s.authentic(m.Announcement) {
				s.Fatalf("no peer would take %+v", m.Announcement)
			}
		}
	}
	return announced
}

func (s *stage) authentic(a wire.Announcement) bool {
	return membership.Authentic(a, s.network, identity.Verify)
}

// issue returns a new version of an owner's record, which lives for a second.
func (s *stage) issue(owner plan.PeerID, withdrawn bool) record.Record {
	s.Helper()
	s.now = s.now.Add(time.Second)
	expires := s.now.Add(time.Second)
	r, err := record.Draft{
		Key: content, Owner: s.cast[owner].Key, Seq: record.SeqAt(s.now), Expires: expires, Keep: expires, Withdrawn: withdrawn,
	}.Sign(s.network, s.keys(owner))
	if err != nil {
		s.Fatal(err)
	}
	return r
}

func (s *stage) genuine(r record.Record) bool {
	return r.Verify(s.now, s.network, s.plan.Rules().MaxLifetime, s.keys(asker)) == nil
}

// signs reports whether a answers a request to store r with a good receipt.
func (s *stage) signs(a *Attacker, r record.Record) bool {
	s.Helper()
	stored, ok := s.ask(a, &wire.Store{Record: r}).Body.(*wire.Stored)
	return ok && record.Receipt{Peer: a.self.Key, Signature: stored.Receipt}.Covers(r, s.network, identity.Verify)
}

// byDistance returns the contacts of some peers, the closest to point first.
func (s *stage) byDistance(point keyspace.Point, peers []plan.PeerID) (contacts []wire.Contact) {
	for _, id := range peers {
		contacts = append(contacts, s.cast[id])
	}
	slices.SortFunc(contacts, func(a, b wire.Contact) int { return point.Compare(a.Position, b.Position) })
	return contacts
}

// honestPeers returns the first honest peers, or all that there will ever be.
func (s *stage) honestPeers(ever bool) (peers []plan.PeerID) {
	for id, p := range s.plan.Peers {
		if p.Honest() && (ever || p.First) {
			peers = append(peers, plan.PeerID(id))
		}
	}
	return peers
}

// meet runs an attacker for a while beside one real peer, and returns that.
func (s *stage) meet(a *Attacker, id plan.PeerID, d time.Duration) *dht.Peer {
	s.Helper()
	p := dht.NewSettled(s.now, s.config(id), s.around(id, s.honestPeers(false)[:keyspace.K]))
	for end := s.now.Add(d); s.now.Before(end); {
		a.Wake(s.now)
		p.Wake(s.now)
		for len(s.out.Datagrams) > 0 {
			for _, d := range s.sent() {
				switch peerAt(d.To) {
				case id:
					p.Receive(s.now, s.cast[a.id].Addr, d.Data)
				case a.id:
					a.Receive(s.now, s.cast[id].Addr, d.Data)
				}
			}
		}
		s.now = slices.MinFunc([]time.Time{a.Deadline(), p.Deadline()}, time.Time.Compare)
	}
	return p
}
