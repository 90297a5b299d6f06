package rollcall

import (
	"math"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A failed round costs three waves, and its cause can last for hours. So it stands for a time that goes by its cost.
// Calls meanwhile only send scouts, which are single pings to a few of the members who were missing. If many of those
// are back, the roll is called at once. Liars who come and go can only cause the round that there would otherwise be.

const (
	// A failed round stands for standsPerMiss for each ping that it has wasted, and for longestStand at most.
	standsPerMiss, longestStand = 250 * time.Millisecond, 30 * time.Second
	// freeFailures in a row do not stand at all, since chance or a brief fault may have caused them.
	freeFailures = 3
	// The scouts go to so many members, of whom over backShare must answer.
	scouts, backShare = 8, 0.25
)

// A setback is a failed round as it was at its end. Replies that came later would come too late again.
type setback struct {
	round   round
	until   time.Time
	missing []keyspace.Point
	// scouts is set while they are out, and confirmed is when the round or the last of them had had their time.
	scouts    *rpc.Fanout
	confirmed time.Time
}

func (r *Roll) noteFailure(d *round) {
	s := &setback{round: *d, confirmed: d.ended}
	for _, p := range d.called {
		if !p.counts() {
			s.missing = append(s.missing, p.Position)
		}
	}
	cost := min(time.Duration(d.waves*len(s.missing))*standsPerMiss, longestStand)
	r.wasted.Spend(d.ended, cost)
	s.until = d.ended.Add(r.wasted.Forgive(d.ended, (freeFailures+1)*cost) - freeFailures*cost)
	r.endSetback()
	r.setback = s
}

// stands reports whether another round would only fail a caller again.
func (r *Roll) stands(c *caller) bool {
	s := r.setback
	if s == nil || !r.env.Now().Before(s.until) {
		return false
	}
	waitsLonger := c.Until.Sub(c.Since) > rpc.ReplyWait/2
	resized := math.Abs(r.members.Size()-s.round.size) > drift*s.round.size
	return !waitsLonger && !resized && !s.round.passes(c.Call, deviations)
}

// isConfirmed reports whether the round or its scouts have only just shown that the members are still missing.
func (s *setback) isConfirmed(now time.Time) bool {
	return s.scouts == nil && now.Sub(s.confirmed) < rpc.ReplyWait
}

// scout pings some of the missing, unless that is under way or has just been done.
func (r *Roll) scout() {
	s, job := r.setback, r.urgent()
	if s.scouts != nil || s.isConfirmed(r.env.Now()) {
		return
	}
	drawn, back := env.Draw(r.env.Rand, s.missing, scouts), 0
	review := func() {
		switch {
		case s != r.setback:
		case float64(back) > backShare*float64(len(drawn)):
			r.endSetback()
		case !s.scouts.Waiting():
			s.scouts.Close()
			s.scouts, s.confirmed = nil, r.env.Now()
		}
		r.env.Reset(&r.wake, 0)
	}
	s.scouts = r.ep.Fanout(&rpc.Job{Purpose: min(job.Purpose, wire.ForPublish), Sending: job.Charge}, review)
	for _, position := range drawn {
		if e, listed := r.members.Zone.Get(position); listed {
			c, _ := r.members.Contact(e)
			s.scouts.Ask(c, &wire.Ping{}, r.ep.Gauge.FullPatience(), func(reply *wire.Packet, _ bool) {
				var p member
				p.take(reply.Body)
				if p.counts() {
					back++
				}
			})
		}
	}
	if !s.scouts.Waiting() {
		review()
	}
}

func (r *Roll) endSetback() {
	if s := r.setback; s != nil && s.scouts != nil {
		s.scouts.Close()
	}
	r.setback = nil
}

// counts reports whether a member has done all that it can for any call.
func (p *member) counts() bool { return p.there && !p.forgot && !p.said.New }
