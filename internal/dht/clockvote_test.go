//go:build !race

package dht

import (
	"errors"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestOfTwoMembersOnlyTheOneWithTheWrongClockStopsPublishing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2)
	right, wrong, client := w.nodes[0], w.nodes[1], w.addBehindNAT()
	wrong.stop()
	wrong.offset = time.Hour
	wrong.start()
	w.run(10 * time.Minute)
	if r := right.await(right.Publish(right.clock(), renewed(0))); !errors.Is(r.Err, ErrNotSaved) || errors.Is(r.Err, publish.ErrClock) {
		t.Errorf("the member with the right time got %v", r.Err)
	}
	client.expect(content(0), right.publisher.Latest(content(0)))
	if r := wrong.await(wrong.Publish(wrong.clock(), renewed(1))); !errors.Is(r.Err, publish.ErrClock) {
		t.Errorf("the member with the wrong time got %v", r.Err)
	}
}

func TestTheLastMemberPublishesAfterAPauseIfAClientIsInTouch(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3)
	last, client := w.nodes[2], w.addBehindNAT()
	kill(w.nodes[:2])
	w.run(20 * time.Second)
	last.paused = true
	w.run(12 * time.Second)
	last.resume()
	last.Publish(last.clock(), renewed(0))
	last.drain()
	if w.run(15 * time.Second); last.publisher.Latest(content(0)).IsZero() {
		t.Fatal("it signs nothing")
	}
	w.run(time.Minute)
	client.expect(content(0), last.publisher.Latest(content(0)))
}

func TestCallersWhoShareAWrongClockHaveNothingErased(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	saved, n := w.nodes[1].save(provide(0)), w.nodes[2]
	n.stop()
	kill(w.nodes)
	n.offset = 72 * time.Hour
	n.start()
	liar := w.add()
	liar.offset, liar.lets = n.offset, func(netip.AddrPort) bool { return false }
	liar.startWith(n.contact)
	if w.run(20 * time.Minute); !n.has(saved) {
		t.Error("a stranger's requests have confirmed its clock")
	}
}

func TestAPeerIsNoWitnessForItself(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10)
	n := w.nodes[2]
	// It goes on as a client, and in time forgets its own announcement like any other.
	n.sentTo = map[netip.AddrPort]bool{}
	n.stop()
	w.run(4 * time.Hour)
	n.lets = func(from netip.AddrPort) bool { return n.sentTo[from] }
	delete(n.saved, Entry{Shelf: disk.Peers, Key: "open4"})
	n.adjust = func(cfg *Config) { cfg.Local = nil }
	n.start()
	w.run(10 * time.Minute)
	w.cut(func(a, b *node) bool { return a == n && b != n })
	n.stop()
	n.start()
	w.run(5 * time.Minute)
	if !n.Status(n.clock()).ClockDoubted || !n.ep.GotThrough.IsZero() {
		t.Error("its own replies have confirmed its clock, or its link")
	}
}

func TestAMemberThatWasCutOffSpeaksForNoKeyFromTheFirstRequestOn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	n, other := w.nodes[2], w.nodes[3]
	w.cut(func(a, _ *node) bool { return a == n })
	w.run(time.Minute)
	w.cut(func(a, b *node) bool { return a == n && b != other })
	for other.request(n.contact, &wire.Ping{}); n.env.Since(n.watch.visited) > time.Second; {
		w.step()
	}
	if duty := n.duty(n.contact.Position); duty > storage.Behind {
		t.Errorf("its duty is %d", duty)
	}
}

func TestFastClocksDoNotConfirmEachOther(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		linkDown bool
		run      time.Duration
	}{"refused by the rest": {false, 4 * time.Hour}, "with their link down": {true, 2 * time.Hour}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 12)
			saved, fast := w.nodes[1].save(Intent{Key: content(0), Lifetime: c.run + 5*time.Minute}), w.nodes[10:]
			w.run(time.Minute)
			for _, n := range fast {
				n.stop()
			}
			w.cut(func(a, b *node) bool { return c.linkDown && slices.Contains(fast, a) && !slices.Contains(fast, b) })
			for _, n := range fast {
				n.offset = 72 * time.Hour
				n.start()
			}
			w.run(c.run)
			for _, n := range fast {
				if !n.has(saved) {
					t.Error("it has erased its copy")
				}
			}
		})
	}
}

// They look like a peer whose clock is three days fast and a Sybil who plays along.
// So they keep a record until they have run for as long as it had left.
func TestTheLastTwoMembersForgetWhatTheyHaveOutlived(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	saved, last := w.nodes[1].save(provide(0)), w.nodes[10:]
	w.run(time.Minute)
	for _, n := range last {
		n.stop()
	}
	kill(w.nodes)
	w.run(72 * time.Hour)
	for _, n := range last {
		n.start()
	}
	if w.run(time.Hour); !last[0].has(saved) {
		t.Error("it has erased a record that a wrong clock may only be hiding")
	}
	if w.run(2 * time.Hour); last[0].has(saved) {
		t.Error("after three hours it still keeps a record that is over")
	}
}

func TestVisitorsWhoRefuseASoleFoundersClockDoNotStopItsPublishing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	founder := w.nodes[0]
	var liars []*node
	for range 6 {
		liars = append(liars, w.addBehindNAT())
	}
	w.rewrite(liars, func(_ *node, reply *wire.Packet) {
		reply.Body, reply.Clock = &wire.Refusal{Reason: wire.BadClock}, w.now.Add(-3*time.Hour)
	})
	founder.stop()
	founder.start()
	w.run(10 * time.Minute)
	if r := founder.await(founder.Publish(founder.clock(), renewed(0))); !errors.Is(r.Err, ErrNotSaved) || errors.Is(r.Err, publish.ErrClock) {
		t.Fatalf("got %v", r.Err)
	}
	if founder.publisher.Latest(content(0)).IsZero() {
		t.Error("it has signed nothing")
	}
}
