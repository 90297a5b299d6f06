package rollcall

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// A failed round costs three waves, and its cause can last for hours. So it stands for a time that goes by what it has
// cost. Rounds meanwhile only scout: they ping a few of the members who were missing, once. If many of those are back,
// the roll is called in full at once. Liars who come and go can only cause the round that there would otherwise be.

const (
	// A failed round stands for standsPerMiss for each ping that it has wasted, and for longestStand at most.
	standsPerMiss, longestStand = 250 * time.Millisecond, 30 * time.Second
	// freeFailures in a row do not stand at all, since chance or a brief fault may have caused them.
	freeFailures = 3
	// A scouting round pings scouts members, of whom over backShare must answer.
	scouts, backShare = 8, 0.25
)

// A setback is a failed round as it was at its end. Replies that came later would come too late again.
type setback struct {
	round   round
	until   time.Time
	missing []keyspace.Point
}

func (r *Roll) noteFailure(d *round) {
	s := &setback{round: *d}
	for _, p := range d.called {
		if !p.there || p.forgot {
			s.missing = append(s.missing, p.Position)
		}
	}
	cost := min(time.Duration(d.waves*len(s.missing))*standsPerMiss, longestStand)
	r.wasted.Spend(d.ended, cost)
	s.until = d.ended.Add(r.wasted.Forgive(d.ended, (freeFailures+1)*cost) - freeFailures*cost)
	r.setback = s
}

// stands reports whether a full round would only fail every present caller again.
func (r *Roll) stands(s *setback) bool {
	now, d := r.env.Now(), &s.round
	mayPass := func(c *caller) bool {
		waitsLonger := c.Until.Sub(now) > rpc.ReplyWait/2
		return waitsLonger || d.passes(c.Call, deviations)
	}
	resized := math.Abs(r.members.Size()-d.size) > drift*d.size
	return now.Before(s.until) && !resized && !slices.ContainsFunc(r.callers, mayPass)
}

// scout makes d a scouting round. It has no seats, and so clears no bar.
func (d *round) scout(s *setback) {
	d.scouting = true
	for _, position := range env.Draw(d.r.env.Rand, s.missing, scouts) {
		if e, listed := d.r.members.Zone.Get(position); listed {
			c, _ := d.r.members.Contact(e)
			d.called = append(d.called, &member{Contact: c})
		}
	}
	d.ping()
}

// foundMany reports whether so many scouts have answered that the roll is worth calling again.
func (d *round) foundMany() bool {
	back := 0.0
	for _, p := range d.called {
		if p.there && !p.forgot {
			back++
		}
	}
	return back > backShare*float64(len(d.called))
}
