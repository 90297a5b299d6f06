package query

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// claimants is how many of those who claim a version are asked for it, in each round of follow-ups.
// All of a round's requests share one wait, so liars can add three waits to a lookup and no more.
var claimants = [...]int{1, 4, math.MaxInt}

// maxRounds includes the repeats of the last round, which only a majority of the witnesses can cause.
const maxRounds = len(claimants) + 2

// recordsEach is how many records of the usual size fit in an answer.
const recordsEach = 6

// A followUp is a request to a witness about particular owners.
type followUp struct {
	to  *witness
	get *wire.Get
	// claims are the versions that it is asked to show. Their owners come first in get.Have.
	claims []record.Version
	// owners are all that it is about.
	owners []*owner
	// last says that no round comes after its own.
	last bool
}

func (f *followUp) about(tag record.Tag) bool {
	return slices.ContainsFunc(f.get.Have, func(v record.Version) bool { return v.Owner == tag })
}

// relayed reports whether f goes to a cache that may have to ask the key's holders first.
func (f *followUp) relayed() bool {
	page := f.to.claims[:f.to.onPage]
	return f.get.ToCache() && slices.ContainsFunc(f.get.Have, func(have record.Version) bool {
		return !slices.ContainsFunc(page, func(v record.Version) bool { return v.Owner == have.Owner })
	})
}

// declined takes a refusal of an optional follow-up. The cache may be the only honest one, so its owners are left out.
func (f *followUp) declined() {
	for _, o := range f.owners {
		o.declined = true
	}
}

// followUps returns what must still be asked before the page can be returned: for the records
// behind the claims that matter, and about each owner on the page, of every holder that has not spoken of it.
func (t *tally) followUps(now time.Time, round int, random *rand.Rand) (requests []*followUp) {
	// Witnesses who are asked anyway come first, which saves requests.
	witnesses := slices.Clone(t.witnesses)
	random.Shuffle(len(witnesses), func(i, j int) { witnesses[i], witnesses[j] = witnesses[j], witnesses[i] })
	voters, last, each := t.voters(), round == len(claimants)-1, recordsEach
	if last {
		each = 1 // A claim that is left standing keeps its owner off the page, so now nobody can plead lack of room.
	}
	add := func(w *witness, o *owner, claim uint64) {
		// Liars can list other owners for every reader. If caches had to ask the holders about them all, there might as well be no caches.
		claimed, optional := claim > 0, t.cached && claim == 0 && o.fringe(voters)
		i := slices.IndexFunc(requests, func(f *followUp) bool {
			return f.to == w && f.get.Optional == optional && len(f.get.Have) < wire.MaxLimit && (!claimed || len(f.claims) < each)
		})
		if i < 0 {
			i, requests = len(requests), append(requests, &followUp{to: w, get: new(w.about), last: last})
		}
		f, have := requests[i], record.Version{Owner: o.tag, Seq: o.seq()}
		if f.get.Optional, f.owners = optional, append(f.owners, o); !claimed {
			if t.cached && o.best.IsZero() {
				// The record is on its way from another cache, and this one would have to get it from the holders.
				have.Seq = t.leastClaim(o)
				o.floor = max(o.floor, have.Seq)
			} else if w.behind() {
				have.Seq = max(have.Seq, 1) // It only corrects, and the version to be corrected may still be on its way.
			}
			f.get.Have = append(f.get.Have, have)
			return
		}
		f.get.Have = slices.Insert(f.get.Have, len(f.claims), have)
		f.claims = append(f.claims, record.Version{Owner: o.tag, Seq: claim})
		// One that has a full request goes to the back, so that a page of large records is spread over many.
		if len(f.claims) == recordsEach {
			witnesses = append(slices.DeleteFunc(witnesses, func(other *witness) bool { return other == w }), w)
		}
	}

	// Claims matter until the page is full of owners that have been shown, or that most replicas list.
	// Caches that were filled at different times disagree about a place or two, so there a third will do.
	majority, solid, places := voters/2+1, 0, t.places()
	if t.cached {
		majority = max((voters+2)/3, 1)
	}
	for _, o := range t.ranked(now) {
		if solid == places {
			break
		}
		claiming := slices.DeleteFunc(slices.Clone(witnesses), func(w *witness) bool { return w.claim(o) == 0 })
		for _, w := range claiming {
			// A minority may all be bluffing. Each is put to the test at once, or they could take a round each.
			claim := record.Version{Owner: o.tag, Seq: w.claim(o)}
			if t.chased[claim] < claimants[round] || len(claiming) < majority && !w.tested {
				t.chased[claim]++
				w.tested = true
				add(w, o, claim.Seq)
			}
		}
		dead := !o.best.IsZero() && !o.best.Live(now) && len(claiming) == 0
		if !dead && !o.declined && (len(o.places) >= majority || !o.best.IsZero()) {
			solid, o.timely = solid+1, o.timely || !last
			for _, w := range witnesses {
				if w.owes(o.tag) {
					add(w, o, 0)
				}
			}
		}
	}
	for _, f := range requests {
		for _, have := range f.get.Have {
			f.to.asked = append(f.to.asked, have.Owner)
		}
	}
	return requests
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

// claim returns the number of a version of o's that w has listed and that nobody has shown, or 0.
func (w *witness) claim(o *owner) (seq uint64) {
	for _, v := range w.claims {
		if v.Owner == o.tag && v.Seq > o.seq() && v.Seq != o.refused && !w.out {
			seq = cmp.Or(seq, v.Seq)
		}
	}
	return seq
}

// followedUp takes the answer to f, or nil if it was something else. A witness that
// had room to show what it claimed, before or in this answer, and did not is out, and its claims with it.
func (t *tally) followedUp(f *followUp, a *wire.Answer) (news []record.Record) {
	w := f.to
	for _, claim := range f.claims {
		t.chased[claim]--
	}
	if a == nil {
		w.out, w.mute = true, true
		return nil
	}
	news, honest := t.show(a.Records)
	for _, v := range a.Others {
		// There is no time to test a claim of the last round. A liar must not gain by having kept one until then.
		if f.about(v.Owner) && !w.lists(v.Owner) && (!f.last || !t.owner(v.Owner).timely) {
			w.claims = append(w.claims, v)
		}
	}
	full := a.Size() > wire.MaxDatagram/4
	for i, have := range f.get.Have {
		if w.claim(t.owner(have.Owner)) > 0 && (i == 0 || !full) {
			honest = false
		}
	}
	w.out = w.out || !honest
	return news
}

// unanswered takes a follow-up that had no answer in time. Its witness is out, so that it cannot
// stall the query any further, unless it is to be asked again.
func (t *tally) unanswered(f *followUp, again bool) {
	out, mute := f.to.out, f.to.mute
	t.followedUp(f, nil)
	if again {
		f.to.out, f.to.mute = out, mute
		f.to.asked = slices.DeleteFunc(f.to.asked, f.about)
	}
}

// mostOf reports whether follow-ups are to most of the witnesses.
func (t *tally) mostOf(followUps []*followUp) bool {
	n := 0
	for _, w := range t.witnesses {
		if slices.ContainsFunc(followUps, func(f *followUp) bool { return f.to == w }) {
			n++
		}
	}
	return 2*n > len(t.witnesses)
}

// unshown reports whether most voters list a version that we have asked for in vain, without having been caught lying.
func (t *tally) unshown() bool {
	listers := map[record.Tag]int{}
	for _, w := range t.witnesses {
		for _, v := range w.claims[:w.onPage] {
			_, asked := t.chased[v]
			if o := t.owner(v.Owner); asked && w.votes && (!w.out || w.mute) && v.Seq > o.seq() && v.Seq != o.refused {
				listers[v.Owner]++
			}
		}
	}
	return len(listers) > 0 && 2*slices.Max(slices.Collect(maps.Values(listers))) > t.voters()
}
