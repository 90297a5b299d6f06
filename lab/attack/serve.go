package attack

import (
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/scenario"
)

// An inquiry is a request that is being served.
type inquiry struct {
	*wire.Packet
	from netip.AddrPort
	room int // for the reply's body
	// behaviour was drawn for this request.
	behaviour string
}

// serve answers a request. Each message has a function of its own below, and
// every behaviour that one does not mention withholds.
func (a *Attacker) serve(q inquiry) {
	q.behaviour = a.attack.Behave[a.rand.IntN(len(a.attack.Behave))]
	var body wire.Body
	switch m := q.Body.(type) {
	case *wire.Find:
		if m.Want == 0 {
			// Answering pings is what keeps an attacker in tables.
			a.reply(q, &wire.Found{})
			return
		}
		body = &wire.Found{Contacts: a.name(q, m.Point, m.Want, q.room-1)}
	case *wire.Get:
		body = a.serveGet(q, m)
	case *wire.Store:
		body = a.serveStore(q, m)
	default:
		return
	}
	if q.behaviour == scenario.Stall {
		a.stall(q, body)
	} else {
		a.reply(q, body)
	}
	a.callBack(q)
}

func (a *Attacker) serveGet(q inquiry, get *wire.Get) wire.Body {
	var records []record.Record
	show := true
	switch q.behaviour {
	case scenario.Replay:
		records = a.oldest(get)
	case scenario.Forge:
		// A forged record gives the forger away at once. A version that is only
		// claimed keeps the asker waiting for it.
		if lie := a.rand.IntN(3); lie > 0 {
			records, show = a.forgeRecords(get), lie == 1
		}
	}

	answer, room := &wire.Answer{Whole: true}, q.room-wire.EmptyAnswerSize
	records = fill(records, &room, func(record.Record) int { return wire.VersionSize })
	for _, r := range records {
		if len(answer.Page) < get.Limit {
			answer.Page = append(answer.Page, r.Version())
		} else {
			answer.Others = append(answer.Others, r.Version())
		}
	}
	records = slices.DeleteFunc(records, func(r record.Record) bool { return !show || slices.Contains(get.Have, r.Version()) })
	answer.Records = fill(records, &room, wire.RecordSize)
	answer.Contacts = a.name(q, get.Key.Point(a.gang.network, get.Home), get.Want, room)
	return answer
}

func (a *Attacker) serveStore(q inquiry, store *wire.Store) wire.Body {
	r := store.Record
	switch {
	case q.behaviour != scenario.Forge:
		return &wire.Stored{Receipt: r.Acknowledge(a.gang.network, a.keys)}
	case a.rand.IntN(2) == 0:
		return &wire.Stored{Receipt: a.alter(r).Acknowledge(a.gang.network, a.keys)}
	}
	return &wire.Superseded{By: a.alter(r)}
}

// oldest returns the oldest versions that the gang has of the records asked for.
func (a *Attacker) oldest(get *wire.Get) []record.Record {
	records := a.gang.hoard.page(get.Key.Point(a.gang.network, 0), get.From, wire.MaxLimit)
	if get.Limit > 0 {
		return records[:min(len(records), get.Limit)]
	}
	return slices.DeleteFunc(records, func(r record.Record) bool {
		return !slices.ContainsFunc(get.Have, func(v record.Version) bool { return v.Owner == r.Version().Owner })
	})
}

// name returns the contacts for a reply, within room bytes. None is of any help.
func (a *Attacker) name(q inquiry, point keyspace.Point, want, room int) []wire.Contact {
	g, skip := a.gang, 0
	want = min(want, keyspace.K)
	if q.behaviour == scenario.Misroute {
		skip = a.drip(q, point, want)
	}
	contacts := g.contacts(g.accomplices.nearest(point, skip, want, a.elapsed()))
	if q.behaviour == scenario.Forge {
		a.forgeContacts(point, contacts)
	}
	return fill(contacts, &room, func(c wire.Contact) int { return wire.ContactSize(c.Addr) })
}

// drip returns how many of the accomplices closest to point a misrouter holds
// back. Naming the closest ends a path in the wrong place, and a drip keeps it
// from ending. No attacker can tell which hurts a search more, so half get the
// one and half the other, and all attackers treat a search alike.
func (a *Attacker) drip(q inquiry, point keyspace.Point, want int) int {
	const odd = 0x9e3779b97f4a7c15
	way, _ := bits.Mul64(uint64(q.Position^point)*odd, 4)
	if way < 2 {
		return 0
	}
	closer := a.gang.accomplices.rank(point, a.self.Position)
	skip := max(closer-want, 0)
	if way == 2 {
		// One bit a hop still looks like progress.
		return min(skip, closer/2)
	}
	return skip
}

// patiences are the times after which an asker gives up: when a search goes on
// without a peer, and when its reply is no longer taken.
var patiences = []time.Duration{time.Second, 3 * time.Second}

const (
	// stallMargin is how long before the asker gives up a stalled reply arrives.
	stallMargin = 30 * time.Millisecond
	// maxStalled bounds the replies held back. Any more are never sent.
	maxStalled = 256
)

type stalledReply struct {
	due  time.Time
	to   inquiry
	body wire.Body
}

// stall sends a reply at the last moment, or never.
func (a *Attacker) stall(q inquiry, body wire.Body) {
	choice := a.rand.IntN(len(patiences) + 1)
	if choice == len(patiences) || len(a.stalled) == maxStalled {
		return
	}
	wait := patiences[choice] - stallMargin
	// The plan has the round trip that an attacker could measure with a ping.
	if asker, ok := a.gang.honest.at(q.Position); ok {
		wait -= 2 * a.gang.cfg.Plan.Links.Delay(asker, a.id)
	}
	due := a.now.Add(max(wait, 0))
	i, _ := slices.BinarySearchFunc(a.stalled, due, func(s stalledReply, t time.Time) int { return s.due.Compare(t) })
	a.stalled = slices.Insert(a.stalled, i, stalledReply{due, q, body})
}

// fill returns the first items that fit in room, and takes their size from it.
func fill[T any](items []T, room *int, size func(T) int) []T {
	for i, item := range items {
		if size(item) > *room {
			return items[:i]
		}
		*room -= size(item)
	}
	return items
}
