package tracker

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// This file makes up for what a restart of the node has ended or missed.

// resume goes on with the watches and the following that a restart has ended. A lease does not say whether its download
// has received anything, and introductions do no harm to one that has.
func (t *Tracker) resume() {
	for _, h := range t.leases.Downloads() {
		a, ok := announceOf(h)
		if !ok {
			continue
		}
		a.event, a.want, a.downloading, a.starved = "started", maxPeers, true, true
		t.starved.update(a)
		if h.Unanswered {
			t.noteAnswer(a, door.Caller{}, true)
		}
	}
	time.AfterFunc(minInterval, t.endUnheld) // A client that has started with the machine is given time to load.
}

// announceOf returns who has announced a lease, if that client can be called.
func announceOf(h lease.Held) (_ announce, ok bool) {
	port, err := strconv.ParseUint(portOf(h.Client), 10, 16)
	return announce{
		hash: hashOf(h.Key), torrent: hashOf(h.Key), port: uint16(port), client: h.Client, program: h.Program,
		at: h.At, place: h.Place,
	}, err == nil && h.At.IsValid()
}

// endUnheld ends the leases of torrents that were stopped while the node was off, since libtorrent does not repeat a
// stop that has failed. The client must say so outright. A mere refusal proves nothing, even if it shakes hands for
// others: once it has all the connections that it takes, it refuses every caller for its busiest torrent.
func (t *Tracker) endUnheld() {
	ctx := context.Background()
	for _, h := range slices.Concat(t.leases.ByKey(lease.Tracker)...) {
		a, ok := announceOf(h)
		isHeard := a.place > 0 // A place is kept only in memory.
		if !ok || isHeard || !slices.Contains(onLibtorrent, a.program) {
			continue
		}
		if t.room.check(ctx, h) != lease.Confirmed && t.room.isDisowned(ctx, a, true) {
			t.stop(a, a.place)
		}
	}
}
