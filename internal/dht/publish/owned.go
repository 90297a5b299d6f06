package publish

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"net/netip"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
)

// Owned is an intent and the state of its last version.
type Owned struct {
	Intent
	// Record is zero until a version has been signed.
	Record record.Record
	// Saved says that holders have signed for that version since the peer started, and that it is live or a withdrawal.
	Saved bool
	// Lapses is when the last version that reached its holders expires, or zero. Record may be of a call that has failed since.
	Lapses time.Time
	// Owed says that it was entrusted to the peer, and has not reached its holders since.
	Owed bool
	// Unconfirmed says that the intent came from a disk, which may be an old one, and that the holders are yet to be heard.
	Unconfirmed bool
	// Attacked and Err are as in the Outcome of its last publish.
	Attacked bool
	Err      error
}

// At returns o as it is at a later time, if nothing has been published meanwhile.
func (o Owned) At(now time.Time) Owned {
	if !o.Withdraw && !o.Record.IsZero() && !o.Record.Live(now) {
		if o.Saved = false; errors.Is(o.Err, ErrFewHolders) {
			o.Err = nil
		}
	}
	return o
}

// Stands reports whether o says that the peer provides something, now or soon.
func (o Owned) Stands(now time.Time) bool {
	if !o.Renew && !o.Owed && o.Lapses.IsZero() {
		return !o.Withdraw && !o.Record.IsZero() && o.Record.Live(now) // Its call has not succeeded, but readers may get it.
	}
	return !o.Withdraw && (o.Renew || o.Owed || now.Before(o.Lapses))
}

// A word is an intent as it was given: when, in Unix milliseconds, and by which of the peer's calls.
type word struct {
	Intent
	asked int64
	said  uint64
}

// A reach is how far a version has come.
type reach uint8

const (
	// nowhere is also for a last version that does not say what the intent does.
	nowhere reach = iota
	// held is with all the members that answer, who are too few to tell whether readers hear them.
	held
	// findable is with enough of a network that is too small to save it.
	findable
	saved
)

// own is all that the peer knows about one of its records.
type own struct {
	word
	// trials are the calls for one version only, whose intents take the place of one
	// that stands only once they are saved, or findable among too few holders.
	trials []*attempt
	point  keyspace.Point
	// record is the last version that the peer signed, at signed, for its call number call.
	// written is the write that put it on disk.
	record  record.Record
	written int
	signed  time.Time
	call    uint64
	// order is that version's place among all that the peer has signed. It is its number, or more if a clock has gone back.
	order uint64
	// newest is the same as record, unless a holder has shown one that the peer forgot. keep is the
	// latest Keep of any that it knows of, in Unix milliseconds.
	newest record.Record
	keep   int64
	// ends is the latest expiry of any that it knows of, and replaced that of those before the last that was no mere renewal.
	ends, replaced int64
	// relisted is as replaced, for the last that a caller has had repeated from a disk. If that was an old one, it may have replaced a forgotten version.
	relisted int64
	// lapses is when the last version that reached its holders expires, in Unix milliseconds.
	lapses int64
	// made is the version of an offer for once that has reached its holders. It stands until it expires, whatever fails after it.
	made record.Record
	// These are only for the address record. emptied is the Publisher's.
	stays   []stay
	emptied int64
	// savedSeq is the highest number that a quorum has signed for, and heldSeq the highest that all who answer have.
	savedSeq, heldSeq uint64
	// attempts are in progress. latest is the last publish, while it lasts. After one that failed, the next waits until retry.
	attempts int
	latest   *attempt
	err      error
	retry    time.Time
	backoff  time.Duration
	timer    timer.Timer
	turn     Turn
	counted  [totals]bool

	reach reach
	// unsure says that reach is only a hint, because it came from a disk or the network has grown since.
	unsure bool
	// unwritten says that the disk was failing when the entry should have been written.
	unwritten bool
	// replaces says that an earlier version may have been live when the last was signed.
	replaces bool
	// again says that the version is saved, and is to be delivered once more. That is only a precaution unless it is endangered.
	again, endangered bool
	owed, attacked    bool
	// restored says that the intent came from a disk, which may be an old one, and that no version of it has reached
	// its holders since. heard says that they have shown nothing later, whether or not they took ours.
	restored, heard bool
	// inherited says that the intent came from a disk, and that the peer has signed nothing for it since. Whoever
	// has confirmed its version may only have stood in for holders who were away, and who have a later one.
	inherited bool
	// inquired says that they have been asked for a later version since the peer started.
	inquired bool
	// hurried says that someone waits for them to be heard.
	hurried bool
}

// Turn makes o an Item of the backlog.
func (o *own) Turn() *Turn { return &o.turn }

func (o *own) view(now time.Time) Owned {
	// A version is found to lack an address only after the holders have been asked.
	unconfirmed := o.restored && !o.heard && (o.renews() || o.owed || o.displaced(now) || o.unsure && o.matters(now)) && !errors.Is(o.err, ErrNoAddress)
	var lapses time.Time
	if o.lapses > 0 {
		lapses = time.UnixMilli(o.lapses)
	}
	return Owned{
		Lapses: lapses, Intent: o.Intent, Record: o.record, Saved: o.reach == saved && !o.unsure, Owed: o.owed, Unconfirmed: unconfirmed, Attacked: o.attacked, Err: o.err,
	}.At(now)
}

func (o *own) isSaved(now time.Time) bool {
	return o.reach == saved && !o.unsure && (o.Withdraw || o.record.Live(now))
}

// intend makes w the intent that stands.
func (o *own) intend(w word) {
	o.word, o.trials, o.err, o.made = w, nil, nil, record.Record{}
	o.reach, o.unsure, o.owed, o.restored, o.inherited = nowhere, false, false, false, false
	if o.lapses <= w.asked {
		o.lapses = 0 // What had ended before is nothing that this intent has let lapse.
	}
}

// promised reports whether a caller has been told that o provides something, now or soon.
func (o *own) promised(now time.Time) bool {
	return !o.Withdraw && (o.Renew || o.owed || now.UnixMilli() < o.lapses)
}

// displaced reports whether an offer for once is still to last, and the last version is one that has not reached
// its holders. Any one copy of that would spread, and end the offer.
func (o *own) displaced(now time.Time) bool {
	return o.reach == nowhere && !o.made.IsZero() && o.made.Live(now)
}

// matters reports whether it makes a difference to readers who holds o's version. It does while any version could be live.
func (o *own) matters(now time.Time) bool {
	return now.UnixMilli() < o.ends || o.Withdraw && now.Before(o.record.Keep().Add(network.Skew))
}

// guards reports whether o's version is saved or findable, and readers could be misled if its holders lost it. That goes for one that has expired too, if it may have ended a longer one.
func (o *own) guards(now time.Time) bool {
	return o.reach >= findable && !o.unsure && (o.matters(now) || o.replaces && now.Before(o.record.Keep()))
}

// outdated reports whether a new version would name other addresses than the last.
func (o *own) outdated(public []netip.AddrPort) bool {
	return len(public) > 0 && o.Outdates(o.record, public)
}

// reaffirmed reports whether a caller wants a version to stand that came from a disk. If that is an old one, a later version may outrank it.
func (o *own) reaffirmed() bool { return o.owed && o.reach > nowhere && o.call == 0 }

func (o *own) onTrial() bool { return len(o.trials) > 0 }

// forgot reports whether holders have shown a version that the peer's last one does not account for.
func (o *own) forgot() bool {
	return o.newest != o.record || !o.record.IsZero() && o.keep > o.record.Keep().UnixMilli()
}

// superseded reports whether holders have shown a later word of the peer's than the
// intent that it read from disk. Its address is always the one that it has now.
func (o *own) superseded() bool {
	return (o.restored || o.inherited) && o.Key.Kind == record.Provider && o.newest != o.record && o.newest.Issued().UnixMilli() > o.asked && !o.onlySeemsLater()
}

// onlySeemsLater reports whether the version that holders have shown was signed before the disk's, by a fast clock. Whatever is
// signed afterwards is kept at least as long: it follows from the disk's, or allows for all from before a later start.
func (o *own) onlySeemsLater() bool {
	return !o.record.IsZero() && o.newest.Keep().Before(o.record.Keep()) && o.newest.Issued().UnixMilli() <= o.asked+2*network.Skew.Milliseconds()
}

// heed puts what the holders have shown in the place of what the disk said. public are the addresses that the peer is known to have had.
func (o *own) heed(now time.Time, public []netip.AddrPort) {
	in := o.Heed(now, o.newest)
	if !slices.EqualFunc(in.Addresses, o.Addresses, bytes.Equal) {
		if !o.record.IsZero() && mayComeOf(o.record.Addresses(), o.Addresses) {
			public = slices.Concat(public, filledIn(o.record.Addresses(), o.Addresses)) // The backup may have been restored elsewhere.
		}
		in.Addresses = unfill(in.Addresses, public)
	}
	o.Intent, o.record, o.lapses = in, o.newest, o.newest.Expires().UnixMilli()
	o.reach, o.unsure, o.owed = held, true, false
	o.reached(o.record)
}

// reached takes a version of o's intent that has reached its holders.
func (o *own) reached(r record.Record) {
	if o.made = (record.Record{}); o.once() {
		o.made = r
	}
}

// Totals counts a peer's records. One may be in several of the counts.
type Totals struct {
	// Standing are those that it provides, of which Unsaved are not saved and Attacked are under attack.
	Standing, Unsaved, Attacked int
	// Lapsed are those that it renews, and that have expired while they wait for that.
	Lapsed int
	// Queued are the records and withdrawals that it has yet to save, to confirm or to renew, and is at work on.
	Queued int
}

// totals is how many counts a Totals has.
const totals = 5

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

func (s *shelf) remove(o *own) {
	s.count(o, [totals]bool{})
	s.byPlace.Delete(placeOf(o.point, o.Key))
}

// recount brings the totals up to date with o.
func (s *shelf) recount(now time.Time, o *own, queued bool) {
	stands, lapsed := o.view(now).Stands(now), o.renews() && o.lapses > 0 && o.lapses <= now.UnixMilli()
	s.count(o, [...]bool{stands, stands && !o.isSaved(now), stands && o.attacked, lapsed, queued})
}

func (s *shelf) count(o *own, states [totals]bool) {
	t := &s.totals
	for i, total := range [...]*int{&t.Standing, &t.Unsaved, &t.Attacked, &t.Lapsed, &t.Queued} {
		if states[i] && !o.counted[i] {
			*total++
		} else if !states[i] && o.counted[i] {
			*total--
		}
	}
	o.counted = states
}
