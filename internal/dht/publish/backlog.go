package publish

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
)

const (
	// gap is the least time between two publishes, after a burst. Neighbouring keys go to
	// the same holders, and this takes less than half of what their gates allow one source.
	gap, burst = 3 * time.Millisecond, 500 * time.Millisecond
	// The backlog may take one part in share of the upload cap. A publish
	// sends offerBytes at the least.
	share, offerBytes = 2, 8 << 10
)

// An Item can wait in a Queue. It keeps its own Turn, so that a long list takes no
// allocation for each entry.
type Item interface{ Turn() *Turn }

// A Turn is where an item stands in a queue. The zero value is in none.
type Turn struct {
	// by is roughly when it lapses, so that many are equal and go by point.
	by      int64
	backoff time.Duration
	point   keyspace.Point
	place   int32 // plus one
	urgency urgency
}

// Queued reports whether the item is waiting.
func (t *Turn) Queued() bool { return t.place > 0 }

// A Need is what decides an item's turn.
type Need struct {
	Kind  record.Kind
	Point keyspace.Point
	// Lapses is when the last version that was saved expires.
	Lapses   time.Time
	Lifetime time.Duration
	// Backoff grows with each failure. Keys that have failed come after those that
	// have not, so that they cannot hold up the rest.
	Backoff time.Duration
}

// An urgency orders the backlog, the most urgent first.
type urgency uint8

const (
	ownAddress urgency = iota
	lapsing            // a version is out there, and will expire
	absent             // none is, so a wait loses nothing that was saved
)

// window is how many publishes may be in progress for one more to begin. The
// more urgent never wait for the less to end.
var window = [...]int{ownAddress: 33, lapsing: 32, absent: 24}

// A Queue orders and paces all publishing that no caller waits for: what was entrusted to a
// peer, renewals, and second tries. It goes by urgency, and then by point.
// The zero value is empty.
type Queue[T Item] struct {
	waiting byTurn[T]
	running int
	// pace is run up by each publish, and by the unpaid bytes sent since the last.
	pace   timer.Bucket
	unpaid int
}

// Len returns how many items are waiting.
func (q *Queue[T]) Len() int { return len(q.waiting) }

// Push adds item, or gives it a new turn.
func (q *Queue[T]) Push(now time.Time, item T, need Need) {
	q.Remove(item)
	t := Turn{urgency: absent, backoff: need.Backoff, point: need.Point}
	switch {
	case need.Kind == record.Address:
		t.urgency = ownAddress
	case need.Lapses.After(now):
		t.urgency, t.by = lapsing, need.Lapses.Truncate(cmp.Or(need.Lifetime/6, time.Hour)).UnixMilli()
	}
	*item.Turn() = t
	heap.Push(&q.waiting, item)
}

// Remove takes item out if it is waiting.
func (q *Queue[T]) Remove(item T) {
	if t := item.Turn(); t.Queued() {
		heap.Remove(&q.waiting, int(t.place)-1)
	}
}

// Next takes out the item that may begin now, which is in progress until Done. If there is
// none, it returns how long to wait for the pace, or 0 to wait for a Push or a Done.
func (q *Queue[T]) Next(now time.Time, takes func(bytes int) time.Duration) (item T, wait time.Duration, ok bool) {
	if q.Len() == 0 {
		q.waiting = nil // An idle peer does not keep the memory.
		return item, 0, false
	}
	first, owed := q.waiting[0], q.pace.Owed(now)
	switch urgency := first.Turn().urgency; {
	case q.running >= window[urgency]:
		return item, 0, false
	case owed > burst && urgency != ownAddress:
		return item, owed - burst, false
	}
	// What was sent before a pause has been paid for by the pause.
	size := offerBytes
	if owed > 0 {
		size = max(size, q.unpaid)
	}
	q.unpaid = 0
	q.pace.Spend(now, max(gap, share*takes(size)))
	q.running++
	q.Remove(first)
	return first, 0, true
}

// Sent takes the bytes that an item has cost.
func (q *Queue[T]) Sent(size int) { q.unpaid += size }

// Done ends one of the items in progress.
func (q *Queue[T]) Done() { q.running-- }

type byTurn[T Item] []T

func (h *byTurn[T]) Len() int { return len(*h) }

func (h *byTurn[T]) Less(i, j int) bool {
	a, b := (*h)[i].Turn(), (*h)[j].Turn()
	return cmp.Or(cmp.Compare(a.urgency, b.urgency), cmp.Compare(a.by, b.by),
		cmp.Compare(a.backoff, b.backoff), cmp.Compare(a.point, b.point)) < 0
}

func (h *byTurn[T]) Swap(i, j int) {
	s := *h
	s[i], s[j] = s[j], s[i]
	s[i].Turn().place, s[j].Turn().place = int32(i+1), int32(j+1)
}

func (h *byTurn[T]) Push(x any) {
	item := x.(T)
	*h = append(*h, item)
	item.Turn().place = int32(len(*h))
}

func (h *byTurn[T]) Pop() any {
	last := len(*h) - 1
	item := (*h)[last]
	item.Turn().place = 0
	*h = slices.Delete(*h, last, last+1)
	return item
}
