//go:build !race

package dht

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/intro"
	"github.com/lanternway/lanternway/internal/dht/presence"
	"github.com/lanternway/lanternway/internal/wire"
)

// addHome adds a peer behind a router that keeps ports, and forgets an address 30 seconds after it last sent there.
func (w *world) addHome() *node {
	n, sent := w.add(), map[netip.AddrPort]time.Time{}
	n.sending = func(to netip.AddrPort) { sent[to] = w.now }
	n.lets = func(from netip.AddrPort) bool { return w.now.Sub(sent[from]) < 30*time.Second }
	return n.start()
}

// twoHomes returns a provider of content(0) that has long been idle, and a reader.
func twoHomes(t *testing.T) (w *world, provider, reader *node) {
	w = newWorld(t, 30)
	provider, reader = w.addHome(), w.addHome()
	w.run(time.Minute)
	provider.save(provide(0))
	w.run(5 * time.Minute)
	return w, provider, reader
}

func (n *node) introduce(to *node, key int) error {
	r := n.await(n.Introduce(n.clock(), intro.Request{Peer: to.contact.Key, Key: content(key), Port: 6881}))
	n.w.run(2 * oneWay)
	return r.Err
}

func (n *node) witnesses() (witnesses []*node) {
	for _, c := range presence.WitnessesOf(n.roll.Members, n.contact.Position, n.ep.Families).Contacts {
		witnesses = append(witnesses, n.w.at(c.Addr))
	}
	return witnesses
}

// tell has n send what it would not have thought of itself.
func (n *node) tell(to *node, body wire.Request) {
	n.Wake(n.clock())
	n.ep.Tell(wire.ForLookup, to.contact, body)
	n.drain()
}

func (n *node) expectIntroduced(to *node) {
	n.w.Helper()
	began, before := n.w.now, len(to.arrivals)
	err := n.introduce(to, 0)
	want := intro.Arrival{Caller: n.contact.Key, Key: content(0), Program: netip.AddrPortFrom(n.contact.Addr.Addr(), 6881)}
	if err != nil || !slices.Equal(to.arrivals[before:], []intro.Arrival{want}) || n.w.now.Sub(began) > time.Second {
		n.w.Fatalf("after %v the provider has %v, and the error is %v", n.w.now.Sub(began), to.arrivals, err)
	}
}

func TestOneWitnessIsEnoughForAnIntroduction(t *testing.T) {
	t.Parallel()
	w, provider, reader := twoHomes(t)
	others := provider.witnesses()[:wire.MaxWitnesses-1]
	w.tap = func(from *node, _ Datagram) bool { return !slices.Contains(others, from) }
	reader.expectIntroduced(provider)
}

func TestAnIntroductionShowsNothingOfKeysWithoutARecord(t *testing.T) {
	t.Parallel()
	w, provider, reader := twoHomes(t)
	provider.save(provide(1))
	provider.save(Intent{Key: content(1), Withdraw: true})
	var sizes [3][]int
	for key := range sizes {
		w.run(2 * time.Minute)
		w.tap = func(from *node, d Datagram) bool {
			if from == provider && d.To == reader.contact.Addr {
				sizes[key] = append(sizes[key], len(d.Data))
			}
			return true
		}
		if err := reader.introduce(provider, key); err != nil {
			t.Fatal(err)
		}
	}
	if len(provider.arrivals) != 1 || !slices.Equal(sizes[0], sizes[1]) || !slices.Equal(sizes[0], sizes[2]) {
		t.Errorf("the provider took %v, and sent datagrams of %v bytes", provider.arrivals, sizes)
	}
}

func TestALyingWitnessCannotAimAProviderAtAVictim(t *testing.T) {
	t.Parallel()
	w, provider, reader := twoHomes(t)
	liar, victim := provider.witnesses()[0], w.stranger()
	spent, reflected, datagrams := 0, 0, 0
	w.tap = func(from *node, d Datagram) bool {
		if from == liar && d.To == provider.contact.Addr {
			spent += len(d.Data)
		} else if d.To == victim.contact.Addr {
			reflected, datagrams = reflected+len(d.Data), datagrams+1
		}
		return true
	}
	for i := range uint64(1000) {
		liar.tell(provider, &wire.Ring{Caller: victim.contact, Ticket: i})
		liar.tell(provider, &wire.Wish{Proof: i, Key: content(0), Port: 25})
		w.run(10 * time.Millisecond)
		if i == 30 && 2*reflected > spent {
			t.Errorf("rings and wishes of %d bytes sent the victim %d", spent, reflected)
		}
	}
	if len(provider.arrivals) > 0 || datagrams == 0 || datagrams > 2*(64+50) {
		t.Errorf("the victim got %d datagrams, and the provider took %v", datagrams, provider.arrivals)
	}
	reader.expectIntroduced(provider)
}

func TestAProofIsGoodOnlyAtTheAddressThatItWasSentTo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 20)
	provider, s, victim := w.nodes[1], w.stranger(), publicV4(99)
	provider.save(provide(0))
	got := s.send(provider, s.seal(provider, &wire.Ring{Caller: wire.Contact{ID: s.contact.ID, Addr: victim}}))
	if len(got) != 1 {
		t.Fatalf("a caller who names another address got %d datagrams itself", len(got))
	}
	h, _ := s.wire.Peek(got[0])
	callBack, _ := s.wire.Open(h, got[0])
	wish := &wire.Wish{Proof: callBack.Body.(*wire.CallBack).Proof, Key: content(0), Port: 25}
	w.deliver(victim, provider.contact.Addr, s.seal(provider, wish))
	w.run(time.Second)
	if len(provider.arrivals) > 0 {
		t.Fatalf("from a forged address the provider took %v", provider.arrivals)
	}
	for wish.Port = 1; wish.Port <= 100; wish.Port++ {
		w.deliver(s.contact.Addr, provider.contact.Addr, s.seal(provider, wish))
	}
	w.run(30 * time.Second)
	s.send(provider, s.seal(provider, wish))
	if len(provider.arrivals) != 8 {
		t.Errorf("of 100 wishes at once and a late one the provider took %d", len(provider.arrivals))
	}
}

func TestOneCallerCannotFloodAProviderThroughItsWitnesses(t *testing.T) {
	t.Parallel()
	w, provider, reader := twoHomes(t)
	s, witness, passed := w.stranger(), provider.witnesses()[0], 0
	w.tap = func(from *node, d Datagram) bool {
		if from == witness && d.To == provider.contact.Addr && d.Purpose == wire.ForLookup {
			passed++
		}
		return from == witness || from == reader || from == provider
	}
	for i := range uint64(500) {
		ring := &wire.PassRing{Peer: provider.contact.Key, Ring: wire.Ring{Caller: s.contact, Ticket: i}}
		w.deliver(s.contact.Addr, witness.contact.Addr, s.seal(witness, ring))
		w.run(4 * time.Millisecond)
	}
	if passed == 0 || passed > 9 {
		t.Errorf("the witness passed on %d of 500 rings", passed)
	}
	reader.expectIntroduced(provider)
}

func TestAnIntroductionFailsAtOnceWhereRoutersChangePorts(t *testing.T) {
	t.Parallel()
	w, provider, reader := twoHomes(t)
	for _, n := range []*node{provider, reader} {
		n.SetLocal(n.clock(), []netip.AddrPort{netip.MustParseAddrPort("192.168.1.2:1")})
		n.drain()
	}
	w.run(10 * time.Second)
	theirs := reader.findOnline(content(0)).Presence.Heartbeats[provider.contact.Key]
	if reach, _ := intro.Judge(reader.Whereabouts(), theirs); reach != intro.BothRoutersChange {
		t.Errorf("the reach is %d", reach)
	}
	began := w.now
	err := reader.introduce(provider, 0)
	if !errors.Is(err, intro.ErrUnreachable) || w.now.Sub(began) > time.Second/4 {
		t.Errorf("after %v: %v", w.now.Sub(began), err)
	}
}

func TestAnIntroductionToAPeerThatHasStoppedEnds(t *testing.T) {
	t.Parallel()
	_, provider, reader := twoHomes(t)
	provider.kill()
	if err := reader.introduce(provider, 0); !errors.Is(err, intro.ErrUnanswered) {
		t.Error(err)
	}
}
