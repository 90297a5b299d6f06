package publish

import (
	"cmp"
	"container/heap"
	"math/bits"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// gap is the least time between two publishes, after a burst. Neighbouring keys go to
	// the same holders, and this takes less than half of what their gates allow one source.
	gap, burst = 3 * time.Millisecond, 500 * time.Millisecond
	// recordGap is the same for each record of a lot. A holder's gate lets one source have about 975 checked in a second.
	recordGap = 1100 * time.Microsecond
	// The backlog may take one part in share of the upload cap. A publish
	// sends offerBytes at the least.
	share, offerBytes = 2, 8 << 10
	// However much more urgent work there is, one turn in fairTurn goes to the less urgent.
	fairTurn = 8
	// So many offers take a few seconds of the default cap.
	mostRushed = 16
	// A record with less time left cannot wait for a lot, which may queue behind others and needs several delegates.
	imminent = Deadline / 3
	// Those that have nothing to lose go by how long they have waited, in steps so long that neighbours stay together.
	waitStep = 5 * time.Minute
	// New keys wait while the backlog has contacted more than one address in contactGap, after a burst. Some homes'
	// routers have room for only 1,024 in all.
	contactGap, contactBurst = time.Second / 3, time.Minute
)

// An Item can wait in a Queue. It keeps its own Turn, so that a long list takes no
// allocation for each entry.
type Item interface{ Turn() *Turn }

// A Turn is where an item stands in a queue. The zero value is in none.
type Turn struct {
	// by is roughly when it lapses, or else follows from when it began to wait, so that many are equal and go by point.
	by                int64
	backoff, lifetime time.Duration
	point             keyspace.Point
	place             int32 // plus one
	// count is how many it stands for.
	count   int32
	urgency urgency
}

// Queued reports whether the item is waiting.
func (t *Turn) Queued() bool { return t.place > 0 }

// isOverdue reports whether it is a new key that has waited for a whole lifetime.
func (t *Turn) isOverdue(now time.Time) bool {
	return t.urgency == absent && t.lifetime > 0 && now.Sub(time.UnixMilli(t.by)) > t.lifetime
}

// A Need is what decides an item's turn.
type Need struct {
	Kind  record.Kind
	Point keyspace.Point
	// Lapses is when the last version that reached its holders expires.
	Lapses   time.Time
	Lifetime time.Duration
	// Backoff grows with each failure. Keys that have failed come after those that
	// have not, so that they cannot hold up the rest.
	Backoff time.Duration
	// InPlace says that readers most likely get the right answer already. Asked says that a caller has spoken.
	InPlace, Asked bool
	// Renewed says that a version has reached its holders, and that there is always to be one.
	Renewed bool
	// Awaited says that someone waits for it now, and Leased that a program has asked for it.
	Awaited, Leased bool
	// Spare says that its version is saved, and that nothing shows it to be lost.
	Spare bool
}

// An urgency orders the backlog, the most urgent first.
type urgency uint8

const (
	ownAddress urgency = iota
	lapsing            // a version is out there, and will expire
	changed            // one is out there, and a caller has asked for another
	lapsed             // one was, and has expired for want of its renewal
	absent             // none is, so a wait loses nothing that was saved
	idle               // one is, and says what it should
	spare              // the same, and nothing shows it to be lost
	hurried            // a program has asked for it; these stand outside the order, and get every other turn

	urgencies = iota
)

// window is how many publishes may be in progress for one more to begin. The
// more urgent never wait for the less to end. Where no cap slows them it is wideWindow times as many, so that
// the pace is kept although each takes half a second.
var window = [...]int{
	ownAddress: 33, lapsing: 32, changed: 28, lapsed: 24, absent: 24, idle: 16, spare: 16, hurried: 32,
}

const wideWindow = 2

// A Queue orders and paces all publishing that no caller waits for: what was entrusted to a
// peer, renewals, and second tries. It goes by urgency, and then by point.
// The zero value is empty.
type Queue[T Item] struct {
	waiting [urgencies]byTurn[T]
	// counts has the sum of their counts.
	counts         [urgencies]int32
	running, begun int
	newKeysTurn    bool
	// lastHurried says that the last turn went to a hurried item.
	lastHurried bool
	// pace is run up by each publish, and by what it sends beyond offerBytes. Those that are Rushed borrow from it, and
	// inTurn is the same without them. What they owe is paid back only while no record is about to lapse.
	pace, inTurn timer.Bucket
	// contacts is run up by each new address in another zone.
	contacts timer.Bucket
}

// Len returns how many items are waiting.
func (q *Queue[T]) Len() (n int) {
	for _, count := range q.counts {
		n += int(count)
	}
	return n
}

// Pressed reports whether a program or the address record waits, a record has expired for want of its renewal,
// or one is Lapsing.
func (q *Queue[T]) Pressed(now time.Time, each time.Duration) bool {
	return q.counts[hurried]+q.counts[ownAddress]+q.counts[lapsed] > 0 || q.Lapsing(now, each)
}

// Lapsing reports whether a record may expire if the renewals go one at a time, and each takes as long as given.
func (q *Queue[T]) Lapsing(now time.Time, each time.Duration) bool {
	for _, u := range []urgency{lapsing, changed} {
		done := now.Add(time.Duration(q.counts[u]) * each)
		if len(q.waiting[u]) > 0 && q.waiting[u][0].Turn().by <= done.UnixMilli() {
			return true
		}
	}
	return false
}

// Rushed reports whether a few records are about to lapse, or are brief and have. Those wait for no other work.
// Many go at the usual pace and in lots, or none would be in time. So do a few that the cap cannot carry for long.
func (q *Queue[T]) Rushed(now time.Time) bool {
	fewWithin := func(d time.Duration) bool {
		n := q.dueBy(now.Add(d))
		return n > 0 && n <= mostRushed
	}
	return (fewWithin(Deadline) || fewWithin(imminent)) && q.pace.Owed(now) < Deadline/2
}

// dueBy counts the records that lapse soon, or are brief and have. It may stop beyond mostRushed.
func (q *Queue[T]) dueBy(soon time.Time) int {
	return q.waiting[lapsing].dueBy(soon, 0, mostRushed+1) + q.waiting[lapsed].dueBy(soon, 0, mostRushed+1)
}

func (q *Queue[T]) spend(now time.Time, d time.Duration, rushed bool) {
	q.pace.Spend(now, d)
	if !rushed {
		q.inTurn.Spend(now, d)
	}
}

// Push adds item, or gives it a new turn. It keeps its place for as long as its urgency stays the same.
func (q *Queue[T]) Push(now time.Time, item T, need Need) {
	t := Turn{urgency: absent, by: now.Truncate(waitStep).UnixMilli(), backoff: need.Backoff, lifetime: need.Lifetime, point: need.Point}
	switch {
	case need.Kind == record.Address:
		t.urgency = ownAddress
	case need.Awaited:
		t.urgency, t.by = hurried, 0 // A stranger may be behind the announces that would otherwise come first.
	case need.Leased:
		t.urgency, t.by = hurried, now.UnixMilli()
	case need.Spare:
		t.urgency = spare
	case need.InPlace:
		t.urgency = idle
	case need.Lapses.After(now):
		// One that keeps failing gives way, until it stands where it would if it had been renewed.
		failing := time.Duration(float64(need.Lifetime/2) * float64(need.Backoff) / float64(maxRetry))
		t.urgency, t.by = lapsing, roughly(now, need.Lapses.Add(failing))
		if need.Asked {
			t.urgency = changed // It would otherwise wait behind every renewal, for as long as there are any.
		}
	case need.Renewed:
		// After a sleep that is a whole library. Those that were given the shortest lives are the soonest missed.
		t.urgency, t.by = lapsed, roughly(now, now.Add(need.Lifetime/2))
	}
	if had := item.Turn(); had.Queued() && had.urgency == t.urgency {
		t.by = min(t.by, had.by)
	}
	q.Remove(item)
	q.Return(item, t, t.point, 1)
}

// Return adds an item that is not waiting, with a turn that Push once gave to others. It stands for so many of them,
// the first of which is at point.
func (q *Queue[T]) Return(item T, t Turn, point keyspace.Point, count int) {
	t.point, t.count = point, int32(count)
	q.counts[t.urgency] += t.count
	*item.Turn() = t
	heap.Push(&q.waiting[t.urgency], item)
}

// roughly returns a deadline in Unix milliseconds, rounded up by at most a quarter of the time that is left. So
// neighbours are due together, and nothing is dated before something that is really due much sooner.
func roughly(now, deadline time.Time) int64 {
	step := int64(1) << max(bits.Len64(uint64(deadline.Sub(now).Milliseconds()))-3, 0)
	return (deadline.UnixMilli()/step + 1) * step
}

// Remove takes item out if it is waiting.
func (q *Queue[T]) Remove(item T) {
	if t := item.Turn(); t.Queued() {
		waiting := &q.waiting[t.urgency]
		q.counts[t.urgency] -= t.count
		if heap.Remove(waiting, int(t.place)-1); len(*waiting) == 0 {
			*waiting = nil // An idle peer does not keep the memory.
		}
	}
}

// Next takes out the item that may begin now, which is in progress until Done. If there is
// none, it returns how long to wait for the pace, or 0 to wait for a Push or a Done.
func (q *Queue[T]) Next(now time.Time, takes func(bytes int) time.Duration) (item T, wait time.Duration, ok bool) {
	hasRoom := func(u urgency) bool {
		return q.running < window[u] || (turnTime(takes) == gap && q.running < wideWindow*window[u])
	}
	urgency := urgency(slices.IndexFunc(q.waiting[:], func(waiting byTurn[T]) bool { return len(waiting) > 0 }))
	// Changes and renewals go by their deadlines together. The changes also get the turns that are handed down.
	if urgency == lapsing && len(q.waiting[changed]) > 0 && q.waiting[changed][0].Turn().by < q.waiting[lapsing][0].Turn().by {
		urgency = changed
	}
	anyHurried := len(q.waiting[hurried]) > 0 && urgency != ownAddress
	if anyHurried && (!q.lastHurried || !hasRoom(urgency)) {
		urgency = hurried
	}
	first := urgency == ownAddress
	if !first && q.Rushed(now) {
		urgency, first = lapsing, true
		if q.waiting[lapsed].dueBy(now.Add(Deadline), 0, 1) > 0 {
			urgency = lapsed // Those that are in time would otherwise keep it lapsed.
		}
	}
	owed := q.pace.Owed(now)
	if q.dueBy(now.Add(Deadline)) > 0 {
		owed = q.inTurn.Owed(now)
	}
	switch {
	case q.Len() == 0 || !hasRoom(urgency):
		return item, 0, false
	case owed > burst && !first:
		return item, owed - burst, false
	}
	// One turn in fairTurn is handed down to the next urgency that has anyone waiting, and of those again one in fairTurn.
	if q.lastHurried = urgency == hurried; !q.lastHurried {
		q.begun++
	}
	for turn, lower := q.begun, urgency+1; urgency != ownAddress && turn%fairTurn == 0 && lower < hurried; lower++ {
		if len(q.waiting[lower]) > 0 {
			urgency, turn = lower, turn/fairTurn
		}
	}
	// Where the cap cannot carry the renewals, some have always lapsed. New keys get every other turn.
	// They get all once they have waited for a whole lifetime, unless what has lapsed is shorter-lived still. A withdrawal has no lifetime.
	if urgency == lapsed && len(q.waiting[absent]) > 0 {
		first := q.waiting[absent][0].Turn()
		overdue := first.isOverdue(now) && first.lifetime <= q.waiting[lapsed][0].Turn().lifetime
		if q.newKeysTurn = !q.newKeysTurn; q.newKeysTurn || overdue {
			urgency = absent
		}
	}
	if full := q.contacts.Forgive(now, 2*contactBurst) - contactBurst; full > 0 && q.canWait(urgency) {
		urgency = q.firstThatCannotWait()
		if urgency == urgencies {
			return item, full, false
		}
	}
	item = q.waiting[urgency][0]
	q.spend(now, turnTime(takes), first)
	q.running++
	q.Remove(item)
	return item, 0, true
}

// Soonest returns the item that is due first among those with a version to keep alive, and leaves it waiting.
func (q *Queue[T]) Soonest() (item T, ok bool) {
	for _, waiting := range q.waiting[lapsing : lapsed+1] {
		if len(waiting) > 0 && (!ok || waiting[0].Turn().by < item.Turn().by) {
			item, ok = waiting[0], true
		}
	}
	return item, ok
}

// MayJoin reports whether an item may go in another's lot, and so take some of the pace out of turn. It may not while
// a renewal waits that is far more pressing: any, if the item is new work, and else one with under half as long to go.
func (q *Queue[T]) MayJoin(now time.Time, t *Turn) bool {
	soonest, waits := q.Soonest()
	if !waits {
		return true
	}
	left := func(t *Turn) time.Duration { return max(time.UnixMilli(t.by).Sub(now), Deadline) }
	return t.urgency <= lapsed && left(t) <= 2*left(soonest.Turn())
}

// turnTime is what an item pays as it begins.
func turnTime(takes func(bytes int) time.Duration) time.Duration {
	return max(gap, share*takes(offerBytes))
}

// Carries takes how many records an item that has just begun has in its lot.
func (q *Queue[T]) Carries(now time.Time, takes func(bytes int) time.Duration, records int) {
	q.spend(now, max(time.Duration(records)*recordGap-turnTime(takes), 0), false)
}

// canWait reports whether the first item of an urgency, if any, loses nothing by waiting for room in the router.
func (q *Queue[T]) canWait(u urgency) bool {
	if len(q.waiting[u]) == 0 {
		return true
	}
	if u == hurried {
		return q.waiting[u][0].Turn().by > 0
	}
	return u >= absent
}

// firstThatCannotWait returns the most urgent of which that is not so, or urgencies.
func (q *Queue[T]) firstThatCannotWait() (u urgency) {
	for u < urgencies && q.canWait(u) {
		u++
	}
	return u
}

// Meter returns what an item that has begun is to call with the size of each datagram that it sends. So
// one that turns out dear holds the others back at once, and not only when it has ended.
func (q *Queue[T]) Meter(now func() time.Time, takes func(bytes int) time.Duration, rushed bool) func(bytes int) {
	paid := offerBytes
	return func(bytes int) {
		if paid -= bytes; paid < 0 {
			q.spend(now(), share*takes(-paid), rushed)
			paid = 0
		}
	}
}

// Refund gives back what an item has paid for and not sent. Lots are mostly cheaper than one offer.
func (q *Queue[T]) Refund(now time.Time, takes func(bytes int) time.Duration, sent int) {
	if unsent := offerBytes - max(sent, wire.MaxDatagram); unsent > 0 {
		for _, b := range []*timer.Bucket{&q.pace, &q.inTurn} {
			b.Forgive(now, max(b.Owed(now)-share*takes(unsent), 0))
		}
	}
}

// Contacted takes how many new addresses an item is about to send to.
func (q *Queue[T]) Contacted(now time.Time, addresses int) {
	q.contacts.Spend(now, time.Duration(addresses)*contactGap)
}

// Done ends one of the items in progress.
func (q *Queue[T]) Done() { q.running-- }

type byTurn[T Item] []T

// dueBy counts those from the ith down that are due by a time. It may stop once it has the most that matter.
func (h *byTurn[T]) dueBy(by time.Time, i, most int) int {
	if most <= 0 || i >= len(*h) || (*h)[i].Turn().by > by.UnixMilli() {
		return 0
	}
	n := int((*h)[i].Turn().count)
	n += h.dueBy(by, 2*i+1, most-n)
	return n + h.dueBy(by, 2*i+2, most-n)
}

func (h *byTurn[T]) Len() int { return len(*h) }

func (h *byTurn[T]) Less(i, j int) bool {
	a, b := (*h)[i].Turn(), (*h)[j].Turn()
	return cmp.Or(cmp.Compare(a.by, b.by), cmp.Compare(a.backoff, b.backoff), cmp.Compare(a.point, b.point)) < 0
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
