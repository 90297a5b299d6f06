package publish

import (
	"bytes"
	"time"

	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// An entry takes about 1 kB, and in a library hardly any is in use at a time. So the others rest: they are packed into
// about 60 bytes each, and are woken when they are to change. journal/packed-rows.md has the reasons.

// maxAwake is how many entries may have been added or woken before all that can are put to rest.
const maxAwake = 1024

// maxLabel is the longest label of a row that rests. With a whole record beside it, that fits in a fifth of a page.
const maxLabel = 256

// resting has the rows of a shelf that are not awake.
type resting struct {
	pages   pages
	classes classes
	rows    int
	// unplaced are on their way into the pages, and cannot be found yet.
	unplaced []packedRow
	// restless is how many entries could not rest at the last try.
	restless int
	// written is the latest of that of any entry that rests.
	written int
}

// mayRest reports whether nothing but the shelf and the backlog has any use for e. Gateways hold on to the rows that
// have leases, or that may have some mixed in.
func (e *entry) mayRest() bool {
	busy := e.attempts > 0 || e.trial != nil || len(e.waiters) > 0
	needed := busy || e.MayMixLeases() || e.HasLeases()
	return e.key.Kind == record.Provider && len(e.Label) <= maxLabel && !needed
}

// shelve makes e the entry under its key.
func (p *Publisher) shelve(e *entry) {
	e.timer.Fire = func() { p.reconsider(e) }
	p.shelf.byPlace.Set(placeOf(e.point, e.key), e)
	if p.shelf.isCrowded() && !p.shelf.settling {
		p.shelf.settling = true
		p.env.After(0, p.settle) // The caller may have several entries in hand.
	}
}

func (s *shelf) isCrowded() bool {
	if s.resting == nil {
		return s.byPlace.Len() > maxAwake
	}
	return s.byPlace.Len() > maxAwake+s.resting.restless*5/4
}

// settle puts all entries to rest that may.
func (p *Publisher) settle() {
	s := &p.shelf
	s.settling = false
	if !s.isCrowded() {
		return
	}
	if s.resting == nil {
		s.resting = new(resting)
		s.resting.pages.ItemSize = rowSize
	}
	var packed ledger.Packed
	for _, e := range s.byPlace.Values() {
		if e.mayRest() {
			packed = e.Pack(e.key, packed)
			p.putToRest(e, packed)
		}
	}
	s.resting.place()
	s.resting.restless = s.byPlace.Len()
}

func (p *Publisher) putToRest(e *entry, packed ledger.Packed) {
	packed.Own = bytes.Clone(packed.Own)
	c := p.addResting(e, packed)
	p.env.Stop(&e.timer)
	p.backlog.Remove(e)
	p.shelf.byPlace.Delete(placeOf(e.point, e.key))
	e.rests, e.marked = &packing{c, packed.Own}, e.Top
}

// addResting gives e's row a class, and keeps its bytes for the next call of place.
func (p *Publisher) addResting(e *entry, packed ledger.Packed) *class {
	rest, now := p.shelf.resting, p.env.Now()
	c := p.classOf(e.state(p.env.Clock, packed.Shape), e.err)
	c.span = keyspace.Range{First: min(c.span.First, e.point), Last: max(c.span.Last, e.point)}
	if c.due > 0 {
		p.env.Reset(&c.timer, time.UnixMilli(c.due).Sub(now))
	}
	rest.unplaced = append(rest.unplaced, packedRow{e.point, c.number, packed.Own})
	rest.written = max(rest.written, e.written)
	p.resize(c, +1)
	if e.Top > 0 && !e.unwritten {
		p.Unmark(e.key, e.Top)
	}
	return c
}

// place puts the rows that were added into the pages.
func (r *resting) place() {
	if r != nil {
		r.pages.insert(r.unplaced)
		r.unplaced = nil
	}
}

func (p *Publisher) classOf(s state, err error) *class {
	c := p.shelf.resting.classes.byState[s]
	if c == nil {
		c = p.shelf.resting.classes.add(s, err)
		c.timer.Fire = func() { p.reconsiderClass(c) }
	}
	return c
}

// resize books that c has gained or lost a row.
func (p *Publisher) resize(c *class, by int) {
	c.rows, p.shelf.resting.rows = c.rows+by, p.shelf.resting.rows+by
	if c.rows == 0 {
		p.env.Stop(&c.timer)
		p.shelf.resting.classes.remove(c)
	}
	if !c.queued {
		return
	}
	if c.proxy == nil {
		c.proxy = &entry{rests: &packing{class: c}}
	}
	p.backlog.Remove(c.proxy)
	if c.rows > 0 {
		p.backlog.Return(c.proxy, c.turn, c.span.First, c.rows)
	}
}

// wake puts an entry that was unpacked on the shelf in place of its row. It reports false if that row has changed
// since, so that e is out of date.
func (p *Publisher) wake(e *entry) bool {
	if e.rests == nil {
		return true
	}
	rest, c := p.shelf.resting, e.rests.class
	at, found := rest.spotOf(e)
	if !found {
		return false
	}
	rest.pages.remove(at)
	e.rests, e.written = nil, rest.written
	p.shelve(e)
	if c.queued {
		p.backlog.Return(e, c.turn, e.point, 1)
	}
	if c.due > 0 {
		p.env.Reset(&e.timer, time.UnixMilli(c.due).Sub(p.env.Now()))
	}
	p.resize(c, -1)
	return true
}

// spotOf returns where the row is that e was unpacked from.
func (r *resting) spotOf(e *entry) (at spot, found bool) {
	for at = r.pages.seek(e.point); !r.pages.ends(at); {
		row, next := r.pages.read(at)
		if row.point != e.point {
			break
		}
		if r.classes.byNumber[row.class] == e.rests.class && bytes.Equal(row.own, e.rests.own) {
			return at, true
		}
		at = next
	}
	return at, false
}

// firstOf unpacks up to n rows of c, those with the lowest points.
func (r *resting) firstOf(c *class, n int) (entries []*entry) {
	if n <= 0 {
		return nil
	}
	for at := r.pages.seek(c.span.First); len(entries) < min(n, c.rows); {
		var row packedRow
		row, at = r.pages.read(at)
		if row.class == c.number {
			entries = append(entries, c.unpack(row))
		}
	}
	c.span.First = entries[0].point
	return entries
}

func (p *Publisher) wakeFirst(c *class) *entry {
	e := p.shelf.resting.firstOf(c, 1)[0]
	p.wake(e)
	return e
}

// reconsiderClass is reconsider for the rows of a class that is due. It pauses after each stride.
func (p *Publisher) reconsiderClass(c *class) {
	for i := 0; i < Stride && c.rows > 0; i++ {
		p.reconsider(p.wakeFirst(c))
	}
	if c.rows > 0 {
		p.env.Reset(&c.timer, time.Millisecond)
	}
}

// firstBehind returns the entry for an item of the backlog, which may be the proxy of a class. It is as for shelf.get.
func (p *Publisher) firstBehind(item *entry) *entry {
	if item.rests == nil {
		return item
	}
	return p.shelf.resting.firstOf(item.rests.class, 1)[0]
}

// dequeue wakes e, takes it out of the backlog, and returns it.
func (p *Publisher) dequeue(e *entry) *entry {
	p.wake(e)
	p.backlog.Remove(e)
	return e
}

// signAgain gives e's version its signature back, if it was unpacked without. It returns e.
func (p *Publisher) signAgain(e *entry) *entry {
	if e.unsigned {
		e.Version, e.unsigned = e.Version.SignedAgain(p.env.Network, p.env.Keys), false
	}
	return e
}
