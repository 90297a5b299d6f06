package tracker

import (
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// This file makes up for what a restart of the node has ended or missed.

// loadTime is how long a client that has started with the machine is given to load its torrents.
const loadTime = 30 * time.Second

// resume goes on with the watches and the reviews that a restart has ended. A lease does not say whether its download
// has received anything, and introductions do no harm to one that has.
func (t *Tracker) resume() {
	for _, h := range t.leases.Downloads() {
		a, ok := announceOf(h)
		if !ok {
			continue
		}
		a.event, a.want, a.downloading, a.starved = "started", maxPeers, true, true
		t.starved.update(a)
	}
	time.AfterFunc(loadTime, t.reviewAll)
}

// announceOf returns who has announced a lease, if that client can be called.
func announceOf(h lease.Held) (_ announce, ok bool) {
	port, err := strconv.ParseUint(portOf(h.Client), 10, 16)
	return announce{
		hash: hashOf(h.Key), torrent: hashOf(h.Key), port: uint16(port), client: h.Client, program: h.Program,
		at: h.At, place: h.Place, isShaken: h.Shaken,
	}, err == nil && h.At.IsValid()
}

// reviewAll asks about every lease that has not been announced since the start. Its torrent may have been stopped while
// the node was off, and only Transmission repeats a stop that has failed.
func (t *Tracker) reviewAll() {
	byClient := map[string][]announce{}
	for _, h := range slices.Concat(t.leases.ByKey(lease.Tracker)...) {
		isHeard := h.Place > 0 // A place is kept only in memory.
		if a, ok := announceOf(h); ok && !isHeard && a.isFromClient() {
			byClient[a.client] = append(byClient[a.client], a)
		}
	}
	for _, all := range byClient {
		go func() {
			var some errgroup.Group
			some.SetLimit(maxReviews)
			for _, a := range all {
				some.Go(func() error {
					t.review(inquiry{announce: a, since: time.Now()})
					return nil
				})
			}
		}()
	}
}
