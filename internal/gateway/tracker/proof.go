package tracker

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/door"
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
	// muteTime is for how long a client is not asked again once it has let a handshake time out.
	muteTime = time.Minute
	// clearTime is how soon Transmission has cleared a peer that has hung up, and takes another from its address.
	clearTime = time.Second
)

// A manner is how a client has answered handshakes.
type manner struct {
	// proven is the hash of the last torrent for which it has shaken hands.
	proven    string
	muteUntil time.Time
}

type manners struct {
	mu sync.Mutex
	of recent.Map[netip.AddrPort, *manner]
}

// at returns a client's, which is for whoever has its turn.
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

// checkStart fails if a's client shakes hands for another torrent and not for this one.
func (r *room) checkStart(ctx context.Context, a announce) error {
	if !a.isFromClient() || !a.at.IsValid() {
		return nil
	}
	done, ok := r.takeTurn(ctx, a.at)
	if !ok {
		return door.ErrGone
	}
	defer done()
	m := r.manners.at(a.at)
	isMute := func() bool { return time.Now().Before(m.muteUntil) }
	has := func(hash string) bool {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), proofTime)
		defer cancel()
		does := !isMute() && r.has(ctx, a.at, hash)
		if does {
			m.proven = hash
		}
		if ctx.Err() != nil {
			m.muteUntil = time.Now().Add(muteTime)
		}
		return does
	}
	isSuspect := !has(a.hash) && m.proven != "" && has(m.proven)
	if isSuspect && !has(a.hash) && !isMute() {
		return refusal.ErrNotHeld
	}
	return nil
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
	done, ok := r.takeTurn(ctx, h.At)
	if !ok {
		return false
	}
	defer done()
	m := r.manners.at(h.At)
	if time.Now().Before(m.muteUntil) {
		return false
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), proofTime)
	defer cancel()
	if r.serves(ctx, h.At, hashOf(h.Key)) {
		time.Sleep(clearTime)
		return true
	}
	if ctx.Err() != nil {
		m.muteUntil = time.Now().Add(muteTime)
	}
	return false
}

// servesTorrent reports whether a client talks to peers about a torrent. Transmission also begins a handshake for
// one that is stopped.
func servesTorrent(ctx context.Context, client netip.AddrPort, hash string) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, err := greet(ctx, client, hash)
	return err == nil
}
