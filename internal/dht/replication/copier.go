package replication

import (
	"errors"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// homesAtOnce is how many salted homes are written side by side. All 340 then take about 40 s.
	homesAtOnce = 8
	// storeGap is the time between two records for one member, which orders owners by when they come.
	storeGap = 25 * time.Millisecond
	// fewEnough is how many of a salted home may lack records that have been written there. They were blocked, or are new.
	fewEnough = record.Quorum / 2
)

// ErrCrowded is the error for records that could not be put beyond an attacker's reach.
var ErrCrowded = errors.New("the key is under attack, and too few of its other homes are clean")

// A Copier writes some records of one key to homes of that key.
type Copier struct {
	Finder lookup.Finder
	Job    *rpc.Job
	// Records are in the order in which their owners came.
	Records []record.Record
	// Owners is how many the key is known to have beside those.
	Owners int
	// Preface is as in a lookup.Plan.
	Preface wire.Request
	// Signed has every member sign for the first record, even one that holds it already.
	Signed bool
	// Seen, if set, is shown any newer version that a member sends. It has not been verified.
	Seen func(record.Record)
	// Findable, if set, is called by Salt when readers are sure to find the records, though there are more homes to write.
	Findable func()

	// Receipts are a quorum from each of the first few salted homes that hold the first record, if Signed is set.
	Receipts []record.Receipt
}

// Copied is what came of writing to one home.
type Copied struct {
	// Held says that a quorum has the first record, and Crowded that the home can be trusted with no owner at all.
	Held, Crowded bool
	// Ample says that it can be trusted with all the key's owners.
	Ample bool
	// Lacking is how many members lacked some record.
	Lacking int

	receipts []record.Receipt
}

// A copying is the writing of one home.
type copying struct {
	*Copier
	Copied
	home   record.Home
	lookup *lookup.Lookup
	stores *rpc.Fanout
	done   func(Copied)
	// unsent counts the Stores that wait for their turn, and holders the members who have the first record.
	unsent, holders int
	over, settled   bool
}

// To gives the records to the members of one home that lack them.
func (c *Copier) To(home record.Home, done func(Copied)) {
	f, w := c.Finder, &copying{Copier: c, home: home, done: done}
	get := &wire.Get{Point: c.Records[0].Key().Point(f.Env.Network, home)}
	for _, r := range c.Records {
		get.Have = append(get.Have, r.Version())
	}
	w.stores = f.Endpoint.Fanout(c.Job, w.finish)
	w.lookup = f.Start(c.Job, lookup.Plan{
		Point: get.Point, Preface: c.Preface,
		Question: func(*lookup.Peer, bool) wire.Request { return get },
		Heard: func(p *lookup.Peer, _ wire.Request, reply wire.Body) {
			if answer, ok := reply.(*wire.Answer); ok && !p.Replica {
				p.Outcome, p.Replica = lookup.Routed, answer.Replica
				w.give(p.Contact, answer)
			}
		},
		Done: func(settled bool) {
			w.over, w.settled = true, settled
			w.finish()
		},
	})
}

// give sends a member what its answer shows that it lacks.
func (w *copying) give(to wire.Contact, answer *wire.Answer) {
	for _, r := range answer.Records {
		if w.Seen != nil {
			w.Seen(r)
		}
	}
	wanted := answer.Lacks
	if wanted != 0 {
		w.Lacking++
	}
	if w.Signed && answer.Replica {
		wanted |= 1
	}
	if answer.Replica && wanted&1 == 0 {
		w.holders++
	}
	var turn time.Duration
	for i := range w.Records {
		if wanted>>i&1 == 1 {
			w.unsent++
			w.Finder.Env.After(turn, func() { w.store(to, i) })
			turn += storeGap
		}
	}
}

func (w *copying) store(to wire.Contact, i int) {
	f, r := w.Finder, w.Records[i]
	w.unsent--
	wait := 2 * f.Endpoint.Gauge.Patience()
	w.stores.Ask(to, &wire.Store{Record: r, Home: w.home}, wait, func(reply *wire.Packet, _ bool) {
		stored, ok := rpc.BodyOf[*wire.Stored](reply)
		if !ok || i > 0 {
			return
		}
		w.holders++
		receipt := record.Receipt{Peer: to.Key, Signature: stored.Receipt}
		if w.Signed && len(w.receipts) < record.Quorum && receipt.Covers(r, f.Env.Network, f.Env.Verify) {
			w.receipts = append(w.receipts, receipt)
		}
	})
}

func (w *copying) finish() {
	if !w.over || w.unsent > 0 || w.stores.Waiting() {
		return
	}
	w.stores.Close()
	capacity := w.lookup.Capacity(routing.Writers)
	w.Held = w.settled && w.holders >= record.Quorum
	w.Crowded, w.Ample = capacity == 0, capacity >= w.Owners+len(w.Records)
	w.done(w.Copied)
}

// Salt writes the records to one level of salted homes after another, until at most a quarter of one is
// crowded and half of it is ample. It does not call done if the job is over first.
func (c *Copier) Salt(done func(error)) { c.climb(1, done) }

// SaltOnce is Salt for one of several who may be writing the same records. It first tries the homes of the first level
// in a random order, and does no more if the first ample one has been written.
func (c *Copier) SaltOnce(done func(error)) {
	homes := record.Level(1)
	c.probe(env.Draw(c.Finder.Env.Rand, homes, len(homes)), done)
}

func (c *Copier) probe(homes []record.Home, done func(error)) {
	c.To(homes[0], func(result Copied) {
		switch {
		case !result.Ample && len(homes) > 1:
			c.probe(homes[1:], done)
		case result.Ample && result.Held && result.Lacking <= fewEnough:
			done(nil)
		default:
			c.Salt(done)
		}
	})
}

// A rung is what has come of the homes of one level.
type rung struct{ homes, out, clean, crowded, ample int }

func (c *Copier) climb(level int, done func(error)) {
	homes := record.Level(level)
	r := &rung{homes: len(homes)}
	var next func()
	next = func() {
		for r.out < homesAtOnce && len(homes) > 0 && !c.Job.Over {
			home := homes[0]
			homes, r.out = homes[1:], r.out+1
			c.Finder.Endpoint.Admit(c.Job, func() {
				c.To(home, func(result Copied) {
					c.count(r, result)
					next()
				})
			})
		}
		if r.out == 0 && !c.Job.Over {
			c.leave(level, r, done)
		}
	}
	next()
}

func (c *Copier) count(r *rung, result Copied) {
	r.out--
	if result.Ample {
		r.ample++
	}
	switch {
	case result.Crowded:
		r.crowded++
	case result.Held:
		r.clean++
		if len(c.Receipts) < len(record.Level(1))*record.Quorum {
			c.Receipts = append(c.Receipts, result.receipts...)
		}
	}
}

// leave goes on from a level that has been written. Only density drives a writer
// higher. Where packets are lost every home fails, and all 340 would be a flood.
func (c *Copier) leave(level int, r *rung, done func(error)) {
	top, dense := level == record.Levels, 4*r.crowded > r.homes || 2*r.ample < r.homes
	switch {
	case dense && !top:
		// A reader tries every home of the first level, and only samples the others.
		if level == 1 && r.clean > 0 && c.Findable != nil {
			c.Findable()
		}
		c.climb(level+1, done)
	case 4*r.clean >= 3*r.homes || (top && 8*r.clean >= r.homes):
		done(nil)
	default:
		done(ErrCrowded)
	}
}
