package rollcall

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// A recall is one ping to a silent member, for all the readers whose calls have passed with the same wave.
type recall struct {
	purpose        wire.Purpose
	over, answered bool
	waiting        []func(answered bool)
}

// Recall tells done whether a member answers a ping from after the latest wave. It never calls back before it has
// returned. In an outage every reader must try the same dead holders after its call, and they share those pings.
func (r *Roll) Recall(job *rpc.Job, member wire.Contact, wait time.Duration, done func(answered bool)) {
	c := r.recalls[member]
	if c != nil && c.over {
		r.env.After(0, func() { done(c.answered) })
		return
	}
	if c != nil && c.purpose <= job.Purpose {
		c.waiting = append(c.waiting, done)
		return
	}
	if r.recalls == nil {
		r.recalls = map[wire.Contact]*recall{}
	}
	c = &recall{purpose: job.Purpose, waiting: []func(bool){done}}
	r.recalls[member] = c
	// It must outlast the job of the first reader.
	r.ep.Call(&rpc.Job{Purpose: job.Purpose, Sending: job.Charge}, member, &wire.Ping{}, wait, func(reply *wire.Packet) {
		waiting := c.waiting
		c.over, c.answered, c.waiting = true, reply != nil, nil
		for _, done := range waiting {
			done(c.answered)
		}
	})
}
