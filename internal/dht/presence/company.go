package presence

import (
	"iter"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// Unlisted counts the peers whose heartbeats w is getting, and who are not members: strangers cannot reach them.
// While there are no more members than a peer has witnesses, those are all such peers in the network.
func (w *Witness) Unlisted() (count int) {
	for _, peer := range w.watched {
		_, listedSince := w.members.Get(peer.position)
		if peer.unlisted && !listedSince && w.env.Since(peer.heard) < Lifetime {
			count++
		}
	}
	return count
}

// Heard yields the peers whose heartbeats are fresh, at the addresses that those came from, and when that was.
func (w *Witness) Heard() iter.Seq2[wire.Contact, time.Time] {
	return func(yield func(wire.Contact, time.Time) bool) {
		for key, peer := range w.watched {
			c := wire.Contact{ID: identity.ID{Key: key, Position: peer.position}, Addr: peer.from}
			if w.env.Since(peer.heard) < Lifetime && !yield(c, peer.heard) {
				return
			}
		}
	}
}
