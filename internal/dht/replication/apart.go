package replication

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/record"
)

// That a home lacks a copy is no reason to warn anyone. Any stranger can store records on one member alone, and an owner
// whose line is down holds its own. It matters only if the copy may have been saved, and that takes eight signers. So the holder
// must have been cut off from the home since the copy came, or have lost the other signers. This file says of which copies that may be so.

// company is what a holder has seen of the members around it.
type company struct {
	// parted says that it has been apart from them since the last tick.
	parted bool
	// fewest is the network's least size since it last was.
	fewest float64
	// uneasy is when it last was, or found that a home lacked a stranded copy.
	uneasy time.Time
}

// apart reports whether many of the members around the peer are out of its reach, or whether it cannot tell.
//
// Where two thirds of a home lack a saved copy, half of it has been silent at some time: those who lack it, or the
// signers. A third leaves room for those whom the peer has yet to try.
func (c *courier) apart() bool {
	if !c.catchUp.done || c.ep.Strained() {
		return true
	}
	listed, silent := 0, 0
	for e := range c.members.Live(&c.members.Zone.Roster, c.env.Self.Position) {
		if listed++; c.table.Silent(e.Position) {
			silent++
		}
		if listed == maxNeighbours || listed >= membership.HomeSize && 3*silent >= listed {
			break
		}
	}
	return 3*silent >= listed
}

// reviewCompany has all copies count as kept apart, if the peer has been since the last tick.
// After a long partition nobody is silent, since the other side has lapsed. Its end then shows as growth.
func (c *courier) reviewCompany() {
	apart, size := c.apart(), c.members.Size()
	if c.fewest = min(c.fewest, size); apart || c.parted || 2*size >= 3*c.fewest {
		c.server.Part()
		c.fewest, c.uneasy = size, c.env.Now()
	}
	c.parted = apart
}

// promised returns the version that the home of a copy must have, if the copy or one that it has replaced may have been saved.
func (c *courier) promised(held *storage.Copy) (record.Version, bool) {
	v := held.Record.Version()
	if held.Record.Owner() == c.env.Self.Key {
		v.Seq = c.Promised(held.Record)
	}
	return v, v.Seq > 0
}

// stranded reports whether a copy may have been saved without its home.
func (c *courier) stranded(held *storage.Copy) bool {
	if !held.KeptApart() {
		return false
	}
	_, ok := c.promised(held)
	return ok
}

// mayBeMissed is the same for a stray. One that came to the peer as a replica may have been left behind by its home without any absence.
// One that was stored on it out of place, with the home in reach, can only be a stranger's doing.
func (c *courier) mayBeMissed(stray *storage.Copy) bool {
	_, ok := c.promised(stray)
	return ok && (stray.KeptApart() || stray.Arrival != storage.Astray)
}
