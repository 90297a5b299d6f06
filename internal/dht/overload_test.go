//go:build !race

package dht

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// withReplayers returns a world in which a fifth of the members answer with the old version of each record.
func withReplayers(t *testing.T) (w *world, honest, liars []*node, newest []record.Record) {
	w = newWorld(t, 70)
	w.judgeHoldersAlone()
	honest, liars = w.nodes[:56:56], w.nodes[56:70:70]
	var old []record.Record
	for i, owner := range honest[:6] {
		old, newest = append(old, owner.save(provide(i))), append(newest, owner.save(provide(i)))
	}
	w.intercept(liars, replay(old...))
	return w, honest, liars, newest
}

func TestWhileHonestPeersAreSlowALookupIsRightOrTimesOut(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{2 * time.Second, 7 * time.Second, 12 * time.Second, 20 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			t.Parallel()
			w, honest, _, newest := withReplayers(t)
			reader := w.addBehindNAT()
			w.run(2 * time.Minute)
			for _, n := range honest {
				n.delay = delay / 2
			}
			if delay < LookupTime/2 {
				w.judgeInFull()
			}
			for i := range 24 {
				want := newest[i%len(newest)]
				r := reader.find(want.Key())
				if !slices.Equal(r.Records, []record.Record{want}) && (!errors.Is(r.Err, ErrTimedOut) || delay < LookupTime/2) {
					t.Fatalf("lookup %d gave %d records and error %v, and not the newest version", i, len(r.Records), r.Err)
				}
			}
			if overload := reader.Status(reader.clock()).Overload; overload != rpc.Peers && overload != rpc.Link {
				t.Errorf("the overload is %q", overload)
			}

			for _, n := range honest {
				n.delay = 0
			}
			w.run(time.Minute)
			w.judgeInFull()
			reader.expectWithin(1500*time.Millisecond, newest[0].Key(), newest[0])
			if overload := reader.Status(reader.clock()).Overload; overload != rpc.None {
				t.Errorf("a minute later the overload is %q", overload)
			}
		})
	}
}

func TestTheLastSurvivorIsFoundWithinAMinuteThoughSybilsPlayAtBeingSlow(t *testing.T) {
	t.Parallel()
	w, honest, liars, newest := withReplayers(t)
	reader, want := w.addBehindNAT(), newest[0]
	w.run(2 * time.Minute)
	survivor := honest[slices.IndexFunc(honest, func(n *node) bool { return n.has(want) })]
	kill(slices.DeleteFunc(slices.Clone(honest), func(n *node) bool { return n == survivor }))
	w.intercept(liars, func(x *exchange) {
		if _, poll := x.request.(*wire.Ping); poll {
			x.wait = 20 * time.Second
		} else {
			withhold(x.asker, x.reply)
		}
	})
	for began := w.now; ; {
		r := reader.find(want.Key())
		if slices.Equal(r.Records, []record.Record{want}) {
			break
		}
		if !errors.Is(r.Err, ErrTimedOut) || w.now.Sub(began) > 50*time.Second {
			t.Fatalf("after %v a lookup gave %d records and error %v", w.now.Sub(began), len(r.Records), r.Err)
		}
	}
	w.run(time.Minute)
	reader.expect(want.Key(), want)
}

func TestARestartCostsAFractionOfAJoin(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 60)
	n := w.add()
	start := func() {
		n.start()
		w.run(20 * time.Second)
		if n.Role() != Serving {
			t.Fatalf("after 20 s it is %v", n.Role())
		}
	}
	syncs := 0
	tap := w.wiretap()
	w.tap = func(from *node, d Datagram) bool {
		if from == n {
			if _, packet := tap.open(from, d); packet != nil {
				if _, sync := packet.Body.(*wire.Sync); sync {
					syncs++
				}
			}
		}
		return true
	}
	start()
	joining := syncs
	n.Stop(n.clock())
	n.drain()
	w.run(time.Second)
	n.kill()
	syncs = 0
	if start(); 2*syncs > joining {
		t.Errorf("joining took %d comparisons, and restarting %d", joining, syncs)
	}
}

func TestAPublisherDoesNotPassOverAHomeThatHasJustBecomeSlow(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 100)
	for _, n := range w.nodes[60:] {
		n.kill()
	}
	for i := range 6 {
		w.run(2 * time.Minute)
		nodes := slices.DeleteFunc(w.closest(content(i)), func(n *node) bool { return n.Peer == nil })
		for _, n := range nodes[5:19] {
			n.delay = 10 * time.Second
		}
		owner := nodes[59]
		began := w.now
		r := owner.await(owner.Publish(w.now, provide(i)))
		if r.Err == nil && slices.ContainsFunc(r.Receipts, func(s record.Receipt) bool {
			return !slices.ContainsFunc(nodes[:20], func(n *node) bool { return n.contact.Key == s.Peer })
		}) {
			t.Errorf("with 14 of the closest 20 late by 20 s, key %d is saved by others after %v", i, w.now.Sub(began))
		}
		for _, n := range nodes {
			n.delay = 0
		}
	}
}

func TestAReaderWhoseUplinkIsFullDoesNotSettleOnItsOwnCopy(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 100)
	owner, reader := w.nodes[1], w.nodes[2]
	var old, newest []record.Record
	for i := 0; len(old) < 12; i++ {
		if slices.Index(w.closest(content(i)), reader) > 60 {
			old, newest = append(old, owner.save(provide(i))), append(newest, owner.save(provide(i)))
		}
	}
	for _, n := range w.nodes[50:] {
		n.kill()
	}
	w.run(2 * time.Minute)
	sent := 0
	w.tap = func(from *node, d Datagram) bool { // One datagram in forty gets out, after 2 s.
		if from != reader {
			return true
		}
		if sent++; sent%40 == 0 {
			w.after(2*time.Second, func() { w.deliver(from.contact.Addr, d.To, d.Data) })
		}
		return false
	}
	began := w.now
	for i, r := range old {
		reader.request(reader.contact, &wire.Store{Record: r})
		w.run(10 * time.Millisecond)
		if got := reader.find(r.Key()); !slices.Equal(got.Records, newest[i:i+1]) && !errors.Is(got.Err, ErrTimedOut) {
			t.Errorf("after %v it gave the old version: %t (%v)", w.now.Sub(began), slices.Contains(got.Records, r), got.Err)
		}
	}
}

// The audit showed this: all that such a reader heard was its own stray copy, and a member that had just woken on an old disk.
func TestAReaderWhoseUplinkIsFullIsNotSettledByThoseWhoHaveOldCopies(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 100)
	nodes := w.closest(content(0))
	sleeper, stray, owner, reader := nodes[0], nodes[50], nodes[98], nodes[99]
	oldest, old := owner.save(provide(0)), owner.save(provide(0))
	reader.server.Hold(&wire.Store{Record: oldest}, w.pointOf(content(0)), owner.contact)
	stray.server.Hold(&wire.Store{Record: old}, w.pointOf(content(0)), owner.contact)
	sleeper.stop()
	newest := owner.save(provide(0))
	w.run(2 * time.Minute)
	hearOnly := func(heard *node, lasts time.Duration) {
		// Only what the reader sends to one member gets out, after 2 s. The sleeper gets through to nobody else, and so cannot catch up.
		w.tap = func(from *node, d Datagram) bool {
			to := w.at(d.To)
			if from == reader && to == heard {
				w.after(2*time.Second, func() { w.deliver(from.contact.Addr, d.To, d.Data) })
			}
			return from != reader && (from != sleeper || to == reader)
		}
		for began := w.now; w.now.Sub(began) < lasts; {
			if got := reader.find(content(0)); !slices.Contains(got.Records, newest) && !errors.Is(got.Err, ErrTimedOut) {
				t.Errorf("after %v of hearing a member that is %v, it gave %d old records (%v)", w.now.Sub(began), heard.Role(), len(got.Records), got.Err)
				return
			}
		}
	}
	hearOnly(stray, 2*time.Minute)
	hearOnly(sleeper.start(), 10*time.Second)
}

// The audit showed this too. The first prompt reply came when the lookup had used up its tries on a full uplink.
func TestAReaderWhoseUplinkClearsAsksTheHomeBeforeItGoesByItsOwnCopy(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 100)
	nodes := w.closest(content(0))
	owner, reader := nodes[98], nodes[99]
	old, newest := owner.save(provide(0)), owner.save(provide(0))
	reader.server.Hold(&wire.Store{Record: old}, w.pointOf(content(0)), owner.contact)
	full := true
	w.tap = func(from *node, _ Datagram) bool { return from != reader || !full }
	w.repeat(time.Second, func() { owner.request(reader.contact, &wire.Ping{}) })
	for range 6 {
		reader.find(content(0))
	}
	call := reader.Lookup(reader.clock(), Query{Key: content(0)})
	reader.drain()
	w.run(7900 * time.Millisecond)
	full = false
	reader.request(owner.contact, &wire.Ping{})
	if got := reader.await(call); !slices.Contains(got.Records, newest) && !errors.Is(got.Err, ErrTimedOut) {
		t.Errorf("it gave the old version: %t (%v)", slices.Contains(got.Records, old), got.Err)
	}
}
