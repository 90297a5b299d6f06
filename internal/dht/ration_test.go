//go:build !race

package dht

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// sentPerLookup has n look a key up twice a second for a time. It returns the mean of what that has sent.
func (n *node) sentPerLookup(key int, lasts time.Duration) uint64 {
	before, lookups := n.ep.Counters.Sent[wire.ForLookup].Bytes, uint64(2*lasts/time.Second)
	for range lookups {
		n.Lookup(n.clock(), Query{Key: content(key)})
		n.drain()
		n.w.run(time.Second / 2)
	}
	return (n.ep.Counters.Sent[wire.ForLookup].Bytes - before) / lookups
}

// claimToReachAll has n answer every Fetch as if the member had nothing.
func (n *node) claimToReachAll() {
	honestly := n.ep.Serve
	n.ep.Serve = func(q *rpc.Inquiry) {
		if _, fetch := q.Body.(*wire.Fetch); fetch {
			q.Reply(&wire.Answer{})
		} else {
			honestly(q)
		}
	}
}

func TestALookupAmongTheDeadSoonCostsLittleMoreThanBefore(t *testing.T) {
	for name, left := range map[string]struct{ honest, liars int }{
		"two survivors": {2, 0}, "twelve survivors": {12, 0}, "relays that lie": {3, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 60)
			w.nodes[0].save(provide(1))
			w.run(time.Minute)
			nodes := w.farthest(content(1))
			calm := nodes[0].sentPerLookup(1, 10*time.Second)
			for _, liar := range nodes[left.honest:][:left.liars] {
				liar.claimToReachAll()
			}
			for _, n := range nodes[left.honest+left.liars:] {
				n.kill()
			}
			nodes[0].sentPerLookup(1, time.Minute)
			// The tries at the dead have under a tenth of the default cap, or 5 kB for each of these lookups.
			if sent := nodes[0].sentPerLookup(1, time.Minute); sent > calm+5000 {
				t.Errorf("a lookup sends %d bytes, and sent %d before", sent, calm)
			}
		})
	}
}

func TestALastHolderThatIsBlockedFromTheReaderIsReachedInEveryLookup(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 60)
	w.judgeHoldersAlone()
	nodes := w.farthest(content(1))
	reader, holder := nodes[0], nodes[len(nodes)-20]
	saved := holder.save(provide(1))
	w.run(time.Minute)
	for _, n := range nodes[4:] {
		if n != holder {
			n.kill()
		}
	}
	w.cut(func(a, b *node) bool { return (a == reader && b == holder) || (a == holder && b == reader) })
	// Nobody copies the record, so that every lookup depends on a relay.
	blocked := w.tap
	w.tap = func(from *node, d Datagram) bool { return !d.Purpose.Background() && blocked(from, d) }
	reader.sentPerLookup(1, time.Minute)
	for range 20 {
		reader.expect(content(1), saved)
	}
}
