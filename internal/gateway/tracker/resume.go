package tracker

import (
	"strconv"
	"time"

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
	// A torrent may have been stopped while the node was off, and only Transmission repeats a stop that has failed.
	isUnheard := func(h lease.Held) bool { return h.Place == 0 } // A place is kept only in memory.
	time.AfterFunc(loadTime, func() { t.reviewAll(isUnheard) })
}

// announceOf returns who has announced a lease, if that client can be called.
func announceOf(h lease.Held) (_ announce, ok bool) {
	port, err := strconv.ParseUint(portOf(h.Client), 10, 16)
	return announce{
		hash: hashOf(h.Key), torrent: hashOf(h.Key), port: uint16(port), client: h.Client, program: h.Program,
		at: h.At, place: h.Place, isShaken: h.Shaken,
	}, err == nil && h.At.IsValid()
}
