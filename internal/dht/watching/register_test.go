package watching

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A holder is a Register, and the watchers whom it has told.
type holder struct {
	*Register
	told []identity.ID
}

func newHolder(net *rpctest.Network) *holder {
	h := new(holder)
	h.Register = NewRegister(net.Add(1).Env, func(m *wire.Notice) { h.told = append(h.told, m.Watcher) })
	return h
}

func (h *holder) take(watcher identity.ID, point keyspace.Point) {
	from := &wire.Packet{Header: wire.Header{Sender: watcher.Key}, Position: watcher.Position}
	h.Take(&rpc.Inquiry{Packet: from}, &wire.Get{Point: point, Watch: 1})
}

func TestHoldersTellACrowdSlowlyAndInTheSameOrder(t *testing.T) {
	net := rpctest.New(1)
	one, other, crowd := newHolder(net), newHolder(net), net.Scatter(tokensEach, rpctest.Anywhere)
	for i := range crowd {
		one.take(crowd[i].ID, 7)
		other.take(crowd[len(crowd)-1-i].ID, 7)
	}
	for seq := range uint64(5) {
		one.Changed(7, record.Version{Seq: seq})
		other.Changed(7, record.Version{Seq: seq})
	}
	if net.Advance(time.Second); len(one.told) > 60 {
		t.Errorf("%d were told in the first second", len(one.told))
	}
	if net.Advance(time.Minute); len(one.told) != len(crowd) || !slices.Equal(one.told, other.told) {
		t.Errorf("%d and %d were told, or not in the same order", len(one.told), len(other.told))
	}
}

func TestAHolderKeepsSoManyTokensAndAHogLosesItsOwn(t *testing.T) {
	net := rpctest.New(1)
	h, hog, modest := newHolder(net), net.Add(2), net.Scatter(2*tokensEach, rpctest.Anywhere)
	for _, watcher := range modest {
		h.take(watcher.ID, 0)
	}
	for point := range keyspace.Point(4 * maxTokens) {
		h.take(hog.ID, point+1)
		h.take(identity.ID{Position: point}, 0) // It has done no work.
	}
	h.Changed(0, record.Version{Seq: 1})
	if net.Advance(time.Minute); len(h.told) != tokensEach || len(h.all) != maxTokens || len(h.byPoint) > maxTokens {
		t.Errorf("%d were told, and %d tokens are kept", len(h.told), len(h.all))
	}
}

func TestAWatcherThatHasGoneIsSoonToldNoMore(t *testing.T) {
	net := rpctest.New(1)
	h, watcher := newHolder(net), net.Add(2)
	h.take(watcher.ID, 7)
	h.take(watcher.ID, 8)
	for seq := range uint64(10) {
		h.Changed(7, record.Version{Seq: seq})
		net.Advance(time.Second)
	}
	net.Advance(lease)
	h.Changed(8, record.Version{Seq: 1})
	if net.Advance(time.Second); len(h.told) != noticesEach {
		t.Errorf("it was told %d times", len(h.told))
	}
}
