package peer

import (
	"time"

	"github.com/lanternway/lanternway/internal/backlog"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// reuse is for how long the walk for one key serves for the keys beside it.
const reuse = 20 * time.Second

// renewing is the state of working through the backlog.
type renewing struct {
	queue backlog.Queue[*own]
	timer timer.Timer
	// trail is the latest walk.
	trail *trail
}

// Turn makes o a backlog.Item.
func (o *own) Turn() *backlog.Turn { return &o.turn }

// enqueue has o published when its turn comes. If its timer still runs by then,
// it is not due, and the version that it has is offered once more.
func (p *Peer) enqueue(o *own) {
	need := backlog.Need{Kind: o.Key.Kind, Point: o.point, Lapses: time.UnixMilli(o.lapses), Lifetime: o.Lifetime, Backoff: o.backoff}
	p.backlog.queue.Push(p.now, o, need)
	p.recount(o)
	p.timers.Set(&p.backlog.timer, p.now)
}

func (p *Peer) dequeue(o *own) {
	p.backlog.queue.Remove(o)
	p.recount(o)
}

// publishNext begins as much as the pace allows, and comes back for the rest.
func (p *Peer) publishNext() {
	b := &p.backlog
	o, wait, ok := b.queue.Next(p.now, p.pacing.uplink)
	for ok {
		p.begin(o)
		o, wait, ok = b.queue.Next(p.now, p.pacing.uplink)
	}
	switch {
	case wait > 0:
		p.timers.Set(&b.timer, p.now.Add(wait))
	case b.queue.Len() > 0:
	case b.trail != nil && p.now.Sub(b.trail.began) < reuse:
		p.timers.Set(&b.timer, b.trail.began.Add(reuse))
	default:
		b.trail = nil // An idle peer does not keep a walk that is too old.
	}
}

func (p *Peer) begin(o *own) {
	b := &p.backlog
	c := p.newCall(wire.ForRenewal, PublishTime, func(Result) {
		b.queue.Done()
		p.timers.Set(&b.timer, p.now)
	})
	p.recount(o)
	if o.saved && o.timer.Running() && o.timer.At().After(p.now) {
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
		t.over = true
		if at.Walk != nil && !at.Cramped() {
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
	if t == nil || pub.call.purpose != wire.ForRenewal || pub.alone {
		return false
	}
	failed, stale := t.over && t.at == nil, p.now.Sub(t.began) >= reuse
	if failed || stale || t.point.To(pub.own.point) >= p.survey.radius/4 {
		return false
	}
	pub.alone = true
	if t.over {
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
