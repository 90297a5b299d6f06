package routing

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// The dead stay listed for half an hour. If every lookup found out for itself that they are dead, it would send ten times
// as much as usual, just when few peers are left to bear that. So lookups share their tries at a member that is long gone.

const (
	// A member is long gone after so many tries in a row. At 30% loss each way, that befalls a live one once in 800 times.
	longGone = 10
	// It is then tried once in retryGap while there is budget for that, and once in longestGap in any case.
	// So a member that comes back is heard again well within the minute after which it must be.
	retryGap, longestGap = 5 * time.Second, 30 * time.Second
	// The budget is one part in goneShare of the upload cap, and a try takes about tryBytes of it.
	goneShare, tryBytes = 20, 400
	// A higher cap than the default buys no more, since the relays have caps too. That takes byteTime for each byte.
	byteTime = 10 * time.Microsecond
)

// tries are those that have been made in vain at one member, in one way.
type tries struct {
	failed int32
	// last is when one was last booked, in seconds since the Table was made.
	last int32
}

// take reports whether a try at a member is due, which takes so many requests, and if so books it.
func (t *Table) take(s *tries, requests int) bool {
	now := t.env.Since(t.made)
	if last := time.Duration(s.last) * time.Second; s.failed >= longGone {
		// Once one of them is back, the others may be too.
		mustTry := now >= last+longestGap || last < t.returned
		if now < last+retryGap || (!mustTry && t.spent > now+retryGap) {
			return false
		}
		cost := goneShare * time.Duration(requests) * max(t.Takes(tryBytes), tryBytes*byteTime)
		t.spent = min(max(t.spent, now)+cost, now+longestGap)
	}
	s.last = int32(now / time.Second)
	return true
}

// Gone reports whether a listed member has missed more requests in a row than loss explains, over a longer time than
// any reply takes. Only requests that have left count, and only while silence says anything.
func (t *Table) Gone(c wire.Contact) bool {
	s, _ := t.silent.Get(c.Position)
	return s.direct.failed >= longGone && s.at-s.since >= rpc.RipeAfter && t.Silent(c.Position) && t.listed(c)
}

// MayAsk reports whether a reader should send a request to c. If not, another has just been sent, and c counts as silent.
func (t *Table) MayAsk(c wire.Contact) bool {
	s, _ := t.silent.Get(c.Position)
	if s.direct.failed < longGone || !t.Silent(c.Position) || !t.listed(c) {
		return true
	}
	due := t.take(&s.direct, 1)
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
	due := t.take(&s.relayed, 4) // Two relays are asked, and each passes that on.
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
