package wire

import (
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

const (
	// MaxGathered and MaxPinned are how many of the longest heartbeats fit in a Gathered and in a Pin.
	MaxGathered, MaxPinned = 11, 8
	// EmptyGatheredSize is without the byte that each owner takes.
	EmptyGatheredSize = 2
)

// Gather asks a holder or a cache of the key at Point for the heartbeats that other readers have left with it.
type Gather struct {
	Point  keyspace.Point
	Owners []record.Tag
}

// Gathered answers Gather.
type Gathered struct {
	// Wanted says that the key has other readers, so that it pays to Pin what is missing.
	Wanted bool
	// Beats has an entry for each owner. One without a heartbeat says nothing of that owner.
	Beats []Seen
}

// Pin leaves heartbeats with a holder or a cache. It is not answered.
type Pin struct{ Beats []Pinned }

// Pinned is one heartbeat of a Pin.
type Pinned struct {
	Owner     identity.Key
	Heartbeat Heartbeat
}

func (*Gather) kind() kind   { return kindGather }
func (*Gathered) kind() kind { return kindGathered }
func (*Pin) kind() kind      { return kindPin }

func (m *Gather) replySize() int { return EmptyGatheredSize + len(m.Owners)*seenSize }
func (*Pin) replySize() int      { return 0 }

func (m *Gather) code(c *coder) {
	number(c, &m.Point, 8)
	list(c, &m.Owners, func(c *coder, owner *record.Tag) { number(c, owner, 8) })
	c.bad = c.bad || len(m.Owners) > MaxGathered
}

func (m *Gathered) code(c *coder) {
	c.flags(&m.Wanted)
	list(c, &m.Beats, func(c *coder, s *Seen) { s.code(c) })
}

func (m *Pin) code(c *coder) {
	list(c, &m.Beats, func(c *coder, p *Pinned) {
		c.bytes(p.Owner[:])
		c.heartbeat(&p.Heartbeat)
	})
	c.bad = c.bad || len(m.Beats) > MaxPinned
}

// Size returns the bytes that h takes in a message.
func (h Heartbeat) Size() int {
	c := coder{buf: make([]byte, 0, seenSize)}
	c.heartbeat(&h)
	return len(c.buf)
}
