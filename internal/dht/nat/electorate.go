package nat

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// Polls draw the members who are live by our clock, so the clock that is on trial picks its own voters. If it is hours
// fast, those are only the peers who share the error. This file gives a say to the members who have lapsed by it.

// aloneFor is how long a few peers who agree on the time, and have lost most others, must go unrefused. They may be one household whose link is down.
const aloneFor = 150 * time.Minute

// A rollCall is what lapsed members have made of our clock since it last jumped.
type rollCall struct {
	began time.Time
	// called counts the pings that are over, and refused those that were turned away for their date.
	called, refused int
	// carried says that the voters have been found to speak for the network.
	carried bool
}

// callLapsed pings a member who has lapsed, if the polls' verdict waits for that.
func (m *Monitor) callLapsed() {
	c := m.clock
	if !c.awaitsLapsed() {
		return
	}
	e, ok := m.members.Draw(&m.members.Lapsed)
	if !ok {
		m.judgeClock()
		return
	}
	to, _ := m.members.Contact(e)
	m.ep.Poll(to, rpc.ReplyWait, func(reply *wire.Packet) {
		if c.lapsed.called++; reply != nil && !reply.Busy && !m.sameTime(reply.Clock) {
			c.lapsed.refused++
		}
		m.judgeClock()
	})
}

// votersAreMost reports whether the live members outnumber those of the lapsed who may have another time.
func (m *Monitor) votersAreMost() bool {
	c := m.clock
	r := c.lapsed
	live, lapsed := m.members.Census()
	if len(c.refusers) > max(live, len(c.sharers)) {
		return false // Where the list is empty, one or two peers have cast all the votes.
	}
	if lapsed == 0 || live > lapsed {
		return true
	}
	silenceCounts := (live >= membership.HomeSize || m.env.Since(r.began) > aloneFor) && !m.members.Depleted(1)
	return silenceCounts && r.called >= lead && live*r.called > lapsed*r.refused
}

// votersAreRefused reports whether more peers refuse our time than are live by it. Until enough of the lapsed
// have been called to tell, that goes by the refusers who have turned up, of whom only a few are counted.
func (m *Monitor) votersAreRefused() bool {
	r := m.clock.lapsed
	live, lapsed := m.members.Census()
	if r.called < lead {
		return len(m.clock.refusers) > min(live, maxSharers)
	}
	return lapsed*r.refused > live*r.called
}
