// Package ledger has the rules for what an owner says under one key. It knows nothing of the network or of timers.
//
// Each writer on the owner's machine has one word under a key, and the word with the highest edit stands. A record
// carries all of them, so the owner's disk is only one more replica: a Row that is shown a version which it has
// forgotten takes the later words from that. docs/design/ledger.md has the invariants.
package ledger

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// An Offer is one party's word that it has some content. The user has at most one under a key. A gateway has one for
// each of its clients, which is called a lease.
type Offer struct {
	// Addresses are templates, as [record.IPs.Fill] takes them, the most useful first.
	Addresses [][]byte      `json:"addresses,omitempty"`
	Lifetime  time.Duration `json:"lifetime"`
	// Renew keeps it until it is replaced. Otherwise it ends at Until, in Unix milliseconds.
	// That is 0 while its Lifetime is yet to begin, which it does when a version reaches its holders.
	Renew bool  `json:"renew,omitempty"`
	Until int64 `json:"until,omitempty"`

	// The rest is only for leases.

	// Client tells apart a gateway's programs. It is empty if the lease is known only from a record.
	Client string `json:"client,omitempty"`
	// Source names the evidence that the lease may be published. It needs none if this is empty.
	Source string `json:"source,omitempty"`
	// Partial says that the program has only some of the content.
	Partial bool `json:"partial,omitempty"`
	// Inherited says that it was made of an earlier release's offer, which may as well have been the user's.
	// So the user's next word ends it.
	Inherited bool `json:"-"`
	// Earlier says that its program has not asked for it since the start, so that another clock may have dated it.
	Earlier bool `json:"-"`
	// Carried is by how much Until has been put off since the program last asked.
	Carried time.Duration `json:"carried,omitempty"`
	// Note is the gateway's own, and is kept on disk. Memo is too, and is forgotten at a restart.
	Note string `json:"note,omitempty"`
	Memo any    `json:"-"`
}

// Live reports whether o has not run out.
func (o Offer) Live(now time.Time) bool { return o.Renew || o.Until == 0 || now.UnixMilli() < o.Until }

// Asked returns when a lease's program last asked for it.
func (o Offer) Asked() time.Time { return time.UnixMilli(o.Until).Add(-o.Lifetime - o.Carried) }

// NeedsPermit reports whether o has a source that a gateway decides on.
func (o Offer) NeedsPermit() bool { return o.Source != "" && !strings.HasPrefix(o.Source, learnedAt) }

// SameAs reports whether o and other were asked for in the same words.
func (o Offer) SameAs(other Offer) bool {
	sameTerms := o.Renew == other.Renew && o.Lifetime == other.Lifetime && o.Source == other.Source
	return sameTerms && sameAddresses(o.Addresses, other.Addresses)
}

// A Word is all that one writer has last asked for.
type Word struct {
	Writer record.Writer `json:"writer"`
	// Edit orders the words under a key. It is about the time of asking, in Unix milliseconds.
	Edit   uint64  `json:"edit"`
	Offers []Offer `json:"offers,omitempty"`

	// insists is set for a word that was given since the start, which is therefore later than any that the row has
	// forgotten, whatever their edits. It is how many more of those it may be put above. A limit is needed since two
	// running copies of one node would otherwise never stop.
	insists uint8
	// undated says that Edit is from a clock that peers had not agreed with.
	undated bool
}

const maxInsists = 4

// Fresh reports whether w was given since the start.
func (w Word) Fresh() bool { return w.insists > 0 }

// A Stage is how far a row's version has come.
type Stage uint8

// The stages. Their numbers are on disk.
const (
	// Outdated is for a version that must be replaced whatever it says, since holders have one that it may lose to.
	Outdated Stage = iota
	// Signed has not reached its holders.
	Signed
	// Held is with all the members that answer, who are too few to tell whether readers hear them.
	Held
	// Findable is with enough of a network that is too small to save it.
	Findable
	Saved
)

// A Row is all that an owner knows under one key. The zero Row has had no word.
type Row struct {
	// Label is the caller's name for the key, which is only kept for it.
	Label []byte `json:"label,omitempty"`
	// Words has at most one for each writer, in order of writer.
	Words []Word `json:"words,omitempty"`
	// Version is the last record that the owner signed, or zero.
	Version record.Record `json:"-"`
	Stage   Stage         `json:"stage,omitempty"`
	// Owed says that a word has been given, and that no version with it has reached its holders.
	Owed bool `json:"owed,omitempty"`
	// Top is the highest Seq of any version that the row knows of.
	Top uint64 `json:"top,omitempty"`
	// Reached is the highest that has reached its holders.
	Reached uint64 `json:"reached,omitempty"`

	// These are in Unix milliseconds.

	// Keep and Ends are the latest keep and the latest expiry of any version that the row knows of.
	Keep int64 `json:"keep,omitempty"`
	Ends int64 `json:"ends,omitempty"`
	// Lapses is when the last version that reached its holders expires.
	Lapses int64 `json:"lapses,omitempty"`
	// Contested is until when a reader would get a replaced word, if the holders lost the version.
	Contested int64 `json:"contested,omitempty"`

	// Shows are the sources of the leases that readers may be getting.
	Shows []string `json:"shows,omitempty"`
	// Mixed says that the row is from a release that kept a key's leases in the user's offer.
	Mixed bool `json:"mixed,omitempty"`
}

// A Date is when a word is given.
type Date struct {
	Time time.Time
	// Agreed says that peers have agreed with the clock. Otherwise the word is dated again once they do.
	Agreed bool
	// Above is a Seq of the owner's own that it has seen elsewhere, and that the word must outrank.
	Above uint64
}

// Word returns a writer's, which has an Edit of 0 if it has given none.
func (r *Row) Word(writer record.Writer) Word {
	for _, w := range r.Words {
		if w.Writer == writer {
			return w
		}
	}
	return Word{Writer: writer}
}

// Say replaces a writer's word, which then outranks all that came before it. That of record.Everyone ends all others.
func (r *Row) Say(writer record.Writer, offers []Offer, date Date) {
	if date.Agreed {
		r.Redate(date) // Done any later, that would put earlier words above this one.
	}
	r.say(writer, offers, date)
}

func (r *Row) say(writer record.Writer, offers []Offer, date Date) {
	r.Top = max(r.Top, date.Above)
	edit := max(record.Millis(date.Time), record.EditOf(r.Top)+1, r.lastEdit()+1)
	r.put(Word{Writer: writer, Edit: edit, Offers: offers, insists: maxInsists, undated: !date.Agreed})
	r.Owed, r.Mixed = true, false
}

// TakeBack undoes the user's last word, which was signed and has not been saved. before is the row as it was.
// The earlier word is said again even if it offers nothing, since any one copy of the failed version would replace it.
func (r *Row) TakeBack(before *Row, date Date) {
	r.restoreInherited(before)
	r.Say(record.User, before.Word(record.User).Offers, date)
}

// Amend changes the offers of a word that stands, for a reason other than a call. It outranks nothing, so it does no
// harm if the word came from an old disk.
func (r *Row) Amend(writer record.Writer, offers []Offer) {
	if w := r.Word(writer); w.Edit > 0 {
		w.Offers = offers
		r.put(w)
	}
}

// WithEarlier returns r with an offer of the user's in place of the one that has replaced it, to draft a version of.
// That is as if the version had been signed in between. So it reports false once anything has been signed or learned
// that ranks as high, or the user has withdrawn.
func (r *Row) WithEarlier(w Word) (Row, bool) {
	spoken := max(record.EditOf(r.Top), r.Word(record.Everyone).Edit)
	if w.undated || w.Edit <= spoken || w.Edit >= r.Word(record.User).Edit {
		return Row{}, false
	}
	earlier := *r
	earlier.put(w)
	return earlier, true
}

// Undated reports whether any word was given before peers had agreed with the clock.
func (r *Row) Undated() bool {
	return slices.ContainsFunc(r.Words, func(w Word) bool { return w.undated })
}

// LastWriter returns who has spoken last.
func (r *Row) LastWriter() record.Writer {
	edits := r.edits()
	return record.Writer(slices.Index(edits[:], r.lastEdit()))
}

// Leases reports whether a gateway has a lease that has not run out, permitted or not.
func (r *Row) Leases(gateway record.Writer, now time.Time) bool {
	return slices.ContainsFunc(r.Word(gateway).Offers, func(o Offer) bool { return o.Live(now) })
}

// Redate dates the words again that were given before peers had agreed with the clock, and reports whether there were
// any. Nothing has been signed with those.
func (r *Row) Redate(date Date) bool {
	undated := r.takeOut(func(w Word) bool { return w.undated })
	for _, w := range undated {
		r.say(w.Writer, w.Offers, date)
	}
	return len(undated) > 0
}

// MarkEarlier notes that r's leases are from an earlier run.
func (r *Row) MarkEarlier() {
	for o := range r.leases {
		o.Earlier = true
	}
}

// Shift returns r with the ends of some leases moved.
func (r *Row) Shift(d time.Duration, which func(Offer) bool) Row {
	shifted := *r
	shifted.Words = slices.Clone(r.Words)
	for i, w := range shifted.Words {
		if w.Writer <= record.User || (w.Writer == record.Visitors && d > 0) {
			continue // Visitors are on other machines, which do not sleep with this one.
		}
		offers := slices.Clone(w.Offers)
		for j, o := range offers {
			if o.Until > 0 && which(o) {
				offers[j].Until = max(o.Until+d.Milliseconds(), 1)
			}
		}
		shifted.Words[i].Offers = offers
	}
	return shifted
}

// Shorten ends in time the offers that were dated by a clock which has been set back since. That cannot be undone,
// so both the owner's clock and its peers' must call for it.
func (r *Row) Shorten(s Setting, slack time.Duration) {
	for _, w := range r.Words {
		for i, o := range w.Offers {
			latest := s.EndOf(o.Lifetime + min(o.Carried, o.Lifetime))
			if o.Until > latest.Add(slack).UnixMilli() {
				w.Offers[i].Until = latest.UnixMilli()
			}
		}
	}
}

// leases yields the offers of programs, whether or not they have run out.
func (r *Row) leases(yield func(*Offer) bool) {
	for _, w := range r.Words {
		for i := range w.Offers {
			if w.Writer > record.User && !yield(&w.Offers[i]) {
				return
			}
		}
	}
}

// HasLeases reports whether any program has an offer in r, or may have one in what readers get.
func (r *Row) HasLeases() bool {
	for range r.leases {
		return true
	}
	return len(r.Shows) > 0
}

// Share lets r's leases use the memory of those parts of like that they have too, and then makes like one of them.
// A program names the same addresses under each of its keys.
func (r *Row) Share(like *Offer) {
	for o := range r.leases {
		if o.Client == like.Client && o.Source == like.Source && sameAddresses(o.Addresses, like.Addresses) {
			o.Client, o.Source, o.Addresses = like.Client, like.Source, like.Addresses
		}
		*like = *o
	}
}

// put sets a word, and drops those that the user's withdrawal has ended.
func (r *Row) put(w Word) {
	words := slices.DeleteFunc(slices.Clone(r.Words), func(old Word) bool { return old.Writer == w.Writer })
	words = append(words, w)
	slices.SortFunc(words, func(a, b Word) int { return cmp.Compare(a.Writer, b.Writer) })
	r.Words = words
	withdrawal := r.Word(record.Everyone).Edit
	r.takeOut(func(w Word) bool { return w.Writer != record.Everyone && w.Edit <= withdrawal })
}

// takeOut removes some words, and returns them in order of edit.
func (r *Row) takeOut(match func(Word) bool) (taken []Word) {
	if !slices.ContainsFunc(r.Words, match) {
		return nil
	}
	taken = slices.DeleteFunc(slices.Clone(r.Words), func(w Word) bool { return !match(w) })
	r.Words = slices.DeleteFunc(slices.Clone(r.Words), match)
	slices.SortFunc(taken, func(a, b Word) int { return cmp.Compare(a.Edit, b.Edit) })
	return taken
}

func (r *Row) edits() (edits record.Edits) {
	for _, w := range r.Words {
		edits[w.Writer] = w.Edit
	}
	return edits
}

func (r *Row) lastEdit() uint64 {
	edits := r.edits()
	return slices.Max(edits[:])
}

func sameAddresses(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) }

func hasAddress(addresses [][]byte, a []byte) bool {
	return slices.ContainsFunc(addresses, func(other []byte) bool { return bytes.Equal(a, other) })
}
