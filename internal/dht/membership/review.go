package membership

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// Gossip pulls only from listed members, so one whose announcement was dropped would stay unlisted until its next renewal.
// A member therefore asks a few others now and then how they list it, and tells those who have it wrong.
//
// The gap between two reviews doubles from firstReview, by when an announced address has been tried. It stays
// within unconfirmedReview unless someone has it right. A liar can cause one more Announce, to itself.
const firstReview, unconfirmedReview, lastReview = 2 * rpc.ReplyWait, 30 * time.Second, 5 * time.Minute

type review struct {
	timer timer.Timer
	gap   time.Duration
	// restamped says that the peer has announced anew because it was listed without its stamp. Any liar can leave that out, so it does so once.
	restamped bool
}

// Doubt has a peer that serves find out soon whether others list it.
func (a *Announcer) Doubt() {
	r := &a.review
	r.gap = firstReview
	dueSoon := r.timer.Running() && a.env.Left(&r.timer) <= r.gap
	if a.serves() && !dueSoon {
		a.env.Reset(&r.timer, r.gap)
	}
}

func (a *Announcer) reviewListing() {
	if !a.Listed() {
		a.announce(true)
		return
	}
	r, self := &a.review, a.env.Self.Position
	r.gap = min(2*r.gap, lastReview)
	a.env.Reset(&r.timer, a.env.Jitter(min(r.gap, unconfirmedReview)))
	if a.ep.Defers() {
		return
	}
	for _, c := range a.referees() {
		sync := &wire.Sync{Range: keyspace.Range{First: self, Last: self}}
		a.ep.Call(a.ep.TableJob(), c, sync, rpc.ReplyWait, func(reply *wire.Packet) {
			if synced, ok := rpc.BodyOf[*wire.Synced](reply); ok && synced.Covers && a.Listed() {
				a.compare(c, synced.Announcements)
			}
		})
	}
}

// referees draws two neighbours and one other member of the zone, or bootstrap peers for want of those.
func (a *Announcer) referees() (referees []wire.Contact) {
	m := a.members
	for e := range m.Live(&m.Zone.Roster, a.env.Self.Position) {
		if referees = a.including(referees, e); len(referees) == HomeSize {
			break
		}
	}
	referees = env.Draw(a.env.Rand, referees, 2)
	if e, ok := m.Draw(&m.Zone.Roster); ok {
		referees = a.including(referees, e)
	}
	if len(referees) == 0 {
		return a.gossip.book.sample(a.gossip.book.given, 2)
	}
	return referees
}

// compare takes what a referee lists at our position.
func (a *Announcer) compare(referee wire.Contact, shown []wire.Announcement) {
	i := slices.IndexFunc(shown, func(s wire.Announcement) bool { return s.ID == a.env.Self })
	if i < 0 {
		a.tell(referee)
		return
	}
	r := &a.review
	ours, _ := a.members.Get(a.env.Self.Position)
	switch theirs, date := shown[i], dateOf(shown[i].Position, shown[i].Epoch); {
	case date < ours.date:
		a.tell(referee)
	case theirs.Addrs == a.addrs && (theirs.Stamp == a.env.Stamp || r.restamped):
		a.env.Reset(&r.timer, a.env.Jitter(r.gap))
	case !a.members.premature(date) && Authentic(theirs, a.env.Network, a.env.Verify):
		// An earlier life signed that, and its disk is lost. Only a later date can take its place.
		a.spent, r.restamped = date, r.restamped || theirs.Addrs == a.addrs
		a.announce(true)
	}
}
