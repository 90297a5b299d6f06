package publish

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// maxWatched is how many of its latest updates an owner remembers the signers of.
	maxWatched = 32
	// Signers who come and go on purpose can cause one offer in rescueGap, after one for each of those updates.
	rescueGap = time.Minute
)

// custody is who has signed for the latest updates. If an accident takes a whole home, the owner has the only
// copy, and Sybils can pass off the version before it. One home is too little to show in the response rate.
type custody struct {
	watched []watched
	rescues timer.Bucket
}

type watched struct {
	own *own
	// signers are those that the peer lists, since it does not learn of others' silence.
	signers []keyspace.Point
}

// watch takes an offer that has succeeded.
func (p *Publisher) watch(o *own, done *offer) {
	c, w := &p.custody, watched{own: o}
	c.watched = slices.DeleteFunc(c.watched, func(other watched) bool { return other.own == o })
	for _, signer := range done.lookup.Replicas() {
		if _, listed := p.Member(signer.Contact.Position); listed && signer.Contact.Key != p.env.Self.Key {
			w.signers = append(w.signers, signer.Contact.Position)
		}
	}
	if done.kind != first && 2*len(w.signers) > len(done.receipts) {
		c.watched = append(c.watched[max(len(c.watched)-maxWatched+1, 0):], w)
	}
}

// FellSilent takes a member that has missed a request. If it is a signer, two of its fellows are pinged. Each
// of those who is silent comes back here, so the pings die out unless most signers are gone. Then the update is offered again.
func (p *Publisher) FellSilent(position keyspace.Point) {
	c, ep, now := &p.custody, p.Finder.Endpoint, p.env.Now()
	if ep.Gauge.ResponseRate() < 0.5 {
		return // The peer offers its new versions again anyway, and under heavy loss the pings would not die out.
	}
	var fellows []keyspace.Point
	c.watched = slices.DeleteFunc(c.watched, func(w watched) bool {
		if !w.own.isSaved(now) || !slices.Contains(w.signers, position) {
			return !w.own.isSaved(now)
		}
		left := slices.DeleteFunc(slices.Clone(w.signers), p.Finder.Directory.Silent)
		if float64(len(left)) >= rpc.Plenty*float64(len(w.signers)) {
			fellows = append(fellows, left...)
			return false
		}
		if c.rescues.Owed(now) < maxWatched*rescueGap && w.own.timer.Running() {
			c.rescues.Spend(now, rescueGap)
			p.offerAgain(w.own)
		}
		return true
	})
	for _, fellow := range env.Draw(p.env.Rand, fellows, 2) {
		if to, listed := p.Member(fellow); listed && !ep.Defers() {
			ep.Call(&rpc.Job{Purpose: wire.ForRepair}, to, &wire.Ping{}, 3*ep.Gauge.FullPatience(), func(*wire.Packet) {})
		}
	}
}
