package query

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// claimants is how many of those who claim a version are asked for it, in each round of follow-ups.
// All of a round's requests share one wait, so liars can add three waits to a lookup and no more.
var claimants = [...]int{2, 4, math.MaxInt}

// maxRounds includes the repeats of the last round, which only a majority of the witnesses can cause.
const maxRounds = len(claimants) + 2

// An answer has about recordsRoom bytes for records, which is maxEach of the usual size.
const recordsRoom, maxEach = 1050, 6

// A followUp is a request to a witness about particular owners.
type followUp struct {
	to  *witness
	get *wire.Get
	// claims are the versions that it is asked to show. Their owners come first in get.Have.
	claims []record.Version
	// owners are all that it is about.
	owners []*owner
	// last says that no ordinary round comes after its own, and rollCall that it is part of that.
	last, rollCall bool
	// recheck says that it asks a cache whether records have been renewed. Any owner can have that asked
	// all the time, so the cache may decline, and silence is not held against it.
	recheck bool
	// spared says that silence does not put the witness out.
	spared bool
}

func (f *followUp) about(tag record.Tag) bool {
	return slices.ContainsFunc(f.get.Have, func(v record.Version) bool { return v.Owner == tag })
}

// relayed reports whether f goes to a cache that may have to ask the key's holders first.
func (f *followUp) relayed() bool {
	page := f.to.claims[:f.to.onPage]
	return f.recheck || f.get.ToCache() && slices.ContainsFunc(f.owners, func(o *owner) bool {
		return !slices.ContainsFunc(page, func(v record.Version) bool { return v.Owner == o.tag })
	})
}

// declined takes a refusal of an optional follow-up. The cache may be the only honest one, so its owners are left out.
func (f *followUp) declined() {
	for _, o := range f.owners {
		o.declined = true
	}
}

// A batch gathers one round's questions into few requests.
type batch struct {
	*tally
	random *rand.Rand
	// order has the witnesses in the order in which to ask them. Those who are asked anyway come first, which saves requests.
	order []*witness
	// voters is how many there are, and last says that this is the last of the ordinary rounds, or comes after it.
	voters int
	last   bool
	// each is how many claims one request may have.
	each     int
	requests []*followUp
}

func (t *tally) newBatch(last bool, random *rand.Rand) *batch {
	b := &batch{tally: t, random: random, order: env.Draw(random, slices.Clone(t.witnesses), len(t.witnesses)), voters: t.voters(), last: last, each: 1}
	// In the last round a claim that is left standing keeps its owner off the page, so nobody must be able to plead lack of room.
	if !last || t.swamped {
		b.each = t.recordsEach()
	}
	return b
}

// preferQuick has the quicker half of the witnesses asked first. Their order stays random, so that liars cannot have
// every request by being quick.
func (b *batch) preferQuick() {
	times := []time.Duration{0}
	for _, w := range b.order {
		times = append(times, w.Took)
	}
	slices.Sort(times)
	slow := func(w *witness) int { return max(cmp.Compare(w.Took, times[len(times)/2]), 0) }
	slices.SortStableFunc(b.order, func(v, w *witness) int { return slow(v) - slow(w) })
}

// recordsEach returns how many of this key's records are likely to fit in an answer. To ask for more would leave the rest to
// later rounds, which ask several witnesses for each, and a page of long records would fill the holders' uplinks.
func (t *tally) recordsEach() int {
	sizes := []int{0}
	for _, o := range t.owners {
		if !o.best.IsZero() {
			sizes = append(sizes, wire.RecordSize(o.best))
		}
	}
	slices.Sort(sizes)
	return min(max(recordsRoom/max(sizes[len(sizes)/2], 1), 1), maxEach)
}

// add has w asked to show the version of o's that it claims, or with a claim of 0 whether it has a newer one than we do.
func (b *batch) add(w *witness, o *owner, claim uint64) {
	// Liars can list other owners for every reader. If caches had to ask the holders about them all, there might as well be no caches.
	claimed, optional := claim > 0, b.cached && claim == 0 && o.fringe(b.voters)
	i := slices.IndexFunc(b.requests, func(f *followUp) bool {
		alike := f.to == w && !f.recheck && f.get.Optional == optional
		return alike && b.fits(f, claimed)
	})
	if i < 0 {
		i = len(b.requests)
		b.requests = append(b.requests, &followUp{to: w, get: w.about.get(), last: b.last, rollCall: b.rollCall})
	}
	f, have := b.requests[i], record.Version{Owner: o.tag, Seq: o.seq()}
	f.get.Optional, f.owners, w.asked = optional, append(f.owners, o), append(w.asked, o.tag)
	if !claimed {
		if b.cached && o.best.IsZero() {
			// The record is on its way from another cache, and this one would have to get it from the holders.
			have.Seq = b.leastClaim(o)
			o.floor = max(o.floor, have.Seq)
		} else if w.behind() {
			have.Seq = max(have.Seq, 1) // It only corrects, and the version to be corrected may still be on its way.
		}
		// If the newer records do not all fit, each witness shows others.
		f.get.Have = slices.Insert(f.get.Have, len(f.claims)+b.random.IntN(len(f.get.Have)-len(f.claims)+1), have)
		return
	}
	f.get.Have = slices.Insert(f.get.Have, len(f.claims), have)
	f.claims = append(f.claims, record.Version{Owner: o.tag, Seq: claim})
	b.chased[f.claims[len(f.claims)-1]]++
	// One that has a full request goes to the back, so that a page of large records is spread over many.
	if len(f.claims) == b.each {
		b.order = append(slices.DeleteFunc(b.order, func(other *witness) bool { return other == w }), w)
	}
}

// fits reports whether f can be about one more owner. An answer lists all its versions before it shows any, so in the
// last round a request with a claim stays so short that the first record must fit.
func (b *batch) fits(f *followUp, claimed bool) bool {
	if claimed && len(f.claims) >= b.each {
		return false
	}
	if b.last && (claimed || len(f.claims) > 0) {
		return wire.HasRoomBeside(len(f.get.Have) + 1)
	}
	return len(f.get.Have) < wire.MaxLimit
}

// recheck has every cache asked whether o has renewed its record.
func (b *batch) recheck(o *owner) {
	o.rechecked, o.unrenewed = o.seq(), 0
	for _, w := range b.order {
		if w.out {
			continue
		}
		i := slices.IndexFunc(b.requests, func(f *followUp) bool { return f.to == w && f.recheck && len(f.get.Have) < wire.MaxLimit })
		if i < 0 {
			i = len(b.requests)
			b.requests = append(b.requests, &followUp{to: w, get: w.about.get(), last: b.last, recheck: true})
		}
		f := b.requests[i]
		f.get.Optional, f.owners = true, append(f.owners, o)
		f.get.Have = slices.Insert(f.get.Have, b.random.IntN(len(f.get.Have)+1), o.best.Version())
	}
}

// followUps returns what must still be asked before the page can be returned: for the records
// behind the claims that matter, and about each owner on the page, of every holder that has not spoken of it.
func (t *tally) followUps(now time.Time, round int, random *rand.Rand) []*followUp {
	b := t.newBatch(round == len(claimants)-1, random)
	if round == 0 {
		b.preferQuick()
	}
	// Claims matter until the page is full of owners that have been shown, or that most replicas list.
	// Caches that were filled at different times disagree about a place or two, so there a third will do.
	majority, solid, places := b.voters/2+1, 0, t.places()
	if t.cached {
		majority = max((b.voters+2)/3, 1)
	}
	var awaited []*owner
	for _, o := range t.ranked(now) {
		if solid == places {
			break
		}
		claiming := slices.DeleteFunc(slices.Clone(b.order), func(w *witness) bool { return w.claim(o) == 0 })
		for _, w := range claiming {
			// A minority may all be bluffing. Each is put to the test at once, or they could take a round each.
			claim := record.Version{Owner: o.tag, Seq: w.claim(o)}
			if t.chased[claim] < claimants[round] || len(claiming) < majority && !w.tested {
				w.tested = true
				b.add(w, o, claim.Seq)
			}
		}
		// A renewal that has just been fetched is asked about again only once it has expired.
		if len(claiming) == 0 && o.rechecked != o.seq() && (t.lapses(o, now) || o.rechecked == 0 && t.lapses(o, now.Add(lastMoments))) {
			b.recheck(o)
		}
		switch dead := !o.best.IsZero() && !o.best.Live(now) && len(claiming) == 0; {
		case dead && t.page.After > 0:
			solid++
		case !dead && !o.declined && (min(len(o.places), len(claiming)) >= majority || !o.best.IsZero()):
			solid, o.timely = solid+1, o.timely || !b.last
			for _, w := range b.order {
				if w.owes(o.tag) {
					b.add(w, o, 0)
				}
			}
		case len(claiming) > 0:
			awaited = append(awaited, o)
		}
	}
	if !b.last && !t.hot && !t.cached {
		b.anticipate(awaited)
	}
	return b.requests
}

// anticipate asks about owners that will have a place if their few claimants show them, which would otherwise take a
// further round. They may be made up, so they only fill the room that is left in requests which go out anyway.
func (b *batch) anticipate(owners []*owner) {
	for _, o := range owners {
		for _, w := range b.order {
			hasRoom := func(f *followUp) bool { return f.to == w && b.fits(f, false) }
			if w.owes(o.tag) && slices.ContainsFunc(b.requests, hasRoom) {
				b.add(w, o, 0)
			}
		}
	}
}

// leastClaim returns the lowest number that any witness claims for o, or 0.
func (t *tally) leastClaim(o *owner) (least uint64) {
	for _, w := range t.witnesses {
		if seq := w.claim(o); seq > 0 {
			least = min(cmp.Or(least, seq), seq)
		}
	}
	return least
}

// followedUp takes the answer to f, whether or not it has come in time, and returns the records that were news.
// A witness that had room to show what it claimed, before or in this answer, and did not is refuted, and out.
func (t *tally) followedUp(f *followUp, a *wire.Answer) []record.Record {
	w := f.to
	// No honest peer shows what it was not asked about, and a liar could bring up a new owner in every round.
	records := slices.DeleteFunc(slices.Clone(a.Records), func(r record.Record) bool { return !f.about(r.Version().Owner) })
	news, honest := t.show(records)
	if !honest {
		w.out, w.mute, w.forged, w.caught = true, false, true, true
		return news
	}
	if w.Replica && !a.Replica && !w.about.ToCache() && len(records) == 0 {
		// It has fallen behind since it listed its page, and so says too little for that to be held against it.
		t.fallsSilent(f)
		return nil
	}
	for _, v := range a.Others {
		switch {
		case !f.about(v.Owner) || w.lists(v.Owner):
		case !f.last || !t.owner(v.Owner).timely:
			w.claims = append(w.claims, v)
		case !slices.ContainsFunc(w.belated, func(had record.Version) bool { return had.Owner == v.Owner }):
			// There is no time to test a claim of the last round. A liar must not gain by having kept one until then.
			w.belated = append(w.belated, v)
		}
	}
	t.excuse(w, records)
	w.present = w.present || f.rollCall
	roomForAny, roomForFirst := a.HadRoom(), wire.HasRoomBeside(min(len(a.Others), len(f.get.Have)))
	for i, have := range f.get.Have {
		o := t.owner(have.Owner)
		if !slices.Contains(w.asked, o.tag) {
			w.asked = append(w.asked, o.tag)
		}
		if f.recheck && have.Seq == o.rechecked && !slices.ContainsFunc(a.Others, func(v record.Version) bool { return v.Owner == o.tag }) {
			o.unrenewed++
		}
		o.lacked = o.lacked || a.Replica && a.Lacks&(1<<i) != 0
		hadRoom := roomForAny || (i == 0 && roomForFirst)
		if w.unshown(o) > 0 && hadRoom {
			w.out, w.mute, w.refuted = true, false, append(w.refuted, o.tag)
			// A dead version can be swept away between two answers, and a cache can forget. A holder's live one is only ever replaced.
			w.caught = w.caught || a.Replica && !w.about.ToCache() && o.unshownOf(w.claims[:w.onPage]) > 0
		}
	}
	return news
}

// excuse takes the records of w's that we cannot use. One that has replaced what w claimed makes that claim good.
func (t *tally) excuse(w *witness, shown []record.Record) {
	for _, r := range shown {
		if v := r.Version(); slices.Contains(t.owner(v.Owner).refused, v.Seq) {
			for _, claims := range [][]record.Version{w.claims, w.belated} {
				for i := range claims {
					if claims[i].Owner == v.Owner {
						claims[i].Seq = max(claims[i].Seq, v.Seq)
					}
				}
			}
		}
	}
}

// release takes f as no longer out.
func (t *tally) release(f *followUp) {
	for _, claim := range f.claims {
		t.chased[claim]--
	}
}

// unanswered takes a follow-up that had no answer in time. Its witness is out, so that it cannot
// stall the query by itself, unless it is to be asked again.
func (t *tally) unanswered(f *followUp, again bool) {
	out, mute := f.to.out, f.to.mute
	t.release(f)
	if t.fallsSilent(f); again {
		f.to.out, f.to.mute = out, mute
	}
}

func (t *tally) fallsSilent(f *followUp) {
	w := f.to
	w.out, w.mute, w.asked = true, w.mute || !w.out, slices.DeleteFunc(w.asked, f.about)
	w.present, f.rollCall = false, false
}

// witnessesOf returns how many witnesses the follow-ups are to.
func (t *tally) witnessesOf(followUps []*followUp) (n int) {
	for _, w := range t.witnesses {
		if slices.ContainsFunc(followUps, func(f *followUp) bool { return f.to == w }) {
			n++
		}
	}
	return n
}
