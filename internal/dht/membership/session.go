package membership

import (
	"errors"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A session pulls one slice from one partner, a datagram at a time.
type session struct {
	list     *List
	partner  wire.Contact
	rest     keyspace.Range
	since    unix
	deadline time.Time
	news     int
	// first is where rest began.
	first keyspace.Point
	// listed is how long the list was then.
	listed int
	// visit says that no other partner can take this one's place, so it is waited for even if it is slow.
	visit bool
	// continued says that the partner has sent a page, and has more.
	continued bool
}

// pulled is how a session ended. Unless it finished, rest is still to be compared.
type pulled struct {
	replied, answered, finished bool
	rest                        keyspace.Range
	news                        int
}

func (g *Gossip) pull(s session, done func(pulled)) {
	if !s.continued {
		s.first, s.listed = s.rest.First, s.list.Len()
	}
	g.env.After(g.pace.ReserveN(g.env.Now(), 1).DelayFrom(g.env.Now()), func() {
		wait := 2 * g.ep.Gauge.FullPatience()
		if s.visit {
			wait = max(wait, rpc.ReplyWait)
		}
		g.ep.Call(g.ep.TableJob(), s.partner, g.request(s), wait, func(reply *wire.Packet) {
			synced, ok := rpc.BodyOf[*wire.Synced](reply)
			if !ok {
				done(pulled{replied: reply != nil || s.news > 0, rest: s.rest, news: s.news})
				return
			}
			news, unstamped := g.take(synced)
			if s.news += news; news > 0 {
				g.grown(s, min(max(synced.Through, s.first), s.rest.Last))
			}
			more := s.rest.Has(synced.Through) && synced.Through < s.rest.Last
			if more {
				s.rest.First, s.continued = synced.Through+1, true
			}
			// Those whom we will not list are sent every time, and must not hide the members after them.
			useful := news+unstamped > 0
			if more && useful && g.env.Now().Before(s.deadline) {
				g.pull(s, done)
				return
			}
			done(pulled{replied: true, answered: true, finished: synced.Covers && (!more || !useful), rest: s.rest, news: s.news})
		})
	})
}

func (g *Gossip) request(s session) *wire.Sync {
	// A slice may have grown since it was cut. What is left out is only sent again.
	heads := s.list.heads(make([]head, 0, sliceSize*5/4), s.rest, s.since)
	known := newFilter(len(heads), g.env.Rand.Uint32())
	if s.continued {
		// No padding pays for this one. With two bytes an entry it is wrong about 1 in 400.
		known.bits = known.bits[:min(len(known.bits), 2*len(heads))]
	}
	for _, h := range heads {
		known.add(h)
	}
	return &wire.Sync{
		Range: s.rest, Column: uint8(s.list.columnBits), Since: uint32(s.since), Continued: s.continued,
		Salt: known.salt, Filter: known.bits,
	}
}

// take lists what a reply has. It returns how much of that was news, and how much would have been but for a raise.
// It stops at the first forgery, so a liar costs one failed check.
func (g *Gossip) take(synced *wire.Synced) (news, unstamped int) {
	for _, r := range synced.Renewals {
		if g.members.Renew(r) {
			news++
		}
	}
	for _, a := range synced.Announcements {
		switch fresh, err := g.members.Admit(a); {
		case errors.Is(err, errUnstamped):
			unstamped++
		case err != nil:
			return 0, 0
		case fresh:
			news++
		}
	}
	return news, unstamped
}
