package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// scanTime is what it costs to look at one entry.
const scanTime = 10 * time.Nanosecond

// renewalSeconds is RenewalPeriod as a difference of dates.
const renewalSeconds = renewalEpochs * epochSeconds

// ServeSync gives the asker the announcements that it lacks, in order of position, as far as there is room.
func (m *Members) ServeSync(q *rpc.Inquiry, sync *wire.Sync) {
	reply := &wire.Synced{Covers: true, Through: sync.Range.Last}
	list := &m.Zone
	switch {
	case sync.Lapsed || m.Zone.within.Covers(sync.Range):
	case m.shape.ZoneBits > 0 && SameColumn(q.Position, m.env.Self.Position, min(int(sync.Column), m.Column.columnBits)):
		// If the asker's column is wider than ours, other partners have the rest. Were we to say
		// that we do not cover it, only liars would ever finish a slice.
		list = &m.Column
	default:
		reply.Covers = false
	}

	known, room := filter{sync.Filter, sync.Salt}, q.Room-wire.EmptySyncedSize
	if sync.Continued {
		room = q.BulkRoom() - wire.EmptySyncedSize
	}
	now := unixOf(m.env.Now())
	lacked := func(h head) bool {
		if !SameColumn(h.Position, q.Position, int(sync.Column)) || known.has(h) {
			return false
		}
		// The asker may have a renewal that has yet to reach us.
		next := head{h.Position, h.date + renewalSeconds}
		return next.date > now || !known.has(next)
	}
	fits := func(e Entry) bool {
		// If the filter is wrong about that, the next one has another salt.
		hasEarlier := known.has(head{e.Position, e.date - renewalSeconds})
		fit := add(reply, e, sync.Since > 0 || hasEarlier, &room)
		if !fit {
			reply.Through = e.Position - 1
		}
		return fit
	}
	scanned := 0
	if sync.Lapsed {
		for e := range m.Lately(sync.Range) {
			if scanned++; lacked(e.head) && !fits(e) {
				break
			}
		}
	} else {
		oldest, whole := max(unix(sync.Since), lapsedBy(m.env.Now())+1), room
		scanned = list.offer(sync.Range, oldest, lacked, fits)
		firstOfRecent := oldest == unix(sync.Since) && !sync.Continued
		if firstOfRecent && room < 0 && m.crowded(list, reply.Through) {
			scanned += 2 * list.Count(sync.Range)
			reply = cmp.Or(m.aheadOfCrowd(list, sync, lacked, whole), reply)
		}
	}
	m.env.Spend(time.Duration(scanned) * scanTime)
	q.Reply(reply)
}

// aheadOfCrowd returns a first page of recent news with what a crowd would hold up, or nil if there is none. Pages go
// by position, and a new crowd takes minutes to pull. So the members who stand apart from it come first, and then the
// renewals within it. The page ends where the range begins, so those that follow leave nothing out.
func (m *Members) aheadOfCrowd(l *List, sync *wire.Sync, lacked func(head) bool, room int) *wire.Synced {
	page, oldest := &wire.Synced{Covers: true, Through: sync.Range.First}, unix(sync.Since)
	home, crowded := keyspace.Range{First: 1}, false
	inCrowd := func(h head) bool {
		if !home.Has(h.Position) {
			home, crowded = m.homeIn(l, h.Position), m.crowded(l, h.Position)
		}
		return crowded
	}
	for _, within := range []bool{false, true} {
		l.offer(sync.Range, oldest, func(h head) bool { return inCrowd(h) == within && lacked(h) }, func(e Entry) bool {
			return (within && e.renewals() == 0) || add(page, e, true, &room)
		})
	}
	if len(page.Renewals)+len(page.Announcements) == 0 {
		return nil
	}
	return page
}

// offer gives fits the members in a range that are dated oldest or later and are lacked, until one does not fit.
// It returns how many members it went past, of any date.
func (r *Roster) offer(within keyspace.Range, oldest unix, lacked func(head) bool, fits func(Entry) bool) int {
	var room [128]head
	for rest := within; ; {
		heads := r.heads(room[:0], rest, oldest)
		for _, h := range heads {
			if !lacked(h) {
				continue
			}
			if e, _ := r.Get(h.Position); !fits(e) {
				return r.Count(keyspace.Range{First: within.First, Last: h.Position})
			}
		}
		if len(heads) < len(room) || heads[len(room)-1].Position == within.Last {
			return r.Count(within)
		}
		rest.First = heads[len(room)-1].Position + 1
	}
}

// add puts e in reply, as a renewal if brief allows it, and reports whether there was room.
func add(reply *wire.Synced, e Entry, brief bool, room *int) bool {
	if brief && e.renewals() > 0 {
		if *room -= wire.RenewalSize; *room >= 0 {
			reply.Renewals = append(reply.Renewals, wire.Renewal{Position: e.Position, Link: e.link()})
		}
		return *room >= 0
	}
	a := e.Announcement()
	if len(reply.Announcements) == 1 { // Where a second is lacking, most are.
		reply.Announcements = slices.Grow(reply.Announcements, max(*room, 0)/a.Size())
	}
	if *room -= a.Size(); *room >= 0 {
		reply.Announcements = append(reply.Announcements, a)
	}
	return *room >= 0
}
