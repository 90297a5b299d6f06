package replication

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// This file is for a key whose first owners the peer knows, and whose later ones it has missed: it was away, or on the other
// side of a partition. Repair brings those in any order. A poll puts them right among themselves, and never ahead of an
// owner that was here before them. So liars who cause such a poll, and are its only voters, gain nothing on the seniors.

// anchored reports whether the peer knows who came first at point, and has that on its disk.
func (h *heir) anchored(point keyspace.Point) bool {
	first := h.firstArrival(point)
	return (first == storage.Witnessed || first == storage.Placed) && h.knows(point)
}

// guesses reports whether the peer has only the order of repair at point, and would take that of any three voters.
// One that has seen the first owner come does not say so, or liars could silence it by handing it an owner or two.
func (h *heir) guesses(point keyspace.Point) bool {
	if !unordered(h.server.At(point)) {
		return false
	}
	key, _ := h.keys.Get(point)
	first := h.firstArrival(point)
	return first == storage.Handed || (first == storage.Astray && key.blind)
}

// goesLast reports whether a new owner that repair brings at point must simply be the youngest. Otherwise a poll can give it its place.
func (h *heir) goesLast(point keyspace.Point) bool {
	if !h.knows(point) {
		return false
	}
	if first := h.server.Oldest(point, 0, 1)[0]; first.Arrival == storage.Handed && !unordered(h.server.At(point)) {
		h.server.Redate(first.Place(), first.Since)
	}
	return !h.anchored(point)
}

// needsOrder reports whether some of a key's owners may be in the wrong order. Under an anchored key that takes two, and more owners than are seniors.
func (h *heir) needsOrder(copies []storage.Copy) bool {
	handed := 0
	for i := range copies {
		if copies[i].Arrival == storage.Handed {
			handed++
		}
	}
	if handed == 0 || !h.anchored(copies[0].Point) {
		return handed > 0 && unordered(copies)
	}
	key, _ := h.keys.Get(copies[0].Point)
	return len(copies) > wire.MaxLimit/2 && (handed > 1 || h.env.Now().Before(key.reopened))
}

// reopen makes a poll one about the owners that were missed. Those may come in several lots, so what it settles stays open for a while.
func (h *heir) reopen(p *poll, copies []storage.Copy) {
	key, _ := h.keys.Get(p.point)
	if !h.env.Now().Before(key.reopened) {
		key.reopened, key.settled, key.short = h.env.Now().Add(newFor), 0, false
		for _, c := range copies {
			if c.Arrival == storage.Placed {
				key.settled = max(key.settled, c.Since)
			}
		}
		h.keys.Put(p.point, key)
	}
	earliest := p.began
	for _, c := range copies {
		if !h.fixed(key, c) {
			p.missed, earliest = append(p.missed, c.Place().Owner), min(earliest, c.Since)
		}
	}
	p.anchored, p.from = true, h.floor(key, p.point, earliest)-time.Second.Milliseconds()
}

// fixed reports whether the peer knows an owner's place for itself.
func (h *heir) fixed(key legacy, c storage.Copy) bool {
	now := h.env.Now()
	return c.Arrival == storage.Witnessed || c.Arrival == storage.Placed && !now.Before(key.open) && (!now.Before(key.reopened) || c.Since <= key.settled)
}

// floor returns when the last owner came whose place is fixed, of those who came before the given time.
func (h *heir) floor(key legacy, point keyspace.Point, before int64) (floor int64) {
	for _, c := range h.server.At(point) {
		if c.Since < before && h.fixed(key, c) {
			floor = max(floor, c.Since)
		}
	}
	return floor
}

// missedToo reports whether a voter has none of the owners that a poll is about.
func (p *poll) missedToo(tenures []wire.Tenure) bool {
	return p.missed != nil && !slices.ContainsFunc(tenures, func(t wire.Tenure) bool { return slices.Contains(p.missed, t.Owner) })
}

// missedSome reports whether the peer has yet to learn the order of an anchored key's later owners. It still says who came first.
func (h *heir) missedSome(copies []storage.Copy) bool {
	key, _ := h.keys.Get(copies[0].Point)
	lately := h.env.Now().Add(-pollGap).UnixMilli()
	return h.needsOrder(copies) || key.short && h.env.Now().Before(key.reopened) ||
		slices.ContainsFunc(copies, func(c storage.Copy) bool { return c.Arrival == storage.Handed && c.Since > lately })
}
