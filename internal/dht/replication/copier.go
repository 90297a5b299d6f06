package replication

import (
	"errors"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// homesAtOnce is how many salted homes are written side by side. All 340 then take about 40 s.
const homesAtOnce = 8

// ErrCrowded is the error for records that could not be put beyond an attacker's reach.
var ErrCrowded = errors.New("the key is under attack, and too few of its other homes are clean")

// A Copier writes some records of one key to homes of that key.
type Copier struct {
	Finder  lookup.Finder
	Job     *rpc.Job
	Records []record.Record
	// Seen, if set, is shown any newer version that a member sends. It has not been verified.
	Seen func(record.Record)
}

// Copied is what came of writing to one home.
type Copied struct{ Held, Crowded bool }

// To gives the records to the members of one home that lack them.
func (c *Copier) To(home record.Home, done func(Copied)) {
	f := c.Finder
	get := &wire.Get{Point: c.Records[0].Key().Point(f.Env.Network, home)}
	for _, r := range c.Records {
		get.Have = append(get.Have, r.Version())
	}
	var l *lookup.Lookup
	var stores *rpc.Fanout
	holders, over, settled := 0, false, false
	finish := func() {
		if over && !stores.Waiting() {
			stores.Close()
			done(Copied{Held: settled && holders >= record.Quorum, Crowded: l.Crowded()})
		}
	}
	stores = f.Endpoint.Fanout(c.Job, finish)
	l = f.Start(c.Job, lookup.Plan{
		Point:    get.Point,
		Question: func(*lookup.Peer, bool) wire.Request { return get },
		Heard: func(p *lookup.Peer, _ wire.Request, reply wire.Body) {
			if answer, ok := reply.(*wire.Answer); ok && !p.Replica {
				p.Outcome, p.Replica = lookup.Routed, answer.Replica
				c.give(stores, p.Contact, home, answer, func() { holders++ })
			}
		},
		Done: func(ok bool) {
			over, settled = true, ok
			finish()
		},
	})
}

// give sends a member what its answer shows that it lacks, and calls holds if it has the first record.
func (c *Copier) give(stores *rpc.Fanout, to wire.Contact, home record.Home, answer *wire.Answer, holds func()) {
	for _, r := range answer.Records {
		if c.Seen != nil {
			c.Seen(r)
		}
	}
	if answer.Replica && answer.Lacks&1 == 0 {
		holds()
	}
	for i, r := range c.Records {
		if answer.Lacks>>i&1 == 0 {
			continue
		}
		stores.Ask(to, &wire.Store{Record: r, Home: home}, 2*c.Finder.Endpoint.Gauge.Patience(), func(reply *wire.Packet, _ bool) {
			if _, ok := rpc.BodyOf[*wire.Stored](reply); ok && i == 0 {
				holds()
			}
		})
	}
}

// Salt writes the records to one level of salted homes after another, until at most a
// quarter of one is crowded. It does not call done if the job is over first.
func (c *Copier) Salt(done func(error)) { c.level(1, done) }

func (c *Copier) level(level int, done func(error)) {
	homes := lookup.Level(level)
	size, out, clean, crowded := len(homes), 0, 0, 0
	var next func()
	next = func() {
		for out < homesAtOnce && len(homes) > 0 && !c.Job.Over {
			home := homes[0]
			homes, out = homes[1:], out+1
			c.Finder.Endpoint.Admit(c.Job, func() {
				c.To(home, func(result Copied) {
					if out--; result.Crowded {
						crowded++
					} else if result.Held {
						clean++
					}
					next()
				})
			})
		}
		// Only crowds drive a writer higher. Where packets are lost every home fails, and all 340 would be a flood.
		switch top := level == lookup.Levels; {
		case out > 0 || c.Job.Over:
		case 4*crowded > size && !top:
			c.level(level+1, done)
		case 4*clean >= 3*size || top && 8*clean >= size:
			done(nil)
		default:
			done(ErrCrowded)
		}
	}
	next()
}
