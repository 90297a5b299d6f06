package peer

import (
	"cmp"
	"container/heap"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/limit"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// The backlog is all publishing that no caller waits for: what was entrusted to
// the peer, renewals, and second tries. journal/archivist.md has the figures.
const (
	// backlogGap is the least time between two publishes, after a burst of
	// backlogBurst. Neighbouring keys go to the same holders, and this takes less
	// than half of what their gates allow one source.
	backlogGap, backlogBurst = 3 * time.Millisecond, 500 * time.Millisecond
	// The backlog may take one part in backlogShare of the upload cap. A publish
	// sends offerBytes at the least.
	backlogShare, offerBytes = 2, 8 << 10
	// reuse is for how long the walk for one key serves for the keys beside it.
	reuse = 20 * time.Second
)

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

type backlog struct {
	queue   queue
	running int
	timer   timer.Timer
	// pace is run up by each publish, and by the requests sent since the last. The
	// peer's counters will not do for those, since they take a stranger's word for
	// the purpose of a reply.
	pace   limit.Debt
	unpaid Traffic
	// trail is the latest walk.
	trail *trail
}

// A turn is where a record stands in the queue.
type turn struct {
	// by is roughly when it lapses, so that many are equal and go by point.
	by      int64
	place   int32 // plus one
	urgency urgency
}

// enqueue has o published when its turn comes. If its timer still runs by then,
// it is not due, and the version that it has is offered once more.
func (p *Peer) enqueue(o *own) {
	p.dequeue(o)
	switch {
	case o.Key.Kind == record.Address:
		o.turn = turn{urgency: ownAddress}
	case o.lapses > p.now.UnixMilli():
		o.turn = turn{urgency: lapsing, by: time.UnixMilli(o.lapses).Truncate(cmp.Or(o.Lifetime/6, time.Hour)).UnixMilli()}
	default:
		o.turn = turn{urgency: absent}
	}
	heap.Push(&p.backlog.queue, o)
	p.recount(o)
	p.timers.Set(&p.backlog.timer, p.now)
}

func (p *Peer) dequeue(o *own) {
	if o.turn.place > 0 {
		heap.Remove(&p.backlog.queue, int(o.turn.place)-1)
	}
	p.recount(o)
}

// publishNext begins as much as the pace allows, and comes back for the rest.
func (p *Peer) publishNext() {
	b := &p.backlog
	for len(b.queue) > 0 && b.running < window[b.queue[0].turn.urgency] {
		o := b.queue[0]
		if wait := b.pace.Owed(p.now) - backlogBurst; wait > 0 && o.turn.urgency != ownAddress {
			p.timers.Set(&b.timer, p.now.Add(wait))
			return
		}
		// What was sent before a pause has been paid for by the pause.
		bytes := offerBytes
		if b.pace.Owed(p.now) > 0 {
			bytes = max(bytes, int(b.unpaid.Bytes))
		}
		b.unpaid = Traffic{}
		b.pace.Spend(p.now, max(backlogGap, backlogShare*p.pacing.uplink.Takes(bytes)))
		p.begin(o)
	}
	if len(b.queue) > 0 {
		return
	}
	// An idle peer keeps neither the queue's memory nor a walk that is too old.
	if b.queue = nil; b.trail != nil && p.now.Sub(b.trail.began) < reuse {
		p.timers.Set(&b.timer, b.trail.began.Add(reuse))
	} else {
		b.trail = nil
	}
}

func (p *Peer) begin(o *own) {
	b := &p.backlog
	b.running++
	c := p.newCall(wire.ForRenewal, PublishTime, func(Result) {
		b.running--
		p.timers.Set(&b.timer, p.now)
	})
	if p.dequeue(o); o.saved && o.timer.Running() && o.timer.At().After(p.now) {
		p.locate(&publishing{call: c, own: o, intent: o.Intent, began: p.now, record: o.record})
	} else {
		p.publish(c, o, o.Intent)
	}
}

// A trail is a walk that the backlog's next keys may share, if they live nearby.
type trail struct {
	point keyspace.Point
	began time.Time
	// followers wait for it to end. at is then where it led, if that was an
	// ordinary home.
	followers []*publishing
	over      bool
	at        *location
}

// lead opens pub's walk to followers, and returns what to call at its end.
func (p *Peer) lead(pub *publishing) func(location) {
	t := &trail{point: pub.own.point, began: p.now}
	if pub.call.purpose == wire.ForRenewal && !pub.alone {
		p.backlog.trail = t
	}
	pub.alone = true
	return func(at location) {
		if t.over = true; at.Walk != nil && !at.Cramped() {
			t.at = &at
		}
		for _, follower := range t.followers {
			p.shareWalk(follower, t)
		}
		t.followers = nil
	}
}

// follow reports whether the latest walk will do for pub, and if so sees to it.
func (p *Peer) follow(pub *publishing) bool {
	t := p.backlog.trail
	if t == nil || pub.call.purpose != wire.ForRenewal || pub.alone || t.over && t.at == nil ||
		p.now.Sub(t.began) >= reuse || t.point.To(pub.own.point) >= p.survey.radius/4 {
		return false
	}
	if pub.alone = true; t.over {
		p.shareWalk(pub, t)
	} else {
		t.followers = append(t.followers, pub)
	}
	return true
}

func (p *Peer) shareWalk(pub *publishing, t *trail) {
	switch o := pub.own; {
	case pub.call.over:
	case pub.record.IsZero() && o.latest != pub:
		p.end(pub.call, notSaved(errOvertaken))
	case t.at == nil || len(o.waiting) > 0:
		p.locate(pub)
	case o.restored && pub.record.IsZero():
		p.inquire(pub, location{Walk: t.at.Walk, point: o.point, began: t.began})
	default:
		p.issue(pub, location{Walk: t.at.Walk, point: o.point, began: t.began})
	}
}

// queue is a heap. Keys that have failed come after those that have not, so that
// they cannot hold up the rest.
type queue []*own

func (q *queue) Len() int { return len(*q) }

func (q *queue) Less(i, j int) bool {
	a, b := (*q)[i], (*q)[j]
	return cmp.Or(cmp.Compare(a.turn.urgency, b.turn.urgency), cmp.Compare(a.turn.by, b.turn.by),
		cmp.Compare(a.backoff, b.backoff), cmp.Compare(a.point, b.point)) < 0
}

func (q *queue) Swap(i, j int) {
	s := *q
	s[i], s[j] = s[j], s[i]
	s[i].turn.place, s[j].turn.place = int32(i+1), int32(j+1)
}

func (q *queue) Push(x any) {
	o := x.(*own)
	*q = append(*q, o)
	o.turn.place = int32(len(*q))
}

func (q *queue) Pop() any {
	s, last := *q, len(*q)-1
	o := s[last]
	s[last], o.turn.place, *q = nil, 0, s[:last]
	return o
}
