package lease

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/ledger"
)

// This file orders a program's words. Calls are handled side by side, and some wait long for a check. So each change
// names the place of the call that it goes by, and is refused if the program has since said something else.

// maxEnds is how many stops are remembered at least. That is more than there can be calls which wait.
const maxEnds = 16_384

// A holder is one program under one key.
type holder struct {
	key    lanternway.Key
	door   Door
	client string
}

func (t *Table) noteEnd(h holder, place uint64) {
	if last, _ := t.ends.Get(h); place > last {
		t.ends.Put(h, place)
	}
}

func (t *Table) isOvertaken(b ledger.Book, key lanternway.Key, l Lease) bool {
	return l.Place > 0 && t.lastPlace(b, holder{key, l.Door, l.Client}) > l.Place
}

// lastPlace returns that of the latest call that has been heeded, or zero.
func (t *Table) lastPlace(b ledger.Book, h holder) uint64 {
	last, _ := t.ends.Get(h)
	for _, o := range b.Row(recordKey(h.key)).Word(h.door.writer()).Offers {
		if m, _ := o.Memo.(memo); o.Client == h.client {
			last = max(last, m.place)
		}
	}
	return last
}

// stands reports whether h is still held, and its program has said nothing since it was read.
func (t *Table) stands(b ledger.Book, h Held) bool {
	isIt := func(other Held) bool { return other.Client == h.Client && other.stopped == 0 }
	isHeld := slices.ContainsFunc(running(leasesIn(b.Row(recordKey(h.Key)), h.Door), b.Setting().Now), isIt)
	return isHeld && t.lastPlace(b, holder{h.Key, h.Door, h.Client}) <= h.Place
}

// Renew is Hold for a lease that was read from t, and may have been changed. It reports whether that still stood.
func (t *Table) Renew(h Held) bool {
	_, _, err := t.hold(h.Key, h.Lease, func(b ledger.Book) bool { return t.stands(b, h) })
	return err == nil
}

// NoteAnswer takes whether the call at h's Place has had an answer, unless there has been a later call. It takes no
// publish.
func (t *Table) NoteAnswer(h Held, isAnswered bool) {
	t.use(func(b ledger.Book, _ time.Time) {
		if h.Unanswered == isAnswered && t.stands(b, h) {
			amend(b, h, func(h *Held) { h.Unanswered = !isAnswered })
		}
	})
}

// Release ends a client's lease on key, and reports whether there was one. It is for a door that keeps no order.
// Call Sync before telling the client.
func (t *Table) Release(key lanternway.Key, d Door, client string) bool {
	return t.ReleaseBefore(key, d, client, 0)
}

// End ends a lease that was read from t, unless its program has asked for it again since.
func (t *Table) End(h Held) bool { return t.ReleaseBefore(h.Key, h.Door, h.Client, h.Place) }

// ReleaseBefore is Release for a lease whose Place is no later than the given one. Earlier calls that have yet to take
// their leases are refused.
func (t *Table) ReleaseBefore(key lanternway.Key, d Door, client string, place uint64) (released bool) {
	ends := func(h Held) bool { return h.Client == client && h.Place <= place }
	t.use(func(b ledger.Book, _ time.Time) {
		t.noteEnd(holder{key, d, client}, place)
		released = slices.ContainsFunc(leasesIn(b.Row(recordKey(key)), d), ends)
		if released {
			_ = say(b, key, d, func(leases []Held) []Held { return slices.DeleteFunc(leases, ends) }) // The row is there.
		}
	})
	return released
}
