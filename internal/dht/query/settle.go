package query

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/threat"
	"github.com/lanternway/lanternway/internal/record"
)

// This file decides what a reader may call settled. The rounds of follow-ups put out each witness that does not make its
// word good, so that no liar can stall a query. But honest witnesses go out too, when packets are lost or their machines
// stand still, and what is left of the tally is then the liars' word, or a part of the page. So what most of the
// voters have listed, or have had no chance to speak of, stays open whoever is out. The reader insists on it until the deadline.

const (
	// The word of so many voters outweighs any number who do not make theirs good. An attacker can place
	// a majority in a home, and chance hardly ever leaves it fewer honest members.
	enoughVoters = membership.HomeSize / 3
	// insistEach is how many are asked for an owner's record in each further round, beside the refuted. The link may be thin.
	insistEach = 2
)

// A draft is the page as it stands.
type draft struct {
	// versions has the newest of each owner that is settled. Some may be dead: they are what was seen, and only the live are returned.
	versions []record.Record
	// next is the Page.After of the next page, or 0. It passes no owner that is not settled.
	next uint64
	// open are the owners that the page must wait for.
	open []*owner
	// skipped are the owners that a first page of a key with many has left to the cursor, and that would have had a place.
	skipped []*owner
	// unchecked says that an owner who is left out may have renewed its record, and that the caches could not find out.
	// It also says that a few of them list owners who could not be settled.
	unchecked bool
}

// result returns the page as it stands.
func (t *tally) result(now time.Time) (d draft) {
	first, limit, frontier, heeded := t.page.After == 0, t.places(), t.frontier(), t.heeded()
	// An honest holder that has more has filled its page.
	more := frontier < math.MaxUint64 || slices.ContainsFunc(t.witnesses, func(w *witness) bool { return w.more && !w.out && (w.onPage > 0 || t.cached) })
	var winners []*owner
	places, reached := 0, t.page.After
	var passed []*owner
	for _, o := range t.ranked(now) {
		if places == limit || len(winners) == 2*limit {
			more = true // Even if o has only been listed, since nothing beyond the page is asked for.
			break
		}
		if !first && t.page.Rank(o.tag) > frontier {
			break
		}
		live := o.live(now)
		vetoed := live && t.vetoed(o)
		if vetoed && !first && places > 0 {
			more = true // The next page begins with o, and its records are dealt anew.
			frontier = reached
			break
		}
		switch unsure := t.unsure(o, now) || t.disputed(o, live, heeded); {
		case unsure && (!first || t.disputed(o, live && o.timely, heeded)):
			places, more, d.open = places+1, true, append(d.open, o)
		case unsure && t.mayBeRenewed(o, now):
			d.unchecked = true
		case unsure:
			passed = append(passed, o)
			more = true // Liars can bring up such owners until the last round, so a first page leaves them to the cursor.
			if frontier < math.MaxUint64 {
				d.skipped = append(d.skipped, o)
			}
		case vetoed && first:
			more, passed = true, append(passed, o)
		case !first && len(d.open) > 0:
			places++
		case o.best.IsZero() && len(o.refused) == 0:
			holdouts, others := t.sides(o, false, heeded)
			if holdouts > others {
				more, passed = true, append(passed, o)
			}
		default:
			if !o.best.IsZero() {
				winners = append(winners, o)
			}
			// On later pages the dead keep their places. Otherwise the page could reach past where
			// an honest holder's page ends, to a liar's record, and the cursor would skip all between.
			if live || !first {
				places, reached = places+1, t.page.Rank(o.tag)
			}
		}
	}
	// Others who have taken their places will do as well, except for a senior's.
	seniors := len(slices.DeleteFunc(slices.Clone(d.skipped), func(o *owner) bool { return o.standing > rivalSenior }))
	d.skipped = d.skipped[:min(len(d.skipped), max(seniors, 2*(limit-places)), limit)]
	t.present(winners, now)
	for _, o := range winners {
		d.versions = append(d.versions, o.best)
	}
	common := func(o *owner) bool { return !o.fringe(t.voters()) }
	onlyFewHaveMore := frontier == math.MaxUint64 && !slices.ContainsFunc(passed, common) && len(d.open) == 0
	shortFromCaches := t.cached && places > 0 && places < limit && len(winners) < 2*limit
	switch {
	case !more:
	case first && shortFromCaches && onlyFewHaveMore:
		// The caller gets a cursor, and the call does not follow it. Later pages are seldom cached, so a few lying
		// caches could otherwise send every reader to the holders.
		d.unchecked = true
	case first:
		d.next = 1
	case reached == t.page.After && len(d.open) == 0 && frontier == math.MaxUint64 && !t.cached:
		// Those who say that there is more have shown nothing of it.
	case places < limit && len(d.open) == 0 && frontier < math.MaxUint64:
		d.next = frontier
	default:
		d.next = reached
	}
	return d
}

// unsure reports whether a witness that is not out has had no chance to speak about o, or to show the newer version that it has listed.
func (t *tally) unsure(o *owner, now time.Time) bool {
	live := o.live(now)
	if live && (o.declined || o.seq() < o.floor) || t.mayBeRenewed(o, now) {
		return true
	}
	return slices.ContainsFunc(t.witnesses, func(w *witness) bool { return w.claim(o) > 0 || live && w.owes(o.tag) })
}

// disputed reports whether more voters than liars can account for list a version of o's that has not been shown.
// If untold is set, those count too who have not spoken of o.
func (t *tally) disputed(o *owner, untold bool, heeded func(*witness) bool) bool {
	if untold && t.unanchored(o) {
		return true
	}
	holdouts, others := t.sides(o, untold, heeded)
	// Of a swamped home we hear every liar and a few of the honest, so numbers say nothing.
	if t.swamped {
		return holdouts > 0
	}
	// Where most of a home is gone, a few liars may be most of its voters, and must not hold up what a survivor shows.
	// But they may also be honest and busy. So they count if nobody contradicts them, and no cursor passes an owner of theirs.
	if others == 0 || t.page.After > 0 && o.best.IsZero() {
		return holdouts > others
	}
	return holdouts > max(others, min(len(t.witnesses), membership.HomeSize)/threat.OneIn)
}

// sides counts the voters who hold out about o, and those who have nothing more to say of it.
func (t *tally) sides(o *owner, untold bool, heeded func(*witness) bool) (holdouts, others int) {
	for _, w := range t.witnesses {
		switch holdsOut := w.unshown(o) > 0 || untold && w.untold(o.tag); {
		case holdsOut && t.lingers(w, o):
		case holdsOut && heeded(w):
			holdouts++
		case !holdsOut && w.votes && (!w.out || w.mute):
			others++
		}
	}
	return holdouts, others
}

// heeded returns a test for the voters whose word counts towards a majority.
//
// One that is out counts until enoughVoters outweigh it. If it was refuted, that takes so many who are not out. If it is
// only mute, our own link may be at fault, so it takes so many who answer a roll call that it does not.
func (t *tally) heeded() func(*witness) bool {
	standing, present := 0, 0
	for _, w := range t.witnesses {
		if w.votes && !w.out {
			standing++
		}
		if w.votes && w.present && (!w.out || w.mute) && (w.near || !t.swamped) {
			present++
		}
	}
	return func(w *witness) bool {
		switch {
		case !w.votes || w.forged:
			return false
		case w.mute:
			return w.present || present < enoughVoters
		}
		return !w.out || standing < enoughVoters
	}
}

// frontier returns the rank beyond which most of the voters have more owners than they have listed, or the highest of all.
func (t *tally) frontier() uint64 {
	var ends []uint64
	heeded := t.heeded()
	for _, w := range t.witnesses {
		if !heeded(w) {
			continue
		}
		end := uint64(0)
		for _, v := range w.claims[:w.onPage] {
			end = max(end, t.page.Rank(v.Owner))
		}
		// A cache does not list the dead, so its page can be empty although it has more.
		allDead := t.cached && t.page.After > 0
		if !w.more || (end <= t.page.After && !allDead) {
			end = math.MaxUint64
		}
		ends = append(ends, max(end, t.page.After))
	}
	if slices.Sort(ends); len(ends) == 0 {
		return math.MaxUint64
	}
	return ends[len(ends)/2]
}

// insistence returns the follow-ups of a further round, which is about the open owners alone.
func (t *tally) insistence(now time.Time, open []*owner, random *rand.Rand) []*followUp {
	if t.rollCall {
		// Each is a new one. Bluffers could otherwise answer one request that they can make good, and count for ever.
		for _, w := range t.witnesses {
			w.present = false
		}
	}
	b, heeded := t.newBatch(true, random), t.heeded()
	for _, o := range open {
		asked, unanchored := 0, t.unanchored(o)
		for _, w := range slices.Clone(b.order) {
			needed := unanchored && w.mute && slices.Contains(t.anchors, w)
			switch claim := w.unshown(o); {
			case w.out && !heeded(w) && !needed:
			case claim > 0 && (w.out && !w.mute || asked < insistEach):
				if b.add(w, o, claim); !w.out || w.mute {
					asked++
				}
			case claim == 0 && o.live(now) && w.untold(o.tag):
				b.add(w, o, 0)
			}
		}
	}
	for i, w := range slices.Clone(b.order) {
		if t.rollCall && heeded(w) {
			b.call(w, slices.Concat(open[i%len(open):], open[:i%len(open)]))
		}
	}
	return b.requests
}

// call has w answer the roll call: by making good its claim about the first of owners that it has one about, or else in any way.
// Each witness is asked about another owner, so that a few rounds use up what bluffers can show.
func (b *batch) call(w *witness, owners []*owner) {
	asked, tested := false, false
	for _, f := range b.requests {
		asked, tested = asked || f.to == w, tested || f.to == w && len(f.claims) > 0
	}
	if i := slices.IndexFunc(owners, func(o *owner) bool { return w.unshown(o) > 0 }); i >= 0 && !tested {
		b.add(w, owners[i], w.unshown(owners[i]))
	} else if !asked {
		b.add(w, owners[0], 0)
	}
}
