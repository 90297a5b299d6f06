package membership

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// linkTries is how often the peers of a new link are pinged, for a caller who waits, and linkWait how long each time.
const linkTries, linkWait = 4, 2 * time.Second

// TakeLink has a running peer join again. peers are those of a new link, which the Book has been given, and size is its
// count. That can only raise what a newcomer expects. done is told whether any of them has answered.
func (j *Joiner) TakeLink(peers []wire.Contact, size int, done func(answered bool)) {
	b := j.book
	b.linked = max(b.linked, float64(size))
	if !b.vouched {
		b.expected = b.linked
	}
	b.review()
	j.greet(peers, linkTries, done)
}

// greet pings peers until one answers. One that is listed elsewhere is sought where it has answered from now on.
func (j *Joiner) greet(peers []wire.Contact, tries int, done func(answered bool)) {
	if tries == 0 || len(peers) == 0 {
		done(false)
		return
	}
	job, left, answered := &rpc.Job{Purpose: wire.ForPublish}, len(peers), false
	for _, c := range peers {
		j.ep.Call(job, c, &wire.Ping{}, linkWait, func(reply *wire.Packet) {
			left--
			if _, ok := rpc.BodyOf[*wire.Pong](reply); ok {
				c.Position = reply.Position
				j.enterThrough(c)
				if !answered {
					answered = true
					done(true)
				}
			} else if left == 0 && !answered {
				j.greet(peers, tries-1, done)
			}
		})
	}
}

func (j *Joiner) enterThrough(c wire.Contact) {
	e, listed := j.members.Get(c.Position)
	if listed && e.ID() == c.ID && e.Addrs()[wire.IPOf(c.Addr)] != c.Addr {
		j.members.Sight(c.Position, c.Addr)
	}
	j.book.seeds = j.book.add(j.book.seeds, c)
	j.gossip.glance(c)
	j.rejoinedSize = 0
	if !j.joined || j.book.short() || !listed {
		j.joined, j.interval = false, 0
		j.env.Reset(&j.timer, 0)
	}
}
