package routing

import (
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// The dead stay listed for half an hour. If every lookup found out for itself that they are dead, it would send ten times
// as much as usual, just when few peers are left to bear that. So lookups share their tries at a member that is long gone.

const (
	// A member is long gone after so many tries in a row. At 30% loss each way, that befalls a live one once in 800 times.
	longGone = 10
	// It is then tried once in retryGap, so a member that comes back is heard again within that time.
	retryGap = 5 * time.Second
)

// tries are those that have been made in vain at one member, in one way.
type tries struct {
	failed int32
	// last is when one was last booked, in seconds since the Table was made.
	last int32
}

// take reports whether a try is due, and if so books it.
func (s *tries) take(now time.Duration) bool {
	if s.failed >= longGone && now < time.Duration(s.last)*time.Second+retryGap {
		return false
	}
	s.last = int32(now / time.Second)
	return true
}

// MayAsk reports whether a reader should send a request to c. If not, another has just been sent, and c counts as silent.
func (t *Table) MayAsk(c wire.Contact) bool {
	s, _ := t.silent.Get(c.Position)
	if s.direct.failed < longGone || !t.Silent(c.Position) || !t.listed(c) {
		return true
	}
	due := s.direct.take(t.env.Since(t.made))
	t.silent.Put(c.Position, s)
	return due
}

// MayFetch is MayAsk for asking a silent member through others. A try counts as failed until Fetched, so those of one second count once.
func (t *Table) MayFetch(position keyspace.Point) bool {
	if !t.Silent(position) {
		return true
	}
	s, _ := t.silent.Get(position)
	last := s.relayed.last
	due := s.relayed.take(t.env.Since(t.made))
	if s.relayed.last > last {
		s.relayed.failed = min(s.relayed.failed+1, longGone)
	}
	t.silent.Put(position, s)
	return due
}

// Fetched takes a member for whom another has passed on an answer. It may be blocked from us alone.
func (t *Table) Fetched(position keyspace.Point) {
	if s, ok := t.silent.Get(position); ok {
		s.relayed = tries{}
		t.silent.Put(position, s)
	}
}
