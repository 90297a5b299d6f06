package lookup

import (
	"slices"

	"github.com/lanternway/lanternway/internal/wire"
)

// Controls are members that a lookup has drawn at random, to see how the network is answering. Each counts once,
// however often it is drawn. Otherwise a lookup could go on drawing until chance had met any bar.

// askSpareListers draws more controls, and twice as many if only the size of the sample stands in the way.
func (l *Lookup) askSpareListers() {
	tooSmall := l.lacksOnlyControls() && !l.heardOut()
	if tooSmall || l.justListed() {
		l.drawControls()
	}
	l.drawControls()
}

func (l *Lookup) drawControls() {
	route, had := l.Directory.Spare(l.plan.Point), len(l.trail.controls)
	route.Listers = slices.DeleteFunc(route.Listers, l.reuseAsControl)
	l.follow(route)
	l.trail.drawnOut = len(l.trail.controls) == had
}

// reuseAsControl reports whether c has been asked already, and if so has that count among the controls.
//
// A peer whose own list is of age needs only to know whether they answer, which the question shows. In a small network
// all have been asked that, and a further request would go to the very members who had no room for the first.
func (l *Lookup) reuseAsControl(c wire.Contact) bool {
	same := func(p *Peer) bool { return p.Contact == c }
	control, member := slices.IndexFunc(l.trail.controls, same), slices.IndexFunc(l.members, same)
	switch {
	case member >= 0 && l.lists.ofAge && control >= 0:
		if !l.trail.controls[control].gaveAnswer() {
			l.trail.controls[control] = l.members[member]
		}
	case member >= 0 && l.lists.ofAge:
		l.trail.controls = append(l.trail.controls, l.members[member])
	case control < 0:
		return false
	case l.trail.controls[control].Outcome < Impostor:
		l.askLister(l.trail.controls[control], l.find(0, l.lists.ofAge || (l.maySample() && l.lists.sampled)), 0)
	}
	return true
}

// pingControls finds the controls who answer pings and nothing else, if too few have answered. Polls are pings, so
// those would otherwise keep the controls below what the polls predict for ever.
func (l *Lookup) pingControls() {
	pollsFareWell := !l.Endpoint.Strained() && !justFallen(&l.Endpoint.Gauge)
	if l.last.round < minRounds || !pollsFareWell || l.heardOut() {
		return
	}
	for _, p := range l.trail.controls {
		if p.Outcome == Waiting && !p.pinged {
			p.pinged = true
			l.listing.Ask(p.Contact, &wire.Ping{}, 0, func(reply *wire.Packet, _ bool) { p.mute = !reply.Busy })
		}
	}
}

// muteShare returns the share of the controls who have answered a ping, and have not even refused their request.
func muteShare(controls []*Peer) float64 {
	mute := countIDs(controls, func(p *Peer) bool { return p.mute && !p.Replied() })
	return float64(mute) / float64(max(len(controls), 1))
}
