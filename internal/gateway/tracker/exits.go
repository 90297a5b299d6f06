package tracker

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// A client that is killed sends no stop, and Transmission sends none when it quits. Those who are then given its
// address spend their tries on it. So the node looks whether each client still listens, which is one connection for all
// of its torrents.

// exits has the addresses of the clients that are looked after, with when each last had a lease renewed.
type exits struct {
	mu    sync.Mutex
	heard map[netip.AddrPort]time.Time
}

// expectExit has the leases of h's client reviewed once it no longer listens.
func (t *Tracker) expectExit(h lease.Held) {
	h.At = whereToAsk(h)
	if !h.Shaken || !h.At.Addr().IsLoopback() {
		return
	}
	t.exits.mu.Lock()
	defer t.exits.mu.Unlock()
	if _, isKnown := t.exits.heard[h.At]; !isKnown {
		time.AfterFunc(minInterval, func() { t.lookForExit(h.At) })
	}
	t.exits.heard[h.At] = time.Now()
}

func (t *Tracker) lookForExit(at netip.AddrPort) {
	isGone := t.isGone(context.Background(), at)
	t.exits.mu.Lock()
	defer t.exits.mu.Unlock()
	if !isGone && time.Since(t.exits.heard[at]) < t.lifetime {
		time.AfterFunc(minInterval, func() { t.lookForExit(at) })
		return
	}
	delete(t.exits.heard, at)
	if isGone {
		go t.reviewAll(func(h lease.Held) bool { return whereToAsk(h) == at && h.Shaken })
	}
}
