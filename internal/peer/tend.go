package peer

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keeper"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/ladder"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/table"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// Repair keeps a record alive within a home. Tending carries it to another, for
// an owner who may be long gone: from a stray copy back to its home, from a
// crowded home up the ladder, and from the ladder down again.
const (
	// alarming is how many peers' shares of a home must be cramped or packed for
	// its members to act.
	alarming = homeSize / 6.0
	// wary is for how long a peer that was in a crowd warns readers that it may
	// have missed writes. By then each lifted record has been brought down: it has
	// about a hundred holders, each of whom tries once in descent.
	wary, descent = 90 * time.Minute, 10 * time.Hour
	// liftAfter gives a publisher time to climb the ladder itself.
	liftAfter = 10 * time.Second
	// maxTending bounds the keys being tended at once, and tendGap is the least
	// time between starting two.
	maxTending, tendGap = 3, 500 * time.Millisecond
)

type tending struct {
	timer     timer.Timer
	out       int
	cramped   bool
	waryUntil time.Time
	// Strays that were issued after cutOff are in a hurry, until there are none.
	cutOff time.Time
}

func (p *Peer) checkCopies() {
	t := &p.tending
	cramped := p.hasLadder() && p.table.Cramped(p.self.Position, p.survey.radius, lookup.Cramped) >= alarming
	if cramped && !t.cramped {
		p.warn("far too many peers stand near this node: a key here is under attack, and its records are being copied elsewhere")
	}
	t.cramped = cramped
	if cramped && p.table.Cramped(p.self.Position, p.survey.radius, wire.Packed) >= alarming {
		t.waryUntil = p.now.Add(wary)
	}
	for c := range p.keeper.Lifted() {
		if p.rand.Int64N(int64(descent/table.Tick)) == 0 {
			p.tend([]keeper.Copy{c}, 0, func(ladder.Writing) {})
			break
		}
	}
	if !t.timer.Running() {
		p.tendNext()
	}
}

// tendNext tends one key that needs it. In a crowd or a hurry it comes back for the next.
func (p *Peer) tendNext() {
	t, ball := &p.tending, p.ball()
	if t.out == maxTending || p.Role() != Serving {
		return
	}
	wide := keeper.Ball{Centre: ball.Centre, Radius: max(ball.Radius, ball.Radius+ball.Radius/2)}
	from := p.self.Position ^ keyspace.Point(p.rand.Uint64N(max(uint64(ball.Radius), 1)))
	var copies []keeper.Copy
	if !t.cutOff.IsZero() {
		copies = p.keeper.Untended(from, wire.MaxLimit, func(c *keeper.Copy) bool { return !wide.Has(c.Point) && c.Record.Issued().After(t.cutOff) })
	}
	if len(copies) == 0 {
		t.cutOff = time.Time{}
		if !t.cramped && !p.keeper.HasStrays(wide) {
			return
		}
		copies = p.keeper.Untended(from, wire.MaxLimit, func(c *keeper.Copy) bool {
			stray := !wide.Has(c.Point)
			toLift := t.cramped && ball.Has(c.Point) && p.now.Sub(c.Record.Issued()).Abs() > liftAfter
			return (stray || toLift) && c.Record.Keep().After(p.now)
		})
	}
	if len(copies) == 0 {
		return
	}
	hurry := t.cramped || !t.cutOff.IsZero()
	done := func() {
		t.out--
		if hurry && !t.timer.Running() {
			p.tendNext()
		}
	}
	t.out++
	if hurry {
		p.timers.Set(&t.timer, p.now.Add(tendGap))
	}
	switch c := copies[0]; {
	case !wide.Has(c.Point):
		p.tend(copies, c.Home, func(ladder.Writing) { done() })
	// A whole level's holders need be no more than one home's.
	case p.rand.IntN(ladder.Size(ladder.LevelOf(c.Home))) == 0 && p.table.Cramped(c.Point, p.survey.radius, lookup.Cramped) >= alarming:
		p.lift(copies, ladder.NewWriter(), done)
	default:
		done()
	}
}

// lifters is how many homes one lift tends at once.
const lifters = 4

func (p *Peer) lift(copies []keeper.Copy, w *ladder.Writer, done func()) {
	for w.Out() < lifters {
		home, ok := w.Next()
		if !ok {
			break
		}
		p.tend(copies, home, func(result ladder.Writing) {
			p.after(0, func() {
				w.Wrote(home, result)
				p.lift(copies, w, done)
			})
		})
	}
	if w.Out() == 0 {
		done()
	}
}

// tend walks to a home of the copies' key, gives them to whoever there lacks
// them, and tells done how that went.
func (p *Peer) tend(copies []keeper.Copy, home record.Home, done func(ladder.Writing)) {
	get := &wire.Get{Key: copies[0].Record.Key(), Home: home, Want: 8}
	for _, c := range copies {
		get.Have = append(get.Have, c.Record.Version())
	}
	s := &search{question: func(*lookup.Candidate) wire.Request { return get }}
	s.heard = func(from *lookup.Candidate, _ wire.Request, reply wire.Body) verdict {
		answer, ok := reply.(*wire.Answer)
		if !ok {
			return verdict{outcome: lookup.Lied}
		}
		for i, mine := range get.Have {
			if answer.Home && !slices.ContainsFunc(answer.Others, func(v record.Version) bool { return v.Owner == mine.Owner && v.Seq >= mine.Seq }) {
				p.ask(&s.call.errand, from.Contact, &wire.Store{Record: copies[i].Record, Home: home}, ignore)
			}
		}
		return verdictOn(answer, get, lookup.Held)
	}
	s.ended = func() { p.end(s.call, Result{}) }
	s.call = p.newCall(wire.ForRepair, LookupTime, func(r Result) {
		done(ladder.Writing{Saved: r.Err == nil && s.walk.State() == lookup.Settled, Crowded: s.walk != nil && s.walk.Cramped()})
	})
	p.seek(s, get.Key.Point(p.network, home), handingOn)
}
