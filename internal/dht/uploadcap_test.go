//go:build !race

package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// capped adds a serving node with the lowest cap, and fails the test as soon as
// it sends more than that in any window. It shows replies to the given function.
func (w *world) capped(replies func(Datagram, wire.Header)) *node {
	n, inWindow := w.add(), 0
	codec := w.wiretap().codec(n)
	n.adjust = func(cfg *Config) { cfg.UploadCap = rpc.MinCap }
	w.tap = func(from *node, d Datagram) bool {
		if from != n {
			return true
		}
		size := rpc.OnWire(d.To, len(d.Data))
		w.after(rpc.CapSpan, func() { inWindow -= size })
		if inWindow += size; float64(inWindow) > rpc.MinCap*rpc.CapSpan.Seconds() {
			w.Fatalf("%d bytes were sent in %v", inWindow, rpc.CapSpan)
		}
		if h, _ := codec.Peek(d.Data); h.Reply {
			replies(d, h)
		}
		return true
	}
	n.start()
	if w.run(time.Minute); n.Role() != Serving {
		w.Fatalf("a node with the lowest cap is %v after a minute", n.Role())
	}
	return n
}

// pester has s ask n for a list at the given intervals, and counts the requests.
func (s *stranger) pester(n *node, interval time.Duration, asked *int) {
	*asked++
	s.w.deliver(s.contact.Addr, n.contact.Addr, s.seal(n, &wire.Find{}))
	s.w.after(interval, func() { s.pester(n, interval, asked) })
}

func TestAFloodStarvesNobodyButItsSource(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	record := w.nodes[1].save(provide(0))
	greedy, modest := w.stranger(), w.stranger()
	var asked, answered, refused, flooded, floodBytes int
	n := w.capped(func(d Datagram, h wire.Header) {
		switch {
		case h.Busy:
			refused++
		case d.To == modest.contact.Addr:
			answered++
		case d.To == greedy.contact.Addr:
			floodBytes += len(d.Data)
		}
	})
	greedy.pester(n, 10*time.Millisecond, &flooded) // five times the cap
	w.run(5 * time.Second)
	modest.pester(n, time.Second, &asked)
	w.run(time.Minute - time.Second/2)

	t.Logf("%d of %d modest requests answered, %d bytes to the flood, %d refusals", answered, asked, floodBytes, refused)
	if answered < asked || refused == 0 {
		t.Error("the flood was not the one to be turned away")
	}
	if floodBytes < rpc.MinCap*60/2 {
		t.Error("much of the cap went unused")
	}
	n.expect(content(0), record)
	n.save(provide(1))
}

func TestCallsArePacedAndLookupsGoFirst(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	record := w.nodes[1].save(provide(0))
	n := w.capped(func(Datagram, wire.Header) {})
	var calls []Call
	for i := range 30 {
		calls = append(calls, n.Publish(n.clock(), provide(1+i)))
	}
	began := w.now
	n.expect(content(0), record)
	looked := w.now.Sub(began)
	for _, c := range calls {
		if r := n.await(c); r.Err != nil {
			t.Fatal(r.Err)
		}
	}
	if t.Logf("the lookup took %v, and the publishes %v", looked, w.now.Sub(began)); looked > 3*time.Second {
		t.Error("the lookup waited for the publishes")
	}

	// Far too many calls cost time, and the peer none of its contacts.
	contacts := n.contacts()
	for range 500 {
		n.Lookup(n.clock(), Query{Key: content(0)})
	}
	n.drain()
	w.run(time.Minute)
	if n.expect(content(0), record); n.contacts() < contacts {
		t.Errorf("%d contacts are left of %d", n.contacts(), contacts)
	}
}

func TestAClockSetBackDoesNotUseUpTheCap(t *testing.T) {
	t.Parallel()
	u, now := rpc.NewUplink(rpc.MinCap), time.Unix(1e9, 0)
	u.Send(now, 1000)
	if wait := u.Wait(now.Add(-time.Hour), rpc.Requests); wait > 3*time.Second {
		t.Errorf("requests must wait for %v", wait)
	}
}
