//go:build !race

package dht

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/testseed"
	"github.com/lanternway/lanternway/internal/wire"
)

// newGuardedWorld is a public world whose peers tell sources apart as on the internet.
func newGuardedWorld(t *testing.T, size int) *world {
	return newPublicWorld(t, size, func(_ int, n *node) { n.w.rules.SubnetLimit = 4 })
}

// outsider returns a stranger at a public address in a subnet of its own.
func (w *world) outsider() *stranger {
	s := w.stranger()
	s.contact.Addr = publicV4(len(w.nodes))
	return s
}

// post sends body from one of the stranger's ports, and does not wait.
func (s *stranger) post(port int, to *node, body wire.Request) {
	s.w.deliver(netip.AddrPortFrom(s.contact.Addr.Addr(), uint16(1+port)), to.contact.Addr, s.seal(to, body))
}

// A relay needs no identity: it names an honest peer at its own address, and passes
// the sealed datagrams on.
func TestARelayCannotTakeAPeersPlace(t *testing.T) {
	t.Parallel()
	w := newGuardedWorld(t, 20)
	asker, honest, relay := w.nodes[1], w.nodes[2], publicV4(99)
	w.tap = func(from *node, d Datagram) bool {
		if d.To == relay {
			w.deliver(relay, map[*node]*node{asker: honest, honest: asker}[from].contact.Addr, d.Data)
		}
		return true
	}
	asker.request(wire.Contact{ID: honest.contact.ID, Addr: relay}, &wire.Ping{})
	w.run(time.Second)
	for n, other := range map[*node]*node{asker: honest, honest: asker} {
		if c, _ := n.listed(other); c != other.contact {
			t.Errorf("the peer at %v is now sought at %v", other.contact.Addr, c.Addr)
		}
	}
}

func TestOneHostCannotKeepNewMembersOut(t *testing.T) {
	t.Parallel()
	w := newGuardedWorld(t, 10)
	target, host := w.nodes[1], w.outsider().contact.Addr.Addr()
	for port := range 128 {
		flooder := w.stranger()
		flooder.contact.Addr = netip.AddrPortFrom(host, uint16(1+port))
		flooder.post(port, target, flooder.announce())
	}
	newcomer := w.outsider()
	newcomer.join(target)
	if c, _ := target.listed(newcomer.node); c != newcomer.contact {
		t.Error("a new member was not listed")
	}
}

func TestAFalsePositionEarnsOnlyAReply(t *testing.T) {
	t.Parallel()
	w := newGuardedWorld(t, 10)
	target, s := w.nodes[1], w.outsider()
	s.contact.Position++
	for _, body := range []wire.Request{&wire.Find{}, s.announce()} {
		if got := s.send(target, s.seal(target, body)); len(got) != 1 {
			t.Errorf("%d datagrams came back for a %T", len(got), body)
		}
	}
	if _, listed := target.listed(s.node); listed {
		t.Error("it is listed")
	}
}

func TestOneHostCannotTakeEveryFetch(t *testing.T) {
	t.Parallel()
	w := newGuardedWorld(t, 10)
	w.nodes[0].save(provide(0))
	target, dead, flooder := w.nodes[1], w.nodes[2], w.outsider()
	dead.kill()
	for port := range 128 { // twice as many as a relay has room for
		flooder.post(port, target, &wire.Fetch{From: dead.contact.Position})
	}
	fetch := &wire.Fetch{From: w.nodes[3].contact.Position, Get: *w.get(content(0), 1)}
	if answer, ok := w.outsider().ask(target, fetch).(*wire.Answer); !ok || len(answer.Records) != 1 {
		t.Error("another's fetch brought nothing")
	}
}

func TestOneHostCannotTakeEveryCache(t *testing.T) {
	t.Parallel()
	w := newGuardedWorld(t, 12)
	saved := w.nodes[0].save(provide(0))
	target, flooder, lookups := w.nodes[1], w.outsider(), 0
	w.tap = func(from *node, d Datagram) bool {
		if from == target && d.Purpose == wire.ForLookup && d.Data[wire.DirectionAt] == 0 {
			lookups++
		}
		return true
	}
	flood := func() {
		for port := range 1500 { // more pages than a cache remembers, each asked for from several ports
			flooder.post(port, target, &wire.Get{Page: wire.Page{Limit: 1}, Cached: content(1 + port/2)})
			flooder.post(port, target, &wire.Get{Page: wire.Page{Limit: 1}, Cached: content(1)})
			w.run(time.Millisecond)
		}
	}
	if flood(); lookups > 0 {
		t.Errorf("one host had %d requests made", lookups)
	}

	get := &wire.Get{Page: wire.Page{Limit: 1}, Cached: content(0)}
	for _, reader := range w.nodes[2:12] {
		reader.request(target.contact, get)
	}
	w.run(time.Second)
	flood()
	if answer, ok := w.outsider().ask(target, get).(*wire.Answer); !ok || !slices.Equal(answer.Records, []record.Record{saved}) {
		t.Errorf("a page that others wanted is gone: %+v", answer)
	}
}

func TestIntroductionsAreNoWayToFloodAVictim(t *testing.T) {
	t.Parallel()
	w := newGuardedWorld(t, 10)
	target, s, victim, hits := w.nodes[1], w.outsider(), publicV4(99).Addr(), 0
	w.tap = func(_ *node, d Datagram) bool {
		if d.To.Addr() == victim {
			hits++
		}
		return true
	}
	for port := range 1000 {
		s.post(0, target, &wire.Introduce{Contact: wire.Contact{ID: s.contact.ID, Addr: netip.AddrPortFrom(victim, uint16(1+port))}})
		w.run(time.Millisecond)
	}
	if hits == 0 || hits > 12 { // two rounds of probes
		t.Errorf("%d datagrams went to the victim in a second", hits)
	}
}

func TestNoAmplificationUnderHeavyLoss(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	target, s := w.nodes[1], w.stranger()
	dice := rand.New(w.rand)
	w.tap = func(*node, Datagram) bool { return dice.Float64() > 0.4 }
	w.run(2 * time.Minute)
	request := s.seal(target, &wire.Find{})
	if got := len(slices.Concat(s.send(target, request)...)); got > wire.Amplification*len(request) {
		t.Errorf("%d bytes came back for %d", got, len(request))
	}
}

func TestGoingThroughTheStoreIsChargedFor(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	target, s := w.nodes[1], w.stranger()
	target.server.Restore(slices.Repeat([]storage.Copy{{Record: s.sign(func(*record.Draft) {})}}, 100_000))
	for range 1000 {
		s.post(0, target, &wire.Compare{Scope: wire.Scope{Radius: keyspace.Everywhere, Span: wire.Everything}, Parts: 16})
	}
	if w.run(oneWay); dropped(target, "over_limit") < 900 {
		t.Errorf("only %d of 1000 comparisons of 100,000 copies were turned away", dropped(target, "over_limit"))
	}
}

// A request says what its reply is to be counted as, so a stranger can say "renewal".
func TestStrangersCannotSlowTheBacklog(t *testing.T) {
	t.Parallel()
	left := func(purpose wire.Purpose) int {
		w := newWorld(t, 30)
		n, s, asked := w.capped(func(Datagram, wire.Header) {}), w.stranger(), 0
		s.purpose = purpose
		s.pester(n, 100*time.Millisecond, &asked)
		n.handOver(archive(100, Intent{Lifetime: time.Hour})...)
		w.run(time.Minute)
		return n.Queued()
	}
	if plain, posing := left(wire.ForLookup), left(wire.ForRenewal); posing > plain+5 {
		t.Errorf("%d of 100 keys are still queued, and %d beside a flood that does not pose as renewals", posing, plain)
	}
}

// FuzzHostileRequests sends mangled requests of every kind to a peer that serves.
func FuzzHostileRequests(f *testing.F) {
	f.Add(uint64(0))
	f.Fuzz(func(t *testing.T, seed uint64) {
		w, m := newWorld(t, 12), mangler{rand.New(rand.NewPCG(testseed.Mix(seed), 0)), map[reflect.Type][]reflect.Value{}}
		target, s, r := w.nodes[1], w.stranger(), w.nodes[2].save(provide(0))
		scope := wire.Scope{Radius: keyspace.Everywhere, Span: wire.Everything}
		for range 100 {
			get := wire.Get{Point: w.pointOf(r.Key()), Page: wire.Page{Limit: 20}, Have: []record.Version{r.Version()}}
			for _, body := range []wire.Request{
				&wire.Ping{}, &wire.Find{}, &wire.Sync{Range: keyspace.All, Filter: []byte{1}}, &wire.Knock{},
				&get, &wire.Store{Record: r}, &wire.Probe{}, &wire.Introduce{Contact: s.contact},
				&wire.Beat{}, &wire.Who{}, &wire.Clients{}, &wire.Seek{Peer: w.nodes[2].contact.ID},
				&wire.Fetch{From: w.nodes[2].contact.Position, Get: get}, &wire.Compare{Scope: scope, Parts: 16}, &wire.Pull{Scope: scope, Have: []uint32{1}},
				&wire.Recall{Point: get.Point, Limit: 1},
				&wire.Get{Page: get.Page, Cached: r.Key()}, &wire.Get{Have: get.Have, Cached: r.Key()},
			} {
				m.mangle(reflect.ValueOf(body).Elem())
				request, err := s.trySeal(target, body)
				if got := len(slices.Concat(s.send(target, request)...)); err == nil && got > wire.Amplification*len(request) {
					t.Fatalf("%d bytes came back for a %T of %d", got, body, len(request))
				}
			}
		}
		for range 100 {
			announce := s.announce()
			m.mangle(reflect.ValueOf(announce).Elem())
			request, err := s.trySeal(target, announce)
			if got := len(slices.Concat(s.send(target, request)...)); err == nil && got > wire.Amplification*len(request) {
				t.Fatalf("%d bytes came back for an announcement of %d", got, len(request))
			}
		}
		w.nodes[3].expect(r.Key(), r)
	})
}

func TestAnAnnouncementOfAVictimsAddressIsNotAmplified(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	s := w.stranger()
	request := s.seal(w.nodes[1], s.announce())
	bytes := len(slices.Concat(s.send(w.nodes[1], request)...))
	// Set only now, because send replaces the tap.
	w.tap = func(_ *node, d Datagram) bool {
		if d.To == s.contact.Addr {
			bytes += len(d.Data)
		}
		return true
	}
	if w.run(2 * time.Hour); bytes == 0 || bytes > wire.Amplification*len(request) {
		t.Errorf("the victim was sent %d bytes for an announcement of %d", bytes, len(request))
	}
}
