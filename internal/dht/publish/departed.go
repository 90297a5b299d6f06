package publish

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// departedFor is a member's first minute. One that starts again counts among the closest only after that.
	departedFor = time.Minute
	// departedKept is enough for all the homes that the backlog works on at once.
	departedKept = 1024
)

// departed are the members whom an offer has waited out, and when. Where most of a home has left that takes nearly all of an offer's
// time, and longer than a brief record lives. So the offers that follow only give the same members their tries.
type departed struct {
	at recent.Map[wire.Contact, time.Time]
}

// note takes the members of an offer that has given the silent all its time, unless loss may explain some of the silence.
func (d *departed) note(now time.Time, members []*lookup.Peer) {
	silent := slices.DeleteFunc(slices.Clone(members), func(p *lookup.Peer) bool { return p.Replied() || p.Tries < minTries })
	loss, there := lossAmong(members), 0.0
	for _, p := range silent {
		there += chanceOfMissing(p, loss)
	}
	if there >= 1 {
		return
	}
	for _, p := range silent {
		d.at.Put(p.Contact, now)
	}
}

// without leaves out the departed who have been silent again.
func (d *departed) without(now time.Time, members []*lookup.Peer) []*lookup.Peer {
	for _, p := range members {
		if p.Replied() {
			d.heard(now, p.Contact)
		}
	}
	return slices.DeleteFunc(members, func(p *lookup.Peer) bool { return p.Tries >= minTries && d.has(now, p.Contact) })
}

// heard takes a member that has answered. If it had departed, the others may be back too.
func (d *departed) heard(now time.Time, c wire.Contact) {
	if d.has(now, c) {
		d.forget()
	}
}

func (d *departed) has(now time.Time, c wire.Contact) bool {
	at, ok := d.at.Get(c)
	return ok && now.Sub(at) < departedFor
}

func (d *departed) forget() { d.at = recent.New[wire.Contact, time.Time](departedKept) }
