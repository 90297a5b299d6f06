// Package outage tells an outage from churn, and remembers the contacts that fell silent
// together. They may be across a partition, and if nobody kept trying them, it would
// never heal.
package outage

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// Churn takes a tenth of the neighbours in this long. It does not explain the
	// loss of more than one in unexplained.
	lately, unexplained = 20 * time.Minute, 6
	// MaxLost bounds the contacts that are remembered.
	MaxLost = 64
	// They are tried often for keenFor, and now and then for lostFor.
	keenFor, lostFor = time.Hour, 30 * 24 * time.Hour
	// unnoticed is how long an outage may go on before anyone is lost.
	unnoticed = time.Minute
)

// A Memory is one peer's. The zero value has lost nobody.
type Memory struct {
	// dropped are the neighbours that lately were, until they are too many for churn.
	dropped []departure
	// lost are those that were too many, the latest last.
	lost []wire.Contact
	// began is when the first was lost, or zero once the outage is over, and lostAt
	// when the last was.
	began, lostAt time.Time
}

type departure struct {
	wire.Contact
	at time.Time
}

// Drop takes a neighbour that has left the table, where so many others remain. If churn
// does not explain that, it returns all who lately left, for the caller to Lose.
func (m *Memory) Drop(now time.Time, c wire.Contact, remaining int) (lost []wire.Contact) {
	m.expire(now)
	m.dropped = append(m.dropped, departure{c, now})
	n := len(m.dropped)
	tooMany, ongoing := unexplained*n > n+remaining || n == MaxLost, m.Quiet(now) < time.Minute
	if !tooMany && !ongoing {
		return nil
	}
	lost, m.dropped = m.Dropped(), nil
	return lost
}

// Dropped returns the neighbours who lately left, and were taken for churn.
func (m *Memory) Dropped() (dropped []wire.Contact) {
	for _, d := range m.dropped {
		dropped = append(dropped, d.Contact)
	}
	return dropped
}

func (m *Memory) expire(now time.Time) {
	m.dropped = slices.DeleteFunc(m.dropped, func(d departure) bool { return now.Sub(d.at) > lately })
}

// Lose remembers c, in place of one drawn at random if there is no room.
func (m *Memory) Lose(now time.Time, c wire.Contact, random *rand.Rand) {
	before := len(m.lost)
	m.lost = slices.DeleteFunc(m.lost, func(lost wire.Contact) bool { return lost == c })
	// A peer that is alone greets the same dead for ever, and must get to see that it is.
	if len(m.lost) == before {
		m.lostAt = now
	}
	if len(m.lost) == MaxLost {
		i := random.IntN(MaxLost)
		m.lost = slices.Delete(m.lost, i, i+1)
	}
	m.lost = append(m.lost, c)
	if m.began.IsZero() {
		m.began = now
	}
}

// Find takes a peer that has answered, and reports whether it was lost.
func (m *Memory) Find(key identity.Key) bool {
	before := len(m.lost)
	m.dropped = slices.DeleteFunc(m.dropped, func(d departure) bool { return d.Key == key })
	m.lost = slices.DeleteFunc(m.lost, func(lost wire.Contact) bool { return lost.Key == key })
	return len(m.lost) < before
}

// Lost returns those who are still lost, the latest last.
func (m *Memory) Lost() []wire.Contact { return m.lost }

// Quiet returns for how long nobody has been lost.
func (m *Memory) Quiet(now time.Time) time.Duration { return now.Sub(m.lostAt) }

// Recent reports whether the network may still show the marks of an outage.
func (m *Memory) Recent(now time.Time) bool { return m.Quiet(now) < keenFor }

// Tick returns how many of the lost to try this time. In the end it gives up on them.
func (m *Memory) Tick(now time.Time) (tries int) {
	m.expire(now)
	switch {
	case m.Recent(now):
		return 2 + len(m.lost)/8
	case m.Quiet(now) < lostFor:
		return 2
	}
	m.lost = nil
	return 0
}

// Since returns the earliest that the outage can have begun.
func (m *Memory) Since() time.Time { return m.began.Add(-unnoticed) }

// End ends the outage if so many have come back that they cannot only have been
// stalling, and reports whether it did.
func (m *Memory) End(back, neighbours int) bool {
	if m.began.IsZero() || 8*back < min(len(m.lost), neighbours) {
		return false
	}
	m.began = time.Time{}
	return true
}
