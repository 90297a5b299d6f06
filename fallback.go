package lanternway

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/driver"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/via"
)

const (
	// udpWait is how long a lookup must have had no answer from any peer before the gateways are asked too.
	udpWait = 1500 * time.Millisecond
	// gatewayPoll is how often a watch asks gateways again. They may give the same answer for so long.
	gatewayPoll = 10 * time.Second
)

// A fallback has the gateways that a node or a light client may ask in place of the members.
type fallback struct {
	client *via.Client
	urls   []string
	// always says that the members are never asked.
	always bool
	log    *slog.Logger

	mu sync.Mutex
	// since is when the lookup began that found UDP to be blocked, or zero.
	since time.Time
}

func (cfg Config) fallback(network *Network, d *driver.Driver) *fallback {
	f := &fallback{urls: cfg.via, always: len(cfg.via) > 0, log: cfg.Logger}
	if !f.always {
		f.urls = network.Gateways
	}
	if len(f.urls) == 0 {
		return nil
	}
	f.client = via.New(f.urls, network.file().Rules, d, cfg.Interface)
	return f
}

// search asks the members. If none answers it asks the gateways as well, and takes the first answer that is settled.
// So gateways that are down cost nothing once UDP works again. A visitor's lookup never goes on to another gateway.
func (n *Node) search(ctx context.Context, s dht.Search, early func(record.Record)) (r dht.Result, viaGateways bool) {
	f := n.fallback
	switch {
	case f == nil || s.Guest:
		return n.driver.Find(ctx, s, early), false
	case f.always:
		return f.client.Find(ctx, s), true
	}
	began, wait := time.Now(), udpWait
	if n.usesGateways() {
		wait = 0
	}
	ofMembers, stopMembers := context.WithCancel(ctx)
	defer stopMembers()
	ofGateways, stopGateways := context.WithCancel(ctx)
	defer stopGateways()
	second := make(chan dht.Result, 1)
	timer := time.AfterFunc(wait, func() {
		defer close(second)
		if wait > 0 && !n.heardNobodySince(began) {
			return
		}
		f.begin(began)
		within := ofGateways
		if wait > 0 { // The wait counts towards the lookup's time.
			var cancel context.CancelFunc
			within, cancel = context.WithDeadline(ofGateways, began.Add(dht.LookupTime))
			defer cancel()
		}
		result := f.client.Find(within, s)
		second <- result
		if isSettled(result) || (len(result.Unconfirmed) > 0 && n.heardNobodySince(began)) {
			stopMembers()
		}
	})
	first := n.driver.Find(ofMembers, s, early)
	if isSettled(first) || errors.Is(first.Err, ErrClosed) {
		timer.Stop()
		return first, false
	}
	if wait > 0 && timer.Stop() {
		return first, false
	}
	result, asked := <-second
	showsLess := len(result.Unconfirmed) < len(first.Unconfirmed) && ofMembers.Err() == nil
	if !asked || (showsLess && !isSettled(result)) {
		return first, false
	}
	return result, true
}

func isSettled(r dht.Result) bool { return r.Err == nil || errors.Is(r.Err, ErrNotFound) }

func (n *Node) heardNobodySince(t time.Time) (nobody bool) {
	passed := time.Since(t)
	n.driver.Inspect(func(p *dht.Peer, now time.Time) { nobody = p.Unheard(now) >= passed })
	return nobody
}

// usesGateways reports whether a lookup has had to, and no peer has answered since.
func (n *Node) usesGateways() bool {
	f := n.fallback
	if f == nil {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.since.IsZero() && !n.heardNobodySince(f.since) {
		f.since = time.Time{}
		f.log.Info("peers answer again, so lookups no longer go through gateways")
	}
	return !f.since.IsZero()
}

func (f *fallback) begin(since time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.since.IsZero() {
		f.since = since
		f.log.Warn("no peer answers by UDP, so lookups go through the network's gateways", "gateways", f.urls)
	}
}

func (f *fallback) close() {
	if f != nil {
		f.client.Close()
	}
}
