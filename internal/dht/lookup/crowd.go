package lookup

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// askForProof has a lister who claims a crowd show the signed announcements in a stretch of our
// choosing. So one honest lister is believed against any number of liars, and a false alarm costs two datagrams.
func (l *Lookup) askForProof(lister *Peer) {
	if l.crowded {
		return
	}
	stretch := routing.Stretch(l.Env, l.home(), l.Size())
	l.listing.Ask(lister.Contact, &wire.Sync{Range: stretch, Lapsed: true}, l.patience(lister), func(reply *wire.Packet, _ bool) {
		if synced, ok := rpc.BodyOf[*wire.Synced](reply); ok && !l.crowded && proves(l.Env, stretch, synced.Announcements) {
			l.foundCrowd()
		}
	})
}

// proves reports whether shown are enough members of stretch to make a crowd.
func proves(e *env.Env, stretch keyspace.Range, shown []wire.Announcement) bool {
	if len(shown) < routing.CrowdProof {
		return false
	}
	for i, a := range shown[:routing.CrowdProof] {
		repeated := slices.ContainsFunc(shown[:i], func(b wire.Announcement) bool { return b.Key == a.Key })
		if repeated || !stretch.Has(a.Position) || !membership.Live(a, e.Now().Add(-membership.CrowdLingers)) {
			return false
		}
		if !membership.Authentic(a, e.Network, e.Verify) || !e.HasWorked(a.ID) || !membership.MeetsRaises(e, a) {
			return false
		}
	}
	return true
}

func (l *Lookup) foundCrowd() {
	if l.crowded = true; l.plan.Crowded != nil {
		l.plan.Crowded()
	}
}
