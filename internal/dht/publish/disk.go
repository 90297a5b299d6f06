package publish

import (
	"encoding/json"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/record"
)

// onDisk is JSON because an operator may one day want to rescue the list.
type onDisk struct {
	Intent
	Asked  int64  `json:"asked,omitempty"`
	Record []byte `json:"record,omitempty"`
	Saved  bool   `json:"saved,omitempty"`
	// SavedSeq and HeldSeq are as in own, unless Record is saved.
	SavedSeq uint64 `json:"saved_seq,omitempty"`
	HeldSeq  uint64 `json:"held_seq,omitempty"`
	// Held says that the record is not saved, and is with the few members that there were.
	Held     bool `json:"held,omitempty"`
	Owed     bool `json:"owed,omitempty"`
	Attacked bool `json:"attacked,omitempty"`
	// Lapses is when an offer for once ends, in Unix milliseconds, if Record is of a later call that has not reached its holders.
	// Made is its version then.
	Lapses int64  `json:"lapses,omitempty"`
	Made   []byte `json:"made,omitempty"`
	// Ends is as in own, if Record expires before that.
	Ends int64 `json:"ends,omitempty"`
	// Replaced is as in own.
	Replaced int64 `json:"replaced,omitempty"`
	// Relisted is as in own. Earlier releases leave it out.
	Relisted int64 `json:"relisted,omitempty"`
	// Order is own.order. Earlier releases leave it out.
	Order uint64 `json:"order,omitempty"`
	// Stays and Emptied are as in own.
	Stays   []stay `json:"stays,omitempty"`
	Emptied int64  `json:"emptied,omitempty"`
}

// entry returns o as a restart is to find it. A trial that has succeeded is the intent there before it is in memory.
func (o *own) entry() disk.Entry {
	w, reach, owed, made := o.word, o.reach, o.owed, o.made
	for _, a := range o.trials {
		if a.reach > nowhere {
			if w, reach, owed, made = a.word, nowhere, false, a.record; a.record == o.record {
				reach = a.reach
			}
		}
	}
	var savedSeq, heldSeq uint64
	if reach != saved {
		savedSeq, heldSeq = o.savedSeq, o.heldSeq
	}
	var lapses int64
	switch {
	case reach > nowhere:
		made = record.Record{}
	case !made.IsZero():
		lapses = made.Expires().UnixMilli()
	case o.once() && !o.owed:
		lapses = o.lapses
	}
	var ends int64
	if !o.record.IsZero() && o.ends > o.record.Expires().UnixMilli() {
		ends = o.ends
	}
	value, _ := json.Marshal(onDisk{ // Plain data cannot fail.
		Intent: w.Intent, Asked: w.asked, Record: []byte(o.record.Signed()),
		Saved: reach == saved, SavedSeq: savedSeq, HeldSeq: heldSeq, Held: reach == held || reach == findable, Owed: owed, Attacked: o.attacked,
		Lapses: lapses, Made: []byte(made.Signed()), Ends: ends, Replaced: o.replaced, Relisted: o.relisted, Order: o.order, Stays: o.stays, Emptied: o.emptied,
	})
	return disk.Entry{Shelf: disk.Owned, Key: string(o.Key.Append(nil)), Value: string(value)}
}

// Entries returns what p has on disk.
func (p *Publisher) Entries() (entries []disk.Entry) {
	for o := range p.shelf.from(0) {
		entries = append(entries, o.entry())
	}
	return entries
}

// Signed returns the version in an entry that some peer wrote, or no record.
func Signed(e disk.Entry) record.Record {
	_, r, _ := parse(e)
	return r
}

func parse(e disk.Entry) (was onDisk, r record.Record, err error) {
	if len(e.Key) != record.KeySize {
		return was, r, disk.ErrShort
	}
	if err := json.Unmarshal([]byte(e.Value), &was); err != nil {
		return was, r, err
	}
	if was.Key = record.KeyFrom([record.KeySize]byte([]byte(e.Key))); len(was.Record) > 0 {
		r, err = record.Parse(string(was.Record))
	}
	return was, r, err
}

// Restore takes an entry that an earlier life wrote, and reports whether that was under another identity.
// Nothing in it counts as saved until the holders have signed for it again, since the disk may be an old one.
// Nothing is done about it before Resume.
func (p *Publisher) Restore(e disk.Entry) (foreign bool, err error) {
	was, r, err := parse(e)
	if err != nil {
		return false, err
	}
	self := p.env.Self.Key
	foreign = !r.IsZero() && r.Owner() != self || was.Key.Kind == record.Address && was.Key != record.AddressOf(self)
	if foreign {
		// The offers that were still to be made are now this peer's to make. It cannot renew or end the other's records.
		if r = (record.Record{}); was.Withdraw || was.Key.Kind == record.Address {
			was = onDisk{Intent: Intent{Key: was.Key}}
		}
	}
	o := p.take(Owned{Intent: was.Intent, Record: r, Saved: was.Saved, Owed: was.Owed, Attacked: was.Attacked})
	if !foreign {
		o.savedSeq, o.heldSeq = max(o.savedSeq, was.SavedSeq), max(o.heldSeq, was.HeldSeq)
		o.ends, o.replaced, o.relisted, o.emptied = max(o.ends, was.Ends), was.Replaced, was.Relisted, was.Emptied
		p.emptied = max(p.emptied, was.Emptied)
		p.rank(o, max(o.order, was.Order))
	}
	if o.Key.Kind == record.Address && !r.IsZero() {
		o.stays = withStay(was.Stays, stay{r.Addresses(), p.env.Now().UnixMilli()})
	}
	if was.Lapses > 0 && !r.IsZero() {
		o.lapses = was.Lapses
	}
	if was.Held && !r.IsZero() {
		o.reach = held
		o.reached(r)
	}
	if made, err := record.Parse(string(was.Made)); err == nil && !r.IsZero() {
		o.reached(made)
	}
	o.asked, o.restored, o.unsure = was.Asked, true, o.reach > nowhere
	o.inherited = o.Key.Kind == record.Provider
	return foreign, nil
}

// Assume takes on a record in the given state, which is known to be true. It is for simulations.
func (p *Publisher) Assume(owned Owned) { p.reconsider(p.take(owned)) }

func (p *Publisher) take(owned Owned) *own {
	o := p.ownedUnder(owned.Key)
	o.Intent, o.record, o.newest, o.owed, o.attacked = owned.Intent, owned.Record, owned.Record, owned.Owed, owned.Attacked
	if o.reach = nowhere; !o.record.IsZero() {
		o.lapses, o.keep, o.signed = o.record.Expires().UnixMilli(), o.record.Keep().UnixMilli(), o.record.Issued()
		p.rank(o, o.record.Seq())
		if o.ends = o.lapses; owned.Saved {
			o.reach, o.savedSeq, o.heldSeq = saved, o.record.Seq(), o.record.Seq()
			o.reached(o.record)
		}
	}
	return o
}
