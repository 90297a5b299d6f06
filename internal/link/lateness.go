package link

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// A contact's reply still shows that it is there for lateFor after it was given
	// up on. maxOverdue bounds the requests that are remembered for that.
	lateFor, maxOverdue = 15 * time.Second, 256
	// ShowsLate is how long it takes for enough of them to have come.
	ShowsLate = 8 * time.Second
	// tooLate is a larger share of contacts than Sybils who stall could be.
	tooLate = 0.4
)

// A Request is one that was sent.
type Request struct {
	ID    uint64
	To    wire.Contact
	Asked time.Time
}

// Lateness tells contacts that are slow from those that are gone.
type Lateness struct {
	overdue []*Request
	// share is how many of the latest replies from contacts were late.
	share float64
}

// Slow reports whether so many replies are late that the fault must be ours, or the network's.
func (l *Lateness) Slow() bool { return l.share > tooLate }

// Await remembers a request to a contact that has been given up on.
func (l *Lateness) Await(r Request) {
	// If the newest pushed the oldest out, a flood would be forgotten before its replies came.
	if len(l.overdue) < maxOverdue {
		l.overdue = append(l.overdue, &r)
	}
}

// Overdue returns the awaited request with the given ID, if there is one.
func (l *Lateness) Overdue(id uint64) (Request, bool) {
	for _, r := range l.overdue {
		if r.ID == id {
			return *r, true
		}
	}
	return Request{}, false
}

// Replied takes a contact's reply to a request, which is late if that was awaited.
func (l *Lateness) Replied(now time.Time, id uint64) {
	awaited := len(l.overdue)
	l.overdue = slices.DeleteFunc(l.overdue, func(r *Request) bool { return r.ID == id })
	switch {
	case len(l.overdue) < awaited:
		l.share += (1 - l.share) / 32
	case awaited < maxOverdue: // Otherwise late ones are being missed, so timely ones do not count.
		l.share -= l.share / 32
	}
	l.Expire(now)
}

// Expire forgets the requests that are too old.
func (l *Lateness) Expire(now time.Time) {
	for len(l.overdue) > 0 && now.Sub(l.overdue[0].Asked) > ReplyWait+lateFor {
		l.overdue = slices.Delete(l.overdue, 0, 1)
	}
	if len(l.overdue) == 0 {
		l.overdue = nil
	}
}
