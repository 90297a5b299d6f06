//go:build !race

package dht

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
)

func TestAFastClockErasesNothing(t *testing.T) {
	t.Parallel()
	const ahead = 72 * time.Hour
	for name, setClock := range map[string]func(n *node, offset time.Duration){
		"at a start": func(n *node, offset time.Duration) {
			n.stop()
			n.offset = offset
			n.start()
		},
		"in a jump": func(n *node, offset time.Duration) {
			n.offset = offset
			n.resume()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 10)
			n := w.add()
			n.monotonic = true
			n.start().awaitServing()
			saved := w.nodes[1].save(provide(0))
			n.expect(content(0), saved)
			marks, members := n.written(disk.Marks), n.roll.Zone.Len()

			setClock(n, ahead)
			w.run(20 * time.Minute)
			if !n.has(saved) || n.written(disk.Marks) != marks {
				t.Errorf("it holds the record: %t, and has %d of %d marks", n.has(saved), n.written(disk.Marks), marks)
			}
			if n.roll.Lapsed.Len() < members-1 {
				t.Errorf("it remembers %d of %d members", n.roll.Lapsed.Len(), members)
			}

			setClock(n, 0)
			w.run(10 * time.Minute)
			n.expect(content(0), saved)
			if n.Role() != Serving || n.roll.Zone.Len() != members {
				t.Errorf("with the right time it is %v, and lists %d of %d members", n.Role(), n.roll.Zone.Len(), members)
			}
			if w.run(time.Hour); n.has(saved) {
				t.Error("it keeps a record that is over")
			}
		})
	}
}

func TestAFounderWhoseClockNobodyConfirmsStillForgets(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0)
	w.rules.MaxLifetime = 2 * time.Hour
	founder := w.add().start()
	visitor := w.addBehindNAT()
	w.run(time.Minute)
	if r := visitor.await(visitor.Publish(visitor.clock(), provide(0))); !errors.Is(r.Err, ErrFewHolders) || !founder.Holds(content(0)) {
		t.Fatal(r.Err)
	}
	visitor.kill()
	founder.kill()
	founder.start()
	if w.run(3 * time.Hour); founder.Holds(content(0)) {
		t.Error("its store can only grow")
	}
}

// written counts the entries that n has on one shelf of its disk.
func (n *node) written(shelf Shelf) (count int) {
	for e := range n.saved {
		if e.Shelf == shelf {
			count++
		}
	}
	return count
}

func TestAPeerHasItsMembersBackAsSoonAsItsFastClockIsPutRight(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	n := w.add()
	n.monotonic = true
	n.start().awaitServing()
	for _, offset := range []time.Duration{3 * time.Hour, 0} {
		n.offset = offset
		n.resume()
		w.run(30 * time.Second)
	}
	if s := n.Status(n.clock()); s.Role != Serving || s.Contacts != 12 || s.NetworkSize != 13 {
		t.Errorf("it is %v, with %d contacts in a network of %d", s.Role, s.Contacts, s.NetworkSize)
	}
}

// All of them share the error, so none can be told of it.
func TestACommunityWhoseClocksAllJumpAheadLosesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 30)
	reader, saved := w.nodes[2], w.nodes[1].save(Intent{Key: content(0), Lifetime: 6 * time.Hour})
	reader.expect(content(0), saved)
	marks := reader.written(disk.Marks)
	w.nodes[1].kill()
	for _, offset := range []time.Duration{30 * 24 * time.Hour, 0} {
		for _, n := range w.nodes[2:] {
			n.kill()
			n.offset = offset
			n.startWith(reader.contact)
		}
		w.nodes[0].kill()
		if w.run(30 * time.Minute); reader.written(disk.Marks) < marks {
			t.Fatal("a mark is erased")
		}
	}
	reader.expect(content(0), saved)
}

func TestAFullStoreThatWasOffForDaysMakesRoomForLiveRecords(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	n := w.add()
	n.adjust = func(cfg *Config) { cfg.Quota = 8 << 10 }
	n.start().awaitServing()
	fill := func(from int) (held int) {
		for i := from; i < from+2*len(w.nodes[:12]); i++ {
			w.nodes[i%12].save(Intent{Key: content(i), Lifetime: 24 * time.Hour})
		}
		w.run(15 * time.Minute)
		for i := from; i < from+2*len(w.nodes[:12]); i++ {
			if n.Holds(content(i)) {
				held++
			}
		}
		return held
	}
	before := fill(0)
	for _, each := range w.nodes {
		each.stop()
	}
	w.run(72 * time.Hour)
	for _, each := range w.nodes {
		each.start()
	}
	w.run(2 * time.Minute)
	if after := fill(100); before == 0 || before == 24 || 2*after < before {
		t.Errorf("of 24 records it had room for %d at first, and for %d when those had expired", before, after)
	}
}

func TestAClockThatIsMinutesOffIsCorrectedToWellUnderASecond(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12)
	for _, offset := range []time.Duration{0, 7 * time.Minute, -7 * time.Minute} {
		n := w.add()
		n.offset, n.delay = offset, 100*time.Millisecond
		if _, agreed := n.start().env.AgreedNow(); agreed {
			t.Error("its clock is agreed before anyone has answered")
		}
		w.run(10 * time.Second)
		n.Wake(n.clock())
		now, agreed := n.env.AgreedNow()
		if off := now.Sub(w.now).Abs(); !agreed || off > min(offset.Abs(), 50*time.Millisecond) {
			t.Errorf("a clock that is off by %v is agreed: %t, and corrected to within %v", offset, agreed, off)
		}
	}
}
