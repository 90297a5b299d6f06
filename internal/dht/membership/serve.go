package membership

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// scanTime is what it costs to look at one entry.
const scanTime = 10 * time.Nanosecond

// ServeSync gives the asker the announcements that it lacks, in order of position, as far as there is room.
func (m *Members) ServeSync(q *rpc.Inquiry, sync *wire.Sync) {
	reply := &wire.Synced{Covers: true, Through: sync.Range.Last}
	entries := m.Zone.In(sync.Range)
	switch {
	case sync.Lapsed:
		entries = m.Lately(sync.Range)
	case m.Zone.within.Covers(sync.Range):
	case m.shape.ZoneBits > 0 && SameColumn(q.Position, m.env.Self.Position, min(int(sync.Column), m.Column.columnBits)):
		// If the asker's column is wider than ours, other partners have the rest. Were we to say
		// that we do not cover it, only liars would ever finish a slice.
		entries = m.Column.In(sync.Range)
	default:
		reply.Covers = false
	}

	oldest := max(unix(sync.Since), lapsedBy(m.env.Now())+1)
	if sync.Lapsed {
		oldest = 0
	}
	known, room, scanned := filter{sync.Filter, sync.Salt}, q.Room-wire.EmptySyncedSize, 0
	for e := range entries {
		scanned++
		if e.date < oldest || !SameColumn(e.Position, q.Position, int(sync.Column)) || known.has(e) {
			continue
		}
		if !add(reply, e, sync.Since > 0, &room) {
			reply.Through = e.Position - 1
			break
		}
	}
	m.env.Spend(time.Duration(scanned) * scanTime)
	q.Reply(reply)
}

// add puts e in reply, as a renewal if brief allows it, and reports whether there was room.
func add(reply *wire.Synced, e Entry, brief bool, room *int) bool {
	if brief && e.body[renewalsAt] > 0 {
		if *room -= wire.RenewalSize; *room >= 0 {
			reply.Renewals = append(reply.Renewals, wire.Renewal{Position: e.Position, Link: e.link()})
		}
		return *room >= 0
	}
	a := e.Announcement()
	if *room -= a.Size(); *room >= 0 {
		reply.Announcements = append(reply.Announcements, a)
	}
	return *room >= 0
}
