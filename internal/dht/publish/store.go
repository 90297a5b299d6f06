package publish

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// write puts e on disk, or if that is failing leaves it to Resume.
func (p *Publisher) write(e *entry) {
	if !p.wake(e) {
		return
	}
	e.unwritten = p.Journal.Err() != nil
	if !e.unwritten {
		e.written = p.Journal.Write(p.onDisk(e))
	}
}

func (p *Publisher) onDisk(e *entry) disk.Entry {
	row := p.rowForDisk(p.signAgain(e))
	return disk.Entry{Shelf: disk.Owned, Key: string(e.key.Append(nil)), Value: row.Encode(e.attacked)}
}

// InPieces returns a function that gives what p has on disk, a few entries at each call and then none. p may change
// between calls.
func (p *Publisher) InPieces() func() []disk.Entry {
	rest, ended, foreign := keyspace.All, false, p.foreign
	return func() (entries []disk.Entry) {
		if len(foreign) > 0 {
			entries, foreign = foreign, nil
			return entries
		}
		if ended {
			return nil
		}
		for r := range p.shelf.in(rest, p.env.Now(), nil) {
			if len(entries) == Stride {
				rest.First = r.point
				return entries
			}
			entries = append(entries, p.onDisk(r.entry()))
		}
		ended = true
		return entries
	}
}

// Signed returns the version in an entry that some peer wrote, or no record.
func Signed(e disk.Entry) record.Record {
	row, _, _ := ledger.Decode(e.Value)
	return row.Version
}

// errStillFew is the outcome that a row which is only findable had before the start.
var errStillFew = fmt.Errorf("%w: it takes %d peers that strangers can reach; the record can be found already, but is %w",
	ErrNotSaved, record.Quorum, ErrFewHolders)

// Restore takes an entry that an earlier life wrote, and reports whether it takes that over from another identity.
// Each key must come only once. Nothing is done about it before Resume.
func (p *Publisher) Restore(stored disk.Entry) (foreign bool, err error) {
	if len(stored.Key) != record.KeySize {
		return false, disk.ErrShort
	}
	key, self := record.KeyFrom([record.KeySize]byte([]byte(stored.Key))), p.env.Self.Key
	row, attacked, packed, err := ledger.DecodeUnder(key, stored.Value)
	if err != nil {
		return false, err
	}
	switch {
	case !key.Admits(self) && key.Kind == record.Pointer:
		stored.Key, stored.Value = strings.Clone(stored.Key), strings.Clone(stored.Value)
		p.foreign = append(p.foreign, stored)
		return false, nil
	case !key.Admits(self):
		row, foreign = ledger.Row{}, true
	case !row.Version.IsZero() && row.Version.Owner() != self:
		row, foreign = row.Inherit(), true
	}
	row.MarkEarlier()
	if !row.Version.IsZero() {
		p.copy.lastIssued = max(p.copy.lastIssued, row.Version.Issued().UnixMilli())
	}
	e := &entry{key: key, point: key.Point(p.env.Network, 0)}
	e.Row, e.attacked, e.confirmation, e.marked = row, attacked, unconfirmed, row.Top
	e.unwritten = foreign
	if e.Stage == ledger.Findable {
		e.err = errStillFew
	}
	p.short = p.short || e.Stage == ledger.Held || e.Stage == ledger.Findable
	p.shelveRestored(e, packed)
	return foreign, nil
}

// shelveRestored lets the rows of a large library rest at once, in the bytes in which they were on disk.
func (p *Publisher) shelveRestored(e *entry, packed ledger.Packed) {
	rest, unchanged := p.shelf.resting, packed.Own != nil && !e.unwritten
	if rest != nil && unchanged && e.mayRest() {
		p.addResting(e, packed)
		if len(rest.unplaced) >= restoredTogether {
			rest.place()
		}
		return
	}
	p.shelve(e)
	if p.shelf.isCrowded() {
		p.settle()
	}
}

// restoredTogether is how many rows from the disk go into the pages at a time.
const restoredTogether = 16_384

// Restored must be called after the last call of Restore.
func (p *Publisher) Restored() { p.shelf.resting.place() }

// Notes returns what the publisher keeps on the shelf disk.Peers.
func (p *Publisher) Notes() (notes []disk.Entry) {
	if p.clock.note != (clockNote{}) {
		notes = append(notes, noteEntry(leaseClockKey, p.clock.note))
	}
	if p.copy.inDoubt() {
		notes = append(notes, p.copy.entry())
	}
	if e := p.copy.round.entry(); e.Value != "" {
		notes = append(notes, e)
	}
	return notes
}

// RestoreNotes takes those of an earlier life, among the other entries of that shelf.
func (p *Publisher) RestoreNotes(peers map[string]string) {
	// A note that is missing or damaged says nothing.
	_ = json.Unmarshal([]byte(peers[leaseClockKey]), &p.clock.note)
	_ = json.Unmarshal([]byte(peers[copyKey]), &p.copy.copyNote)
	_ = json.Unmarshal([]byte(peers[roundKey]), &p.copy.round.cleared)
	if lost := !p.Newborn && p.shelf.len() == 0; lost || p.env.Copied {
		p.beginDoubt()
	}
}

// Assume takes on a record that has been signed, and that is offered unless it is saved. It is for simulations.
func (p *Publisher) Assume(owned Owned) {
	e, setting := p.entryFor(owned.Key), p.setting()
	writer, offers := owned.word()
	e.Label, e.Words = owned.Label, []ledger.Word{{Writer: writer, Edit: owned.Record.Edit(), Offers: offers}}
	e.confirmation = confirmed
	e.Sign(owned.Record, setting)
	if owned.Saved {
		e.Reach(owned.Record, ledger.Saved, setting)
	}
	p.reconsider(e)
}
