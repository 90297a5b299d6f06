package replication

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A stage says which strays a sweep is about. The stages follow each other, and then begin again.
type stage uint8

const (
	// corrections lists those that nobody has acknowledged, and sends only withdrawals and what replaces an older
	// version. A reader who misses one of those returns a wrong record, and listing takes a fifth of the bytes.
	corrections stage = iota
	// firstCopies sends the rest of those, each to one member.
	firstCopies
	// spreading offers all that are due to one more member. Most have got there from the first by then.
	spreading
)

// chunkSize is how many strays are taken from the store at a time. One parcel can summarise so many.
const chunkSize = wire.MaxStretches * wire.MaxStretched

// A sweep goes through the store once in each stage. It takes its chunks in random order, so every home soon hears
// that the holder has more, and holders of the same copies share the work.
type sweep struct {
	stage stage
	// chunks have yet to be taken from the store. strays have been, and have yet to be offered.
	chunks []wire.Span
	strays []stray
	// ready are the parcels that wait for their turn to send a datagram.
	ready []*parcel
	// shown are the members who have had their turn to be sent a copy.
	shown map[keyspace.Point]bool
	// out is the weight of the parcels and lookups on the way.
	out int
	// knocked counts the offers to silent members, less two for each that was answered. knocking are still out.
	knocked, knocking int
	// progress says that some member has answered for some stray.
	progress bool
	// listedAll says that the last stage has found these strays lacking, so no summary would match.
	listedAll bool
	// early says that a summary has differed at a member that is still pulling.
	early bool
}

// A stray is a copy in a sweep.
type stray struct {
	storage.Brief
	// differed counts the summaries of it that have not matched, and lost the offers of it that got no answer.
	differed, lost uint8
}

// differs reports whether summaries are of no use, so that s has to be listed.
func (s *stray) differs() bool { return s.differed >= summaryTries }

// unshown returns those of some members who have gone without a copy, so that all see records coming. If there are
// none, it begins a new turn.
func (s *sweep) unshown(members []membership.Entry) []membership.Entry {
	waiting := slices.DeleteFunc(slices.Clone(members), func(e membership.Entry) bool { return s.shown[e.Position] })
	if len(waiting) > 0 {
		return waiting
	}
	for _, e := range members {
		delete(s.shown, e.Position)
	}
	return members
}

// begin starts a sweep, unless one is under way.
func (c *courier) begin() {
	if c.sweep != nil || !c.ready() {
		return
	}
	c.startSweep(corrections)
}

// startSweep turns to the first stage from the given one on that has anything to do, and reports whether one has.
// The parcels that are on the way go on.
func (c *courier) startSweep(from stage) bool {
	for stage := from; stage <= spreading; stage++ {
		chunks, count := c.chunksOf(stage)
		if count == 0 && stage == corrections {
			stage = firstCopies // That is about the same strays.
		}
		// One parcel of strays leaves in a moment, in whatever order.
		if count == 0 || (stage == corrections && count <= wire.MaxOffered) {
			continue
		}
		if c.sweep == nil {
			c.sweep = new(sweep)
		}
		s := c.sweep
		s.listedAll = s.shown != nil && s.stage == corrections && stage == firstCopies
		s.stage, s.strays, s.shown = stage, nil, map[keyspace.Point]bool{}
		s.chunks = env.Draw(c.env.Rand, chunks, len(chunks))
		c.ep.Urgent = c.urgent
		c.env.Reset(&c.timer, 0)
		return true
	}
	return false
}

func (c *courier) inStage(stage stage, held *storage.Brief) bool {
	return c.due(held) && (stage == spreading || held.Handover.Held == 0)
}

// chunksOf cuts the strays of a stage into spans, and counts them.
func (c *courier) chunksOf(stage stage) (chunks []wire.Span, count int) {
	for held := range c.server.Strays(c.tended(), wire.Everything) {
		if !c.inStage(stage, held) {
			continue
		}
		if count%chunkSize == 0 {
			chunks = append(chunks, wire.Span{First: held.Place()})
		}
		chunks[len(chunks)-1].Last = held.Place()
		count++
	}
	return chunks, count
}

// advance sends the next datagram if there is room, and ends the stage once there is none.
func (c *courier) advance() {
	s := c.sweep
	if s == nil || (s.out >= maxParcels && len(s.ready) == 0) {
		return
	}
	if wait := c.pace.Owed(c.env.Now()); wait > 0 {
		c.env.Reset(&c.timer, wait)
		return
	}
	c.soundIfPressed()
	c.gather()
	switch {
	case len(s.ready) > 0:
		c.send(s.ready[0])
		s.ready = slices.Delete(s.ready, 0, 1)
	case len(s.strays) > 0 && c.members.Knows(s.strays[0].Point):
		if !c.offerNearby() {
			return
		}
	case len(s.strays) > 0:
		c.offerAbroad()
	case s.out > 0:
		return
	default:
		c.endStage()
		return
	}
	c.env.Reset(&c.timer, time.Millisecond)
}

// gather takes the next chunk from the store once the last is used up.
func (c *courier) gather() {
	s := c.sweep
	if !c.ready() {
		s.chunks, s.strays = nil, nil
	}
	for ; len(s.strays) == 0 && len(s.chunks) > 0; s.chunks = s.chunks[1:] {
		for held := range c.server.Strays(c.tended(), s.chunks[0]) {
			if c.inStage(s.stage, held) {
				st := stray{Brief: *held}
				if s.listedAll {
					st.differed = summaryTries
				}
				s.strays = append(s.strays, st)
			}
		}
	}
}

func (c *courier) endStage() {
	if c.ready() && c.startSweep(c.sweep.stage+1) {
		return
	}
	// The next sweep waits for a tick if nobody has answered, or if the copies are on their way by other means.
	last := c.sweep
	c.advancing, c.sweep = last.progress, nil
	if c.advancing && !last.early {
		c.begin()
	}
	if c.sweep == nil && c.pushing && !last.early {
		c.endPush()
	}
	if c.sweep == nil && !c.pushing {
		c.ep.Urgent = nil
	}
}
