package peer

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keeper"
	"github.com/lanternway/lanternway/internal/marks"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/reach"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// An Entry is a key and a value on one shelf of a peer's disk. Writing it
// replaces the value under that key, and an empty value deletes it. The driver
// need not look inside.
type Entry struct {
	Shelf      Shelf
	Key, Value string
}

// A Shelf is one kind of thing that a peer remembers.
type Shelf uint8

// The shelves.
const (
	ShelfHeld  Shelf = iota // records held for others
	ShelfOwned              // what this peer publishes
	ShelfMarks              // the highest sequence numbers seen
	ShelfPeers              // whom to ask after a restart, and what kept strangers out

	Shelves = iota // how many there are
)

func (s Shelf) String() string { return [Shelves]string{"held", "owned", "marks", "peers"}[s] }

// ErrCorrupt is New's error for an entry that no peer wrote.
var ErrCorrupt = errors.New("corrupt entry")

// Snapshot yields entries from which New would restore p as it is now.
func (p *Peer) Snapshot() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		entries := []Entry{p.peersEntry()}
		for ip, b := range p.standing.barriers {
			if b != reach.Unknown {
				entries = append(entries, Entry{ShelfPeers, barrierKeys[ip], string(b)})
			}
		}
		for c := range p.keeper.All() {
			entries = append(entries, heldEntry(c))
		}
		for o := range p.owned.from(0) {
			entries = append(entries, o.entry())
		}
		for _, m := range p.marks.All() {
			entries = append(entries, markEntry(m))
		}
		for _, e := range entries {
			if !yield(e) {
				return
			}
		}
	}
}

func (p *Peer) restore(saved iter.Seq[Entry]) error {
	var copies []keeper.Copy
	for e := range saved {
		var err error
		switch e.Shelf {
		case ShelfHeld:
			var c keeper.Copy
			c, err = p.parseHeld(e)
			copies = append(copies, c)
		case ShelfOwned:
			err = p.restoreOwned(e)
		case ShelfMarks:
			err = p.restoreMark(e)
		case ShelfPeers:
			err = p.restorePeers(e)
		}
		if err != nil {
			return fmt.Errorf("%w among the %v: %w", ErrCorrupt, e.Shelf, err)
		}
	}
	p.repairing.veteran, p.repairing.rusty = len(copies) > 0, len(copies) > 0
	p.keeper.Restore(copies)
	return nil
}

var errShort = errors.New("too short")

func heldEntry(c keeper.Copy) Entry {
	owner := c.Record.Owner()
	key := append(c.Record.Key().Append(binary.BigEndian.AppendUint16(nil, uint16(c.Home))), owner[:]...)
	times := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(c.Since)), uint64(c.Until))
	return Entry{ShelfHeld, string(key), string(times) + c.Record.Signed()}
}

func (p *Peer) parseHeld(e Entry) (c keeper.Copy, err error) {
	if len(e.Key) < 2 || len(e.Value) < 16 {
		return c, errShort
	}
	c.Record, err = record.Parse(e.Value[16:])
	if err != nil {
		return c, err
	}
	times := []byte(e.Value[:16])
	c.Since, c.Until = int64(binary.BigEndian.Uint64(times)), int64(binary.BigEndian.Uint64(times[8:]))
	c.Home = record.Home(binary.BigEndian.Uint16([]byte(e.Key[:2])))
	c.Point = c.Record.Key().Point(p.network, c.Home)
	return c, nil
}

func markEntry(m marks.Mark) Entry {
	return Entry{ShelfMarks, string(m.Key[:]), string(binary.BigEndian.AppendUint64(nil, m.Seq))}
}

func (p *Peer) restoreMark(e Entry) error {
	if len(e.Key) != len(marks.Key{}) || len(e.Value) != 8 {
		return errShort
	}
	p.marks.Restore(marks.Mark{Key: marks.Key([]byte(e.Key)), Seq: binary.BigEndian.Uint64([]byte(e.Value))})
	return nil
}

func (p *Peer) peersEntry() Entry {
	var b []byte
	for _, c := range p.worthRemembering() {
		b = c.Append(b)
	}
	return Entry{ShelfPeers, "table", string(b)}
}

func (p *Peer) restorePeers(e Entry) (err error) {
	if ip := slices.Index(barrierKeys[:], e.Key); ip >= 0 {
		p.standing.barriers[ip] = reach.Barrier(e.Value)
	} else {
		p.joining.remembered, err = wire.ParseContacts([]byte(e.Value))
	}
	return err
}

// savePeriod is how often the peers to start from are written down.
const savePeriod = 30 * time.Minute

// savePeers never replaces a list with nothing, since that is what a peer
// knows before it has joined.
func (p *Peer) savePeers() {
	if e := p.peersEntry(); e.Value != "" && p.disk.failure == nil {
		p.write(e)
		p.joining.saved = p.table.Len()
	}
}

// sweepPeriod is how often expired data is removed.
const sweepPeriod = 5 * time.Minute

func (p *Peer) sweep() {
	if p.disk.failure != nil {
		return
	}
	for _, c := range p.keeper.Expire(p.now) {
		p.write(Entry{Shelf: ShelfHeld, Key: heldEntry(c).Key})
	}
	for _, m := range p.marks.Expire(p.now.Add(-p.rules.MaxLifetime - network.Skew)) {
		p.write(Entry{Shelf: ShelfMarks, Key: string(m.Key[:])})
	}
}

// ownOnDisk is JSON because an operator may one day want to rescue the list.
type ownOnDisk struct {
	Intent
	Asked    int64  `json:"asked,omitempty"`
	Record   []byte `json:"record,omitempty"`
	Saved    bool   `json:"saved,omitempty"`
	Owed     bool   `json:"owed,omitempty"`
	Attacked bool   `json:"attacked,omitempty"`
}

func (o *own) entry() Entry {
	value, _ := json.Marshal(ownOnDisk{o.Intent, o.asked, []byte(o.record.Signed()), o.saved, o.owed, o.attacked}) // Plain data cannot fail.
	return Entry{ShelfOwned, string(o.Key.Append(nil)), string(value)}
}

func (p *Peer) restoreOwned(e Entry) (err error) {
	if len(e.Key) != record.KeySize {
		return errShort
	}
	var disk ownOnDisk
	if err := json.Unmarshal([]byte(e.Value), &disk); err != nil {
		return err
	}
	owned := Owned{Intent: disk.Intent, Saved: disk.Saved, Owed: disk.Owed, Attacked: disk.Attacked}
	owned.Key = record.KeyFrom([record.KeySize]byte([]byte(e.Key)))
	if len(disk.Record) > 0 {
		owned.Record, err = record.Parse(string(disk.Record))
		if err != nil {
			return err
		}
	}
	o := p.adopt(owned)
	o.asked, o.restored = disk.Asked, true
	return nil
}

func (p *Peer) adopt(owned Owned) *own {
	o := p.ownedUnder(owned.Key)
	o.Intent, o.record, o.newest, o.saved = owned.Intent, owned.Record, owned.Record, owned.Saved
	o.owed, o.attacked = owned.Owed, owned.Attacked
	if !o.record.IsZero() {
		o.lapses = o.record.Expires().UnixMilli()
	}
	p.schedule(o, p.now)
	return o
}
