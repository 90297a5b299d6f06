package tracker

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/gateway/refusal"
	"github.com/lanternway/lanternway/internal/recent"
)

// A stranger's torrent or redirect can make a client send any announce. But a client shakes hands only for a torrent
// that it has, so it is asked to before a lease begins or ends. An announce is believed unless that disproves it,
// since a client may also refuse encryption, or all callers from its own machine.

const (
	// maxProven is how many clients' handshakes are remembered.
	maxProven = 64
	// mannerTime is for how long a time-out or a contradiction is remembered.
	mannerTime = time.Minute
	// turnWait is how long an announce waits for the handshakes of others.
	turnWait = 2 * time.Second
	// clearTime is how soon Transmission has cleared a peer that has hung up, and takes another from its address.
	clearTime = time.Second
)

// A manner is how a client has answered handshakes.
type manner struct {
	// proven is the hash of the last torrent for which it has shaken hands.
	proven    string
	muteUntil time.Time
	// contradicted is when a handshake last spoke against an announce, in Unix milliseconds.
	contradicted atomic.Int64
}

type manners struct {
	mu sync.Mutex
	of recent.Map[netip.AddrPort, *manner]
}

// at returns a client's, which only whoever has its turn may change.
func (ms *manners) at(client netip.AddrPort) *manner {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	m, known := ms.of.Get(client)
	if !known {
		m = &manner{}
		ms.of.Put(client, m)
	}
	return m
}

// question waits for a client's turn, and returns nil if it is not to be asked. Transmission is slow over each
// handshake, so most of a burst goes unasked, unless the client has lately contradicted an announce.
func (r *room) question(ctx context.Context, client netip.AddrPort) (m *manner, done func()) {
	m = r.manners.at(client)
	soon, cancel := context.WithTimeout(ctx, turnWait)
	defer cancel()
	done, ok := r.takeTurn(soon, client)
	if !ok && time.Since(time.UnixMilli(m.contradicted.Load())) < mannerTime {
		done, ok = r.takeTurn(ctx, client)
	}
	if !ok {
		return nil, func() {}
	}
	return m, done
}

// answers reports whether the client says yes. After a time-out it is not asked for a while.
func (m *manner) answers(ask func(context.Context) bool) (yes bool) {
	ctx, cancel := context.WithTimeout(context.Background(), proofTime)
	defer cancel()
	yes = !m.isMute() && ask(ctx)
	if ctx.Err() != nil {
		m.muteUntil = time.Now().Add(mannerTime)
	}
	return yes
}

func (m *manner) isMute() bool { return time.Now().Before(m.muteUntil) }

// checkStart fails if a's client shakes hands for another torrent and not for this one.
func (r *room) checkStart(ctx context.Context, a announce) error {
	if !a.isFromClient() || !a.at.IsValid() {
		return nil
	}
	m, done := r.question(ctx, a.at)
	defer done()
	has := func(hash string) bool {
		does := m.answers(func(ctx context.Context) bool { return r.has(ctx, a.at, hash) })
		if does {
			m.proven = hash
		}
		return does
	}
	if m == nil || has(a.hash) || m.proven == "" {
		return nil
	}
	m.contradicted.Store(time.Now().UnixMilli())
	if has(m.proven) && !has(a.hash) && !m.isMute() {
		return refusal.ErrNotHeld
	}
	return nil
}

// mayBeFull reports whether a refused handshake says nothing against a. libtorrent turns a caller away alike for a
// torrent that it lacks and for one that has all the peers it takes. Only the user gives names, as attach does.
func (t *Tracker) mayBeFull(a announce) bool {
	return slices.Contains(onLibtorrent, a.program) && t.node.Name(a.key()) != ""
}

// disprovesStop reports whether the client of the lease that a would end still serves its torrent.
func (t *Tracker) disprovesStop(ctx context.Context, a announce) bool {
	// libtorrent has a key for each torrent, which a stranger does not know.
	if !a.isFromClient() || (slices.Contains(onLibtorrent, a.program) && t.stops.hasKeyOfStart(a)) {
		return false
	}
	return slices.ContainsFunc(t.leases.On(a.key(), lease.Tracker), func(h lease.Held) bool {
		return h.Client == a.client && h.At.IsValid() && t.room.isServed(ctx, h)
	})
}

func (r *room) isServed(ctx context.Context, h lease.Held) bool {
	m, done := r.question(ctx, h.At)
	defer done()
	if m == nil || !m.answers(func(ctx context.Context) bool { return r.serves(ctx, h.At, hashOf(h.Key)) }) {
		return false
	}
	m.contradicted.Store(time.Now().UnixMilli())
	time.Sleep(clearTime)
	return true
}

// servesTorrent reports whether a client talks to peers about a torrent. Transmission also begins a handshake for
// one that is stopped.
func servesTorrent(ctx context.Context, client netip.AddrPort, hash string) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, err := greet(ctx, client, hash)
	return err == nil
}
