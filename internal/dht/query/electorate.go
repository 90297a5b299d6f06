package query

import (
	"slices"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/record"
)

// This file decides who votes on a first page. In a dense home the liars may be any share of the voters, so a reader
// who hears two sides there takes the question to other homes. Every home that it has heard can still show it records.

// fewestHonest is how few of a home's honest members chance leaves to be heard, but for once in 900 times.
const fewestHonest = membership.HomeSize / 4

// fewPlaces is how many owners two sides may differ about, beside the seniors, before a dense home counts as split.
const fewPlaces = 4

// enfranchise gives the replicas of one home a say in the order of the page, unless that home is crowded.
func (t *tally) enfranchise(home *lookup.Lookup) {
	voters := home.Voters(t.page.Salt)
	for _, w := range t.witnesses {
		if w.about.Point == home.Point() {
			w.votes, w.near = !home.Crowded() && slices.Contains(voters, w.Peer), home.Near(w.Peer)
		}
	}
}

// pagesOf returns the witnesses who would vote for a home.
func (t *tally) pagesOf(home *lookup.Lookup) []*witness {
	voters := home.Voters(t.page.Salt)
	return slices.DeleteFunc(slices.Clone(t.witnesses), func(w *witness) bool { return !slices.Contains(voters, w.Peer) })
}

// fits reports whether w has said that the key has no more owners than a home of the given capacity is trusted with.
func (w *witness) fits(capacity int) bool { return w.onPage <= capacity && !w.more }

// suffices reports whether a home that has been heard out can be trusted with the page. That is so unless it has
// room for no owner at all, or is split between two sides that may each be the honest one and have more than fit.
func (t *tally) suffices(home *lookup.Lookup) bool {
	capacity := home.Capacity(routing.Readers)
	if capacity == 0 || capacity == routing.AnyNumber || t.page.After > 0 {
		return capacity > 0
	}
	long := t.longPages(home, capacity)
	listers, callSenior := map[record.Tag]int{}, map[record.Tag]int{}
	for _, w := range long {
		for place, v := range w.claims[:w.onPage] {
			listers[v.Owner]++
			if place < t.page.Seniors() {
				callSenior[v.Owner]++
			}
		}
	}
	contested := 0
	for owner, votes := range listers {
		if votes < fewestHonest || len(long)-votes < fewestHonest {
			continue
		}
		if callSenior[owner] >= fewestHonest {
			return false
		}
		contested++
	}
	// Honest members differ about a place or two of the lottery while owners come and go.
	return contested <= fewPlaces
}

// hasRoom is suffices for a salted home, where it is no sign of honesty that nobody disagrees: the honest members may
// not have been written to. So all but a few must say that the key is within the home's capacity.
func (t *tally) hasRoom(home *lookup.Lookup) bool {
	capacity := home.Capacity(routing.Readers)
	if capacity == 0 || capacity == routing.AnyNumber || t.page.After > 0 {
		return capacity > 0
	}
	return len(t.longPages(home, capacity)) < fewestHonest
}

// longPages returns the voters of a home who say that the key has more owners than fit.
func (t *tally) longPages(home *lookup.Lookup, capacity int) []*witness {
	return slices.DeleteFunc(t.pagesOf(home), func(w *witness) bool { return w.fits(capacity) })
}

// disagree reports whether one of two salted homes has a senior whom most of the other leave off their pages. Liars
// may have won that home, or its holders were sent the owners out of order.
func (t *tally) disagree(a, b *lookup.Lookup) bool {
	lacksSenior := func(home, of *lookup.Lookup) bool {
		listed := t.mostPlace(home, t.page.Limit)
		return slices.ContainsFunc(t.mostPlace(of, t.page.Seniors()), func(senior record.Tag) bool {
			return !slices.Contains(listed, senior)
		})
	}
	if t.page.After > 0 {
		return false
	}
	return lacksSenior(a, b) || lacksSenior(b, a)
}

// mostPlace returns the owners that are within the first places of most pages at a home. Empty pages do not count.
func (t *tally) mostPlace(home *lookup.Lookup, places int) (owners []record.Tag) {
	pages := slices.DeleteFunc(t.pagesOf(home), func(w *witness) bool { return w.onPage == 0 })
	votes := map[record.Tag]int{}
	for _, w := range pages {
		for _, v := range w.claims[:min(w.onPage, places)] {
			votes[v.Owner]++
			if votes[v.Owner] == len(pages)/2+1 {
				owners = append(owners, v.Owner)
			}
		}
	}
	return owners
}

// shield has the members of a dense home 0 back the owners that it can be trusted with, whoever votes in the end:
// all of a page that fits, and the head of any other. Those need not be kept anywhere else.
func (t *tally) shield(home *lookup.Lookup) {
	capacity := home.Capacity(routing.Readers)
	if capacity == routing.AnyNumber {
		return
	}
	for _, w := range t.pagesOf(home) {
		w.backs = min(w.onPage, 1)
		if w.fits(capacity) {
			w.backs = w.onPage
		}
	}
}

// noteUnopposed finds the owners that all but a few voters of home 0 list, so that both its sides do. They are on the
// honest page, whereas a salted home has the order of whichever holder copied the key first, who may have missed one.
func (t *tally) noteUnopposed(home *lookup.Lookup) {
	voters, listers := t.pagesOf(home), map[record.Tag]int{}
	for _, w := range voters {
		for _, v := range w.claims[:w.onPage] {
			listers[v.Owner]++
		}
	}
	for tag, n := range listers {
		t.owner(tag).unopposed = n >= lookup.Quorum && len(voters)-n < fewestHonest
	}
}

// chooseElectorate gives the vote to the best of those whom a search has heard: home 0 as it was before a crowd came,
// or else the salted homes that suffice, if they have been written. Failing both, it stays with the homes that have it.
func (t *tally) chooseElectorate(home *lookup.Lookup, s *search) {
	replicas := home.Replicas()
	electorate := slices.DeleteFunc(slices.Clone(t.witnesses), func(w *witness) bool {
		return !s.isElder(w.Peer) || !slices.Contains(replicas, w.Peer) || home.Directory.Liar(w.Contact.Position)
	})
	t.anchors = t.pagesOf(home)
	if home.Crowded() {
		t.anchors = electorate
	} else {
		t.noteUnopposed(home)
	}
	if home.Crowded() && len(electorate) >= enoughVoters {
		t.dismissCrowd(home, s)
	}
	// A later page has no order to be won. Its voters only say whom the cursor must not pass.
	if t.page.After == 0 {
		untrusted := func(w *witness) bool { return !isAmong(w.Peer, s.elders.Voters) }
		electorate = slices.DeleteFunc(slices.Clone(electorate), untrusted)
	}
	if len(electorate) < enoughVoters {
		electorate = nil
		for _, salted := range s.sufficient {
			electorate = append(electorate, t.pagesOf(salted)...)
		}
		if !mostHavePages(electorate) && !home.Crowded() {
			electorate = t.pagesOf(home)
		}
	}
	for _, w := range t.witnesses {
		w.votes = slices.Contains(electorate, w) || (w.votes && len(electorate) == 0)
	}
}

// unanchored reports whether too few of home 0 have said that they have nothing newer of o's. Whoever votes, a
// publisher writes only to that home unless it sees a crowd there, so the salted homes may be behind.
func (t *tally) unanchored(o *owner) bool {
	agreeing, unheard := 0, 0
	for _, w := range t.anchors {
		switch {
		case w.unshown(o) == 0 && !w.untold(o.tag):
			agreeing++
		case !w.out || w.mute:
			unheard++
		}
	}
	return agreeing < fewestHonest && unheard > 0
}

func mostHavePages(witnesses []*witness) bool {
	empty := 0
	for _, w := range witnesses {
		if w.onPage == 0 {
			empty++
		}
	}
	return 2*empty < len(witnesses)
}
