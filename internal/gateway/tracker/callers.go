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
	// dialTime is how soon after an announce an introduced seeder has usually dialled.
	dialTime = 2 * time.Second
	// redialTime is how long libtorrent gives a dial by uTP.
	redialTime = 3 * time.Second
	// answerTime is how soon a client has read its answer.
	answerTime = 100 * time.Millisecond
	// steerTime is how long an announce waits for its own client to take a connection.
	steerTime = time.Second
	// maxDials bounds the callers that wait for one client.
	maxDials = 64
	// Transmission turns away a second connection from one address until it has cleared the first, twice a second.
	dialTries, dialGap = 4, 300 * time.Millisecond
)

// meet has a's client introduced to the owners that it is about to dial. A seed has no use for other seeds.
// The channel is that of [meet.Broker.Arrange].
func (t *Tracker) meet(a announce, s swarm) <-chan struct{} {
	w := meet.Wish{Key: a.key(), Owners: [][]lanternway.Record{s.downloaders}, Insist: a.starved && a.event != "started"}
	if a.downloading {
		w.Owners = [][]lanternway.Record{s.seeders, s.downloaders}
	}
	w.Program = func(ctx context.Context) (lanternway.Program, bool) {
		// The other side could not get through to such a client, and libtorrent may turn it away while it tries.
		if slices.Contains(withoutUTP, a.program) && t.node.Summary().Role == lanternway.Client {
			return lanternway.Program{}, false
		}
		isPublished := func(h lease.Held) bool { return h.Client == a.client && t.gate.Publishes(ctx, h.Source) }
		return lanternway.Program{Port: a.port}, slices.ContainsFunc(t.leases.On(w.Key, lease.Tracker), isPublished)
	}
	return t.broker.Arrange(w)
}

// steerLibtorrent is for a download whose seeders all need an introduction. It returns the peers to answer with.
//
// libtorrent dials a tracker's peer once by uTP, which comes before the other router is open, and then by TCP for 15 s.
// Meanwhile it turns away half of the peers that dial it. But a peer that the holepunch extension names is dialled by
// uTP twice. And where strangers reach us, it is best not to dial before the seeder has.
//
// So they are left out of the answer and named after it. libtorrent would not report a download that ended before it.
func (t *Tracker) steerLibtorrent(ctx context.Context, a announce, s swarm) []netip.AddrPort {
	behind := s.seedersBehindRouters()
	canBeTold := slices.Contains(onLibtorrent, a.program) && a.at.IsValid()
	if !a.starved || !canBeTold || len(behind) == 0 {
		return s.peers
	}
	ctx, cancel := context.WithTimeout(ctx, steerTime)
	defer cancel()
	if t.starved.introduce(ctx, a.at, a.hash, nil) != nil {
		return s.peers // It could not be told later either.
	}
	delay := dialTime
	if t.node.Summary().Role == lanternway.Client {
		delay = answerTime
	}
	go t.keepNaming(a, behind, delay)
	return slices.DeleteFunc(slices.Clone(s.peers), func(p netip.AddrPort) bool { return slices.Contains(behind, p) })
}

// keepNaming names peers to libtorrent after a delay, and a few times more. When two dials cross, each side drops one
// of the two connections, maybe not the same, and neither dials again for minutes. A peer that it has is passed over.
func (t *Tracker) keepNaming(a announce, peers []netip.AddrPort, delay time.Duration) {
	ctx := context.Background()
	time.Sleep(delay)
	for _, wait := range [...]time.Duration{redialTime / 2, redialTime, 5 * redialTime, redialTime} {
		_ = t.starved.introduce(ctx, a.at, a.hash, peers) // After a failure there is the next turn, or the watch.
		time.Sleep(wait)
		if hasAll(ctx, a.at, a.hash) {
			t.noteUnreportedEnd(a)
			return
		}
	}
}

// seedersBehindRouters returns those that need an introduction, or none if any seeder needs none.
func (s swarm) seedersBehindRouters() (peers []netip.AddrPort) {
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
	case a.event != "started" && len(s.seedersBehindRouters()) > 0:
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
		t.tell(ctx, h, peers)
		if slices.Contains(onLibtorrent, h.Program) {
			time.AfterFunc(2*redialTime, func() { t.tell(ctx, h, peers) }) // See keepNaming.
		}
	}
}

// tell has the client of a lease dial peers, if it is published.
func (t *Tracker) tell(ctx context.Context, h lease.Held, peers []netip.AddrPort) {
	for range dialTries {
		if !t.gate.Publishes(ctx, h.Source) || t.starved.introduce(ctx, h.At, hashOf(h.Key), peers) == nil {
			return
		}
		time.Sleep(dialGap)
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
