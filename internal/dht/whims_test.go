//go:build !race

package dht

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/testseed"
)

// An owner makes calls at random, overlapping too, while it is cut off, restarted, put to sleep and short of disk.
// Once that is over, the network must have what it last asked for.
func TestTheNetworkEndsUpWithWhatAnOwnerLastAskedFor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			dice := rand.New(rand.NewPCG(testseed.Mix(seed), 0))
			w := newWorld(t, []int{4, 10}[seed%2])
			owner := w.add()
			owner.monotonic = true
			owner.start().awaitServing()
			h := &whims{node: owner, calls: map[record.Key][]*whim{}}
			w.repeat(time.Second, h.watch)
			for step := range 40 {
				h.act(dice, byte(step))
				w.run([]time.Duration{0, 30 * time.Millisecond, time.Second, 40 * time.Second}[dice.IntN(4)])
			}
			w.tap, owner.full = nil, false
			w.run(12 * time.Minute)
			for key, calls := range h.calls {
				h.check(key, calls)
			}
		})
	}
}

type whims struct {
	*node
	calls map[record.Key][]*whim
}

// A whim is a call, and the results of the life in which it was made.
type whim struct {
	Intent
	call    Call
	results map[Call][]Result
}

func (c *whim) tookEffect() bool {
	rs := c.results[c.call]
	return len(rs) > 0 && (rs[0].Err == nil || errors.Is(rs[0].Err, ErrFewHolders))
}

func (h *whims) act(dice *rand.Rand, port byte) {
	in := offerAt(dice.IntN(3), elsewhere, port)
	in.Lifetime = 3 * time.Minute
	switch dice.IntN(4) {
	case 0:
		in = Intent{Key: in.Key, Withdraw: true}
	case 1:
		in.Renew = false
	}
	switch dice.IntN(12) {
	case 0:
		h.w.cut(func(a, _ *node) bool { return a == h.node })
	case 1, 2:
		h.w.tap, h.full = nil, false
	case 3:
		h.full = true
	case 4:
		h.restartOn(h.saved)
	case 5:
		h.suspend(time.Duration(dice.IntN(300)) * time.Second)
	case 6, 7:
		h.calls[in.Key] = append(h.calls[in.Key], &whim{in, h.Entrust(h.clock(), []Intent{in}), h.results})
	default:
		h.calls[in.Key] = append(h.calls[in.Key], &whim{in, h.Publish(h.clock(), in), h.results})
	}
	h.drain()
}

func (h *whims) watch() {
	if h.paused {
		return
	}
	h.Wake(h.clock())
	h.drain()
	unsaved := 0
	for _, o := range h.Owned(0) {
		o, _ = h.Owns(o.Key)
		if o.Stands(h.clock()) && !o.Saved {
			unsaved++
		}
		if o.Saved && !o.Withdraw && !o.Record.Live(h.clock()) {
			h.w.Fatal("an expired record is called saved")
		}
	}
	if counted := h.Status(h.clock()).Unsaved; counted != unsaved {
		h.w.Fatalf("the status counts %d as not saved, and %d are not", counted, unsaved)
	}
}

// check allows for the last call that took effect, and for any after it, since one that fails may take effect all the same.
func (h *whims) check(key record.Key, calls []*whim) {
	found, settled := h.w.nodes[1].find(key).Records, false
	for _, c := range slices.Backward(calls) {
		renewed := c.Renew && !c.Withdraw
		if renewed && len(found) == 1 && slices.EqualFunc(found[0].Addresses(), c.Addresses, bytes.Equal) || !renewed && len(found) == 0 && (c.Withdraw || c.tookEffect() || len(c.results[c.call]) == 0) {
			return
		}
		if settled = c.tookEffect(); settled {
			break
		}
	}
	if settled || len(found) > 0 {
		h.w.Errorf("after %d calls, %d records are found, and no last call explains that", len(calls), len(found))
	}
}
