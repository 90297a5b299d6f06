// Package storage holds records for their owners: the newest version of each,
// until it and all before it have expired.
//
// A Store is the records, and trusts its caller to have verified them. A Server verifies
// what strangers send, keeps the Store on disk, and answers for it.
//
// A small store is all in memory. A large one keeps its records in a vault on disk, and only a stub of each in
// memory. Whatever gives or takes a Copy then needs its key to have been read, which Server.With and Server.Defers
// see to. Whatever gives a Brief, a fingerprint or a count never needs the disk.
package storage

import (
	"cmp"
	"errors"
	"iter"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Copy is a record as one peer holds it.
type Copy struct {
	Record record.Record
	// Point is where Home of the record's key lies.
	Point keyspace.Point
	// Since is when this owner was first held under this key, and Until is when
	// the copy may be forgotten, in Unix milliseconds.
	Since, Until int64
	Home         record.Home
	notes        notes
	// Arrival says how the owner first came.
	Arrival Arrival
	// Source stands for the subnet from which the owner itself last sent a version, or is 0 if that is not known.
	Source uint32
	// Sender stands for the peer that first sent it, who pays for it if Home is a salted one.
	Sender uint32
	// Handover is how far this version has got to its home, if it lies beyond the peer's radius. It is not kept on disk.
	// In a vault it is with the stub.
	Handover Handover

	owner     record.Tag
	stamp     uint64
	displaced *displaced
}

// An Arrival is how a copy came to a holder, which decides what its Since says about who was there first.
type Arrival uint8

// The arrivals. Their numbers are on disk.
const (
	// Handed is by repair, to a peer that did not know who came first. The owner may be far older.
	Handed Arrival = iota
	// Witnessed is by a Store to a replica, which would have had any owner who came before.
	Witnessed
	// Astray is by a Store to a peer that was no replica, and may have had nothing else of the key.
	Astray
	// Placed is by any other way, once its place in the order is settled.
	Placed
)

// notes are what a peer has learned about the version that it holds.
type notes uint8

const (
	// tended says that it needed copying to salted homes, and that the peer has seen to it.
	tended notes = 1 << iota
	// outgrown says that the peer has verified a newer version, and had no room for it.
	outgrown
)

// Place returns where c comes in the order of copies.
func (c *Copy) Place() wire.Place { return wire.Place{Point: c.Point, Owner: c.owner} }

// A Store is the set of copies that one peer holds.
type Store struct {
	// Full makes Put act as if the quota were used up.
	Full bool

	copies index
	// vault is nil while all copies are in memory.
	vault  *vault
	salted int // of the copies
	bytes  int
	// lastHome is the highest that any copy has had.
	lastHome record.Home
	// rewritten is the size of the updates that were taken lately.
	rewritten int
	changes   int
	loaded    bool
	ledger    ledger
	glances   uint64
}

// ErrFull is Put's error for a new owner, or a longer version, that there is no room for.
var ErrFull = errors.New("the quota is used up")

// NewStore returns a Store whose copies may cost quota bytes.
func NewStore(quota int) *Store { return &Store{ledger: ledger{quota: quota}} }

// Restore replaces what s holds with copies, whatever the quota. It is for simulations.
func (s *Store) Restore(copies []Copy) {
	*s = Store{Full: s.Full, ledger: ledger{quota: s.ledger.quota}, glances: s.glances}
	for i := range copies {
		c := &copies[i]
		c.owner, c.stamp = c.Record.Version().Owner, c.Record.Stamp()
		s.count(c, +1)
	}
	s.copies = indexOf(copies)
}

// Put holds c, of which the record, point, home, source and sender must be set, and Since and Until may be.
// It returns the copy now held and whether that changed. The copy may be of a newer version than c.
func (s *Store) Put(now time.Time, c Copy) (Copy, bool, error) {
	r := c.Record
	// A reader's clock may be behind ours, and it must still be contradicted.
	c.Since, c.Until = cmp.Or(c.Since, now.UnixMilli()), max(c.Until, r.Keep().Add(network.Skew).UnixMilli())
	c.owner, c.stamp = r.Version().Owner, r.Stamp()
	switch held := s.find(c.Place()); {
	case s.unread(c.Point):
		return Copy{}, false, ErrUnread
	case held == nil:
		if s.Full || !s.admits(&c) {
			return Copy{}, false, ErrFull
		}
		s.insert(c)
		s.count(&c, +1)
		s.changes++
		return c, true, nil
	case held.Record.Key() != r.Key() || held.Record.Owner() != r.Owner():
		// Only someone colliding with itself gets here. The place is taken.
		return Copy{}, false, ErrFull
	case !r.Supersedes(held.Record) && c.Until <= held.Until:
		return *held, false, nil
	case !r.Supersedes(held.Record):
		// The owner had forgotten this version when it signed the newer one, which must outlast it all the same.
		held.Until = c.Until
		s.changes++
		return *held, true, nil
	default:
		return s.update(held, c)
	}
}

// update puts the version in c in the place of held. If it is longer than there is room for, the
// older version stays: every holder may decline the update, and then the older is still the saved one.
// But others may have taken it, so answers that have the older version say that it is outgrown.
func (s *Store) update(held *Copy, c Copy) (Copy, bool, error) {
	next := *held
	next.Record, next.stamp, next.Until, next.notes = c.Record, c.stamp, max(held.Until, c.Until), 0
	next.Source, next.Handover = cmp.Or(c.Source, held.Source), Handover{}
	if growth := next.cost() - held.cost(); growth > 0 && !s.affords(&next, growth) {
		// Whoever first sent a salted copy may have filled its own account on purpose. The update's sender then takes it over.
		if next.Sender = c.Sender; next.payer() == held.payer() || !s.affords(&next, next.cost()) {
			held.notes |= outgrown
			return Copy{}, false, ErrFull
		}
	}
	s.rewritten += len(c.Record.Signed())
	s.changes++
	s.exchange(held, next)
	return next, true, nil
}

// exchange puts next in the place of a copy, and in the totals.
func (s *Store) exchange(held *Copy, next Copy) {
	s.count(held, -1)
	s.count(&next, +1)
	if s.vault != nil {
		s.vault.cache.resize(s.vault.cache.at(held.Point), next.cost()-held.cost())
	}
	*held = next
}

// At returns the copies that live at point, in order of owner. The slice is
// valid until s next changes. It is empty for a key that has not been read.
func (s *Store) At(point keyspace.Point) []Copy {
	if s.vault == nil {
		return s.copies.at(point)
	}
	if k := s.vault.cache.at(point); k != nil {
		return k.copies
	}
	return nil
}

// find returns the copy at a place, or nil. The pointer is valid until the next insertion or removal.
func (s *Store) find(place wire.Place) *Copy {
	copies := s.At(place.Point)
	if i, held := search(copies, place.Owner); held {
		return &copies[i]
	}
	return nil
}

func (s *Store) insert(c Copy) {
	if s.vault == nil {
		s.copies.insert(c)
	} else {
		s.vault.cache.insert(c) // It gets its stub when it is written.
	}
}

// Shared yields the copies of each key in memory that has several, as At would.
func (s *Store) Shared() iter.Seq[[]Copy] {
	if s.vault != nil {
		s.glances += uint64(len(s.vault.cache.keys))
		return s.vault.cache.shared
	}
	return func(yield func([]Copy) bool) {
		for _, run := range s.copies.runs {
			for s.glances += uint64(len(run)); len(run) > 1; {
				n := 1
				for n < len(run) && run[n].Point == run[0].Point {
					n++
				}
				if n > 1 && !yield(run[:n]) {
					return
				}
				run = run[n:]
			}
		}
	}
}

// Get returns the copy of an owner's record at point, if there is one.
func (s *Store) Get(point keyspace.Point, owner record.Tag) (Copy, bool) {
	if c := s.find(wire.Place{Point: point, Owner: owner}); c != nil {
		return *c, true
	}
	return Copy{}, false
}

// Bytes returns the size of all records held.
func (s *Store) Bytes() int { return s.bytes }

// Turnover returns the size of all records held, and of the updates of the last three hours or so.
// That is what a neighbour may have had to copy in that time.
func (s *Store) Turnover() int { return s.bytes + s.rewritten }

// Changes counts the new copies and new versions that s has taken.
func (s *Store) Changes() int { return s.changes }

// Glances measures the work of all answers and views so far, in copies gone through.
func (s *Store) Glances() uint64 { return s.glances }

// count adds c to the totals, or with -1 takes it out of them.
func (s *Store) count(c *Copy, sign int) { s.countBrief(new(Brief).ofCopy(c), sign) }

func (s *Store) countBrief(b *Brief, sign int) {
	s.ledger.book(b.payer(), sign*costOf(b.size()))
	s.bytes += sign * b.size()
	if b.Home > 0 {
		s.salted += sign
		s.lastHome = max(s.lastHome, b.Home)
	}
}
