package lookup

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file is for a home whose members have been away or are new. Whoever has what they missed stands further out, and is asked too.

// surelyAsked is how many of the closest members such a lookup asks by itself, less a ring for the errors in estimates of the network's size.
const surelyAsked = routing.Rings * membership.HomeSize

// lagging reports whether most replicas are still being handed records. The first few who serve may not
// have heard from the holder yet, so while most of the home is catching up it is enough that none of them is sure.
func (l *Lookup) lagging() bool {
	if l.plan.Fetched == nil {
		return false
	}
	home, replicas := l.home(), len(l.Replicas())
	early := len(l.inHome(func(p *Peer) bool { return !p.Replica && p.Outcome.Answered() && home.Has(p.Contact.Position) })) > replicas
	if replicas == 0 {
		return early && len(l.shown) > 0
	}
	return 2*len(l.inHome(func(p *Peer) bool { return p.Replica && p.Unsure && (p.outgrown || early) })) > replicas
}

// holderUnasked reports whether the home is lagging, and those beyond it have yet to be given their time. Earlier rounds may have gone by while it was catching up.
func (l *Lookup) holderUnasked() bool {
	return l.lagging() && (l.last.rings < routing.Rings || l.Env.Since(l.last.widened) < l.Endpoint.Gauge.Patience())
}

// holderBusy reports whether a lagging home has shown a version that may be old, and a member who may have the new one has only said that it is busy.
// That may be a liar, who must not be able to hide the key. So it is asked again for as long as a slow member is waited for, and no longer.
func (l *Lookup) holderBusy() bool {
	unheard := func(p *Peer) bool { return p.busy && !p.Outcome.Answered() }
	return l.Env.Since(l.began) < rpc.ReplyWait && !l.empty() && slices.ContainsFunc(l.members, unheard) && l.lagging()
}

// lookForHolder asks for all the rings. These are first requests, which need no budget.
func (l *Lookup) lookForHolder() {
	for l.last.rings < routing.Rings && l.lagging() {
		l.widen()
	}
	if !l.last.askedHome && l.lagging() && l.Size() > surelyAsked {
		l.last.askedHome = true
		l.fetchThroughHome()
	}
}

// fetchThroughHome has some replicas put the question to the holder that they wait for, since it may stand beyond the rings.
func (l *Lookup) fetchThroughHome() {
	waiting := l.inHome(func(p *Peer) bool { return p.Replica && p.Unsure && !l.Directory.Liar(p.Contact.Position) })
	for _, via := range env.Draw(l.Env.Rand, waiting, 2*Relays) {
		get, _ := l.plan.Question(via, true).(*wire.Get)
		get.Optional = false
		l.asking.Ask(via.Contact, &wire.Fetch{From: via.Contact.Position, Get: *get}, 2*l.patience(nil), func(reply *wire.Packet, _ bool) {
			if answer, ok := rpc.BodyOf[*wire.Answer](reply); ok {
				l.plan.Fetched(answer)
			}
		})
	}
}
