package light

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/wire"
)

// The members in a link leave within days, so a light client remembers some of the replicas that it meets.

const (
	maxRemembered = 16
	// A lookup adds at most metEach. Its key may be an attacker's choice, and so may much of that home.
	metEach = 4
	// turnoverGap is how often one who answers loses its place. So one does at each start.
	turnoverGap = time.Minute
	// rememberedKey is where they are on disk.
	rememberedKey = "entrances"
)

// Ended takes the end of a lookup, and whether that was settled in a home without a crowd. Those who were met take
// free places, and those of the silent. It reports whether Entry has changed.
func (g *Guide) Ended(sound bool) (changed bool) {
	met := slices.DeleteFunc(g.met, func(c wire.Contact) bool { return g.Liar(c.Position) })
	g.met = nil
	if !sound {
		return false
	}
	if g.Unvouched() {
		g.link.Members = int(g.linkSize()) // The lookup has borne it out, so no later boast counts.
	}
	for _, c := range env.Draw(g.env.Rand, met, metEach) {
		known := slices.ContainsFunc(g.entrances, func(e *entrance) bool { return e.is(c) })
		if !known && g.makeRoom() {
			g.entrances, changed = append(g.entrances, &entrance{Contact: c}), true
		}
	}
	return changed
}

// makeRoom reports whether one more can be remembered. Sybils never leave, so in the end they would have every
// place if only the silent lost theirs. So now and then one who answers does too.
func (g *Guide) makeRoom() bool {
	var remembered, silent []int
	for i, e := range g.entrances {
		if e.given {
			continue
		}
		remembered = append(remembered, i)
		if e.tries > 0 && g.env.Since(e.asked) > g.ep.Gauge.Patience() {
			silent = append(silent, i)
		}
	}
	var leaving int
	switch {
	case len(remembered) < maxRemembered:
		return true
	case g.env.Since(g.turnedOver) > turnoverGap:
		leaving, g.turnedOver = remembered[g.env.Rand.IntN(len(remembered))], g.env.Now()
	case len(silent) > 0:
		leaving = silent[0]
	default:
		return false
	}
	g.entrances = slices.Delete(g.entrances, leaving, leaving+1)
	return true
}

// Entry returns the remembered entrances, as they are on disk. The network's size comes first, for a client
// whose network file names only founders. It would otherwise have nothing to hold the others to once those are gone.
func (g *Guide) Entry() disk.Entry {
	contacts := binary.BigEndian.AppendUint32(nil, uint32(cmp.Or(g.vouchedSize, g.linkSize())))
	for _, e := range g.entrances {
		if !e.given {
			contacts = e.Append(contacts)
		}
	}
	return disk.Entry{Shelf: disk.Peers, Key: rememberedKey, Value: string(contacts)}
}

// Restore takes the entries of an earlier life, by key. It comes before SetGiven.
func (g *Guide) Restore(saved map[string]string) error {
	entry := []byte(saved[rememberedKey])
	if len(entry) < 4 {
		return nil
	}
	g.link.Members = cmp.Or(g.link.Members, int(binary.BigEndian.Uint32(entry)))
	contacts, err := wire.ParseContacts(entry[4:])
	for _, c := range contacts {
		g.entrances = append(g.entrances, &entrance{Contact: c})
	}
	return err
}
