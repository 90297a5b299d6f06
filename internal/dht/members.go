package dht

import (
	"iter"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Sighting is a sign of another peer's life: an announcement, which may have lapsed, a heartbeat or a visit.
type Sighting struct {
	// Contact has no address if the peer is not worth asking, or has none in an IP version that this one has.
	wire.Contact
	At time.Time
	// Announced are where it has said that strangers reach it. A heartbeat has none.
	Announced [2]netip.AddrPort
}

// Sightings yields all that the peer has. One peer may have several.
func (p *Peer) Sightings() iter.Seq[Sighting] {
	return func(yield func(Sighting) bool) {
		for _, r := range []*membership.Roster{&p.roll.Zone.Roster, &p.roll.Column.Roster, &p.roll.Lapsed} {
			for e := range r.In(keyspace.All) {
				s := Sighting{wire.Contact{ID: e.ID()}, p.lastSign(e), e.Addrs()}
				if c, ok := p.roll.Contact(e); ok && e.Live(p.env.Now()) {
					s.Contact = c
				}
				if !yield(s) {
					return
				}
			}
		}
		for c, at := range p.witness.Heard() {
			if !yield(Sighting{Contact: c, At: at}) {
				return
			}
		}
		if p.roll.clients != nil {
			p.roll.clients.Met(func(key identity.Key, at time.Time) bool {
				return yield(Sighting{Contact: wire.Contact{ID: identity.ID{Key: key}}, At: at})
			})
		}
	}
}

// repliesKept is the most members among whom each reply is noted. Among more, few are asked between two renewals.
const repliesKept = 256

// noteReply takes an authentic one.
func (p *Peer) noteReply(from keyspace.Point) {
	if p.roll.Zone.Len() <= repliesKept {
		p.lastReplies.Put(from, p.env.Now().Unix())
	}
}

// lastSign returns a time at or after which a member has surely run.
func (p *Peer) lastSign(e membership.Entry) time.Time {
	at := e.Date()
	if e.Announcement().Renewals == 0 {
		at = at.Add(-membership.RenewalPeriod) // A new announcement is dated ahead, and a renewal is not.
	}
	replied, _ := p.lastReplies.Get(e.Position)
	return time.Unix(max(at.Unix(), replied), 0)
}

// Identify asks some peers which release they run. The result has the Releases of those who answer, also if it is
// aborted.
func (p *Peer) Identify(now time.Time, peers []wire.Contact) Call {
	c := p.open(now, wire.ForTable)
	releases := map[identity.Key]string{}
	var asking *rpc.Fanout
	end := func(error) {
		asking.Close()
		p.calls.tell(c, Result{Releases: releases})
	}
	review := func() {
		if !asking.Waiting() {
			end(nil)
		}
	}
	asking = p.ep.Fanout(&c.job, review)
	c.stop, c.abort = asking.Close, end
	wait := min(2*p.ep.Gauge.FullPatience(), rpc.ReplyWait/2)
	for _, peer := range peers {
		asking.Ask(peer, &wire.Identify{}, wait, func(reply *wire.Packet, _ bool) {
			if m, ok := rpc.BodyOf[*wire.Identified](reply); ok {
				releases[peer.Key] = string(m.Release)
			}
		})
	}
	p.env.After(0, review) // There may be nobody to ask.
	p.env.RunDue()
	return c.id
}
