package publish

import (
	"encoding/binary"
	"encoding/json"
	"iter"
	"net/netip"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
)

// Owned is an intent and the state of its last version.
type Owned struct {
	Intent
	// Record is zero until a version has been signed.
	Record record.Record
	Saved  bool
	// Owed says that it was entrusted to the peer, and has not been saved since.
	Owed bool
	// Attacked and Err are as in the Outcome of its last publish.
	Attacked bool
	Err      error
}

// Stands reports whether o says that the peer provides something, now or soon.
func (o Owned) Stands(now time.Time) bool {
	return !o.Withdraw && (o.Renew || o.Owed || !o.Record.IsZero() && o.Record.Live(now))
}

// own is all that the peer knows about one of its records.
type own struct {
	Intent
	// asked is when the intent was given, in Unix milliseconds.
	asked int64
	// trials are the calls for one version only, whose intents take the place of one
	// that stands only once they are saved, or findable among too few holders.
	trials []*rpc.Job
	point  keyspace.Point
	// record is the last version that the peer signed, at signed, for its call number call.
	// written is the write that put it on disk.
	record  record.Record
	written int
	signed  time.Time
	call    uint64
	// newest is the same, unless a holder has shown one that the peer forgot. keep is the
	// latest Keep of any that it forgot, in Unix milliseconds.
	newest record.Record
	keep   int64
	// lapses is when the last version that was saved expires, in Unix milliseconds.
	lapses int64
	// latest is the last publish, while it lasts.
	latest  *attempt
	err     error
	timer   timer.Timer
	backoff time.Duration
	turn    Turn
	counted [4]bool

	saved, owed, attacked bool
	// restored says that the intent came from a disk, which may be an old one, and
	// has not been saved since.
	restored bool
}

// Turn makes o an Item of the backlog.
func (o *own) Turn() *Turn { return &o.turn }

func (o *own) view() Owned {
	return Owned{Intent: o.Intent, Record: o.record, Saved: o.saved, Owed: o.owed, Attacked: o.attacked, Err: o.err}
}

func (o *own) intend(in Intent, asked time.Time) {
	o.Intent, o.asked, o.trials, o.owed, o.restored = in, asked.UnixMilli(), nil, false, false
}

// standing reports whether o calls for another version, now or later.
func (o *own) standing(now time.Time) bool {
	if o.Withdraw {
		return o.owed || !o.saved && !o.record.IsZero() && now.Before(o.record.Keep())
	}
	return o.owed || o.Renew
}

// seenTo reports whether o's intent is being worked on, or is saved in a version that is good for a while yet.
func (o *own) seenTo(now time.Time, public []netip.AddrPort) bool {
	switch {
	case o.owed:
		return true
	case !o.saved:
		return false
	case o.Withdraw:
		return true
	}
	moved := len(public) > 0 && o.Outdates(o.record, public)
	return !moved && o.record.Live(now.Add(o.Lifetime/3))
}

// outdated reports whether o is renewed, and a new version would name other addresses than the last.
func (o *own) outdated(public []netip.AddrPort) bool {
	return o.Renew && !o.Withdraw && len(public) > 0 && o.Outdates(o.record, public)
}

func (o *own) onTrial() bool {
	return slices.ContainsFunc(o.trials, func(j *rpc.Job) bool { return !j.Over })
}

// forgot reports whether holders have shown a version that the peer's last one does not account for.
func (o *own) forgot() bool {
	return o.newest != o.record || !o.record.IsZero() && o.keep > o.record.Keep().UnixMilli()
}

// superseded reports whether holders have shown a later word of the peer's than the
// intent that it read from disk. Its address is always the one that it has now.
func (o *own) superseded() bool {
	return o.restored && o.Key.Kind == record.Provider && o.newest != o.record && o.newest.Issued().UnixMilli() > o.asked
}

// Totals counts a peer's records. One may be in several of the counts.
type Totals struct {
	// Standing are those that it provides, of which Unsaved are not saved and Attacked are under attack.
	Standing, Unsaved, Attacked int
	// Queued are the records and withdrawals that it has yet to save or to renew, and is at work on.
	Queued int
}

// A shelf has the peer's records in order of point.
type shelf struct {
	byPlace btree.Map[string, *own]
	totals  Totals
}

func placeOf(point keyspace.Point, key record.Key) string {
	return string(key.Append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+record.KeySize), uint64(point))))
}

func (s *shelf) get(point keyspace.Point, key record.Key) (*own, bool) {
	return s.byPlace.Get(placeOf(point, key))
}

func (s *shelf) from(point keyspace.Point) iter.Seq[*own] {
	return func(yield func(*own) bool) {
		s.byPlace.Ascend(placeOf(point, record.Key{}), func(_ string, o *own) bool { return yield(o) })
	}
}

// recount brings the totals up to date with o.
func (s *shelf) recount(now time.Time, o *own) {
	stands, t := o.view().Stands(now), &s.totals
	states := [...]bool{stands, stands && !o.saved, stands && o.attacked, o.turn.Queued() || !o.saved && o.standing(now)}
	for i, total := range [...]*int{&t.Standing, &t.Unsaved, &t.Attacked, &t.Queued} {
		if states[i] && !o.counted[i] {
			*total++
		} else if !states[i] && o.counted[i] {
			*total--
		}
	}
	o.counted = states
}

// onDisk is JSON because an operator may one day want to rescue the list.
type onDisk struct {
	Intent
	Asked    int64  `json:"asked,omitempty"`
	Record   []byte `json:"record,omitempty"`
	Saved    bool   `json:"saved,omitempty"`
	Owed     bool   `json:"owed,omitempty"`
	Attacked bool   `json:"attacked,omitempty"`
}

func (o *own) entry() disk.Entry {
	value, _ := json.Marshal(onDisk{o.Intent, o.asked, []byte(o.record.Signed()), o.saved, o.owed, o.attacked}) // Plain data cannot fail.
	return disk.Entry{Shelf: disk.Owned, Key: string(o.Key.Append(nil)), Value: string(value)}
}

// Entries returns what p has on disk.
func (p *Publisher) Entries() (entries []disk.Entry) {
	for o := range p.shelf.from(0) {
		entries = append(entries, o.entry())
	}
	return entries
}

// Restore takes an entry that an earlier life wrote.
func (p *Publisher) Restore(e disk.Entry) (err error) {
	if len(e.Key) != record.KeySize {
		return disk.ErrShort
	}
	var saved onDisk
	if err := json.Unmarshal([]byte(e.Value), &saved); err != nil {
		return err
	}
	owned := Owned{Intent: saved.Intent, Saved: saved.Saved, Owed: saved.Owed, Attacked: saved.Attacked}
	owned.Key = record.KeyFrom([record.KeySize]byte([]byte(e.Key)))
	if len(saved.Record) > 0 {
		if owned.Record, err = record.Parse(string(saved.Record)); err != nil {
			return err
		}
	}
	p.Assume(owned)
	o := p.ownedUnder(owned.Key)
	o.asked, o.restored = saved.Asked, true
	return nil
}

// Assume takes on a record in the given state.
func (p *Publisher) Assume(owned Owned) {
	o := p.ownedUnder(owned.Key)
	o.Intent, o.record, o.newest, o.saved = owned.Intent, owned.Record, owned.Record, owned.Saved
	if o.owed, o.attacked = owned.Owed, owned.Attacked; !o.record.IsZero() {
		o.lapses, o.signed = o.record.Expires().UnixMilli(), o.record.Issued()
	}
	p.schedule(o, p.env.Now())
}
