package tracker

import (
	"context"
	"iter"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/gateway/meet"
)

// This file has both ends of an introduction between two homes. docs/design/introductions.md explains it.

const (
	// dialTime is how long after an introduction a seeder has dialled.
	dialTime = time.Second
	// seeThroughTime is how old an announce may get on that account. libtorrent waits ten seconds for its answer.
	seeThroughTime = 8 * time.Second
	// maxDials bounds the callers that wait for one client.
	maxDials = 64
	// Transmission turns away a second connection from one address until it has cleared the first, twice a second.
	dialTries, dialGap = 4, 300 * time.Millisecond
)

// meet has a's client introduced to the owners that it is about to dial. A seed has no use for other seeds.
func (t *Tracker) meet(a announce, s swarm) <-chan struct{} {
	w := meet.Wish{Key: a.key(), Owners: [][]lanternway.Record{s.downloaders}, Insist: a.starved && a.event != "started"}
	if a.downloading {
		w.Owners = [][]lanternway.Record{s.seeders, s.downloaders}
	}
	w.Program = func(ctx context.Context) (lanternway.Program, bool) {
		isPublished := func(h lease.Held) bool { return h.Client == a.client && t.gate.Publishes(ctx, h.Source) }
		return lanternway.Program{Port: a.port}, slices.ContainsFunc(t.leases.On(w.Key, lease.Tracker), isPublished)
	}
	return t.broker.Arrange(w)
}

// seeThrough is for a download of libtorrent's whose seeders all need an introduction. It returns the swarm to tell it
// of.
//
// libtorrent dials a tracker's peer once by uTP, which comes before the other router is open, and then by TCP for 15 s.
// Meanwhile it turns away half of the peers that dial it. But a peer that the holepunch extension names is dialled by
// uTP twice. And where strangers reach us, it is best not to dial before the seeder has.
func (t *Tracker) seeThrough(ctx context.Context, a announce, s swarm) swarm {
	peers := s.peersBehindRouters()
	if !a.starved || !slices.Contains(onLibtorrent, a.program) || len(peers) == 0 {
		return s
	}
	if t.node.Status().Role == lanternway.Client && a.at.IsValid() {
		_ = t.starved.introduce(ctx, a.at, a.hash, peers) // The answer names them too.
	}
	select {
	case <-s.introduced:
	case <-ctx.Done():
		return s
	}
	time.Sleep(dialTime)
	// The client would hear of a failure only five minutes from now.
	if later, err := t.find(ctx, a); err == nil {
		return later
	}
	return s
}

// peersBehindRouters returns the seeders that need an introduction, or none if any seeder needs none.
func (s swarm) peersBehindRouters() (peers []netip.AddrPort) {
	for _, r := range s.seeders {
		if r.Reach == lanternway.Direct {
			return nil
		}
		for _, address := range r.Addresses {
			if peer := lease.Endpoint(address); r.Reach == lanternway.ByIntroduction && slices.Contains(s.peers, peer) {
				peers = append(peers, peer)
			}
		}
	}
	return peers[:min(len(peers), maxIntroduced)]
}

// whyNoWay returns a warning for a download that has received nothing and can reach no seeder, and otherwise none.
func (t *Tracker) whyNoWay(a announce, s swarm) string {
	switch advice := t.broker.Advice(s.seeders); {
	case !a.starved:
	case advice != "":
		return "no seeder can be reached from here: " + advice
	// The nodes can meet where their programs cannot, as when either lacks uTP.
	case a.event != "started" && len(s.peersBehindRouters()) > 0:
		return "every seeder is behind a router, and nothing has come yet; " +
			"on either router, turn on UPnP or forward the client's port"
	}
	return ""
}

// Answer has the clients that are published under a caller's key dial it, until there are no more callers.
func (t *Tracker) Answer(ctx context.Context, callers iter.Seq[lanternway.Caller]) {
	var queues dialQueues
	var workers sync.WaitGroup
	for c := range callers {
		for _, h := range t.leases.On(c.Key, lease.Tracker) {
			if h.At.IsValid() && queues.add(dial{h, c.Addr}) {
				workers.Go(func() { t.work(ctx, &queues, h.At) })
			}
		}
	}
	workers.Wait()
}

// work empties the queue of one client.
func (t *Tracker) work(ctx context.Context, queues *dialQueues, client netip.AddrPort) {
	for {
		h, peers := queues.take(client)
		if peers == nil {
			return
		}
		for range dialTries {
			if !t.gate.Publishes(ctx, h.Source) || t.starved.introduce(ctx, client, hashOf(h.Key), peers) == nil {
				break
			}
			time.Sleep(dialGap)
		}
	}
}

// A dial is one that the client of a lease is to make.
type dial struct {
	lease.Held
	peer netip.AddrPort
}

// dialQueues has a queue for each client that is being told to dial.
type dialQueues struct {
	mu       sync.Mutex
	byClient map[netip.AddrPort][]dial
}

// add reports whether the queue is new, and so needs a worker.
func (q *dialQueues) add(d dial) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.byClient == nil {
		q.byClient = map[netip.AddrPort][]dial{}
	}
	queue, busy := q.byClient[d.At]
	if len(queue) < maxDials {
		q.byClient[d.At] = append(queue, d)
	}
	return !busy
}

// take returns all who wait for the same torrent as the first, since one conversation serves them all.
// When there is nobody it ends the queue.
func (q *dialQueues) take(client netip.AddrPort) (first lease.Held, peers []netip.AddrPort) {
	q.mu.Lock()
	defer q.mu.Unlock()
	queue := q.byClient[client]
	if len(queue) == 0 {
		delete(q.byClient, client)
		return first, nil
	}
	var rest []dial
	for _, d := range queue {
		if d.Key == queue[0].Key {
			peers = append(peers, d.peer)
		} else {
			rest = append(rest, d)
		}
	}
	q.byClient[client] = rest
	return queue[0].Held, peers
}
