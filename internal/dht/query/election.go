package query

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// The first page is an election among the replicas' own pages. A plain majority would not do: chance gives Sybils
// most of some homes, and a reader cannot tell a lying minority from an honest one. So a minority is given what it
// would need if it were the honest side, and more of it the likelier that is.

// fewestKnowing is how many voters it takes to decide the seniors for the rest, as in a new holder's poll.
const fewestKnowing = 3

// A standing is why an owner has a right to a place. The page is filled in this order.
type standing uint8

const (
	// firstChoice heads the pages of a fifth of a home. So the first provider keeps a place against any likely number of liars.
	firstChoice standing = iota
	// senior is in the first half of most voters' pages.
	senior
	// backed has as many members of a dense home behind it as may be all the honest ones. See shield.
	// So has one that both sides of such a home list, and the head of any page, where most voters have none or do
	// not agree.
	backed
	// rivalSenior is in the first half of about two fifths of the pages. Only two sides can be that large, and a page has
	// room for the seniors of both, so liars must outnumber honest voters by half again before a senior is left out.
	rivalSenior
	// common is on about two fifths of the pages. The reader draws their places itself, by the rank that honest holders
	// go by, so liars do not win the lottery by listing the same owners for every reader. Those whom some voters call
	// seniors go first. That gives a few liars nothing, since honest pages have such an owner too.
	common
	// rare is on fewer. Such owners share what is left in proportion to their voters, so that a few liars
	// cannot hide what the last holder has.
	rare
)

// ranked returns the owners that may belong on the page, the best first. Pages after the first go by rank alone.
func (t *tally) ranked(now time.Time) []*owner {
	for _, o := range t.owners {
		o.places, o.listed, o.backers = o.places[:0], 0, 0
	}
	heeded, guessing := t.heeded(), t.guessing()
	for _, w := range t.witnesses {
		for place, v := range w.claims[:w.onPage] {
			if o := t.owner(v.Owner); w.keepsVoteFor(o, heeded) {
				if o.listed = min(cmp.Or(o.listed, place+1), place+1); w.votes {
					given := place + 1
					if guessing > 0 && w.unordered {
						given = max(given, t.page.Limit)
					}
					o.places = append(o.places, given)
				}
				if place < w.backs {
					o.backers++
				}
			}
		}
	}
	var owners []*owner
	voters := t.voters()
	turnout, narrow := t.turnout()
	rivalVotes, knowingRivals := t.rivalVotes(t.pages()), t.rivalVotes(t.pages()-guessing)
	for _, o := range t.owners {
		// An owner that has been shown never leaves a later page, or that could grow when no round is left.
		cameUp := o.listed > 0 || o.live(now) || (t.page.After > 0 && !o.best.IsZero())
		if (t.page.Rank(o.tag) > t.page.After && cameUp) || t.isAbout(o) {
			if owners = append(owners, o); t.page.After == 0 {
				o.standing, o.priority = elect(o, turnout-guessing, knowingRivals, t.page)
				if guessing > 0 && o.standing >= common {
					// The lottery takes a share of all voters, or liars could lower it by saying that they only guess.
					o.standing, o.priority = elect(o, turnout, rivalVotes, t.page)
				}
				if narrow && o.standing == rare && slices.Contains(o.places, 1) {
					// Those who abstain may be honest and new, and this the last holder's first owner.
					o.standing = backed
				}
				// Caches must agree on a page, or each reader would ask them all about the differences. So there the fringe gets no places of its own.
				if (t.cached || t.fill) && o.onFringe(voters) {
					o.standing, o.priority = rare, -float64(len(o.places))
				}
			}
		}
	}
	slices.SortFunc(owners, func(a, b *owner) int {
		return cmp.Or(cmp.Compare(a.standing, b.standing), cmp.Compare(a.priority, b.priority),
			cmp.Compare(t.page.Rank(a.tag), t.page.Rank(b.tag)), cmp.Compare(a.tag, b.tag))
	})
	return owners
}

// guessing counts the voters who have no say in who the seniors are, since they have yet to learn the order. They give
// each of their owners the last place. All keep their say unless fewestKnowing others have a full page, so that one
// liar cannot choose the seniors of a home that is all new.
func (t *tally) guessing() (n int) {
	knowing := 0
	for _, w := range t.witnesses {
		switch {
		case !w.votes || w.onPage == 0:
		case w.unordered:
			n++
		case w.onPage >= t.page.Limit && !w.out:
			knowing++
		}
	}
	if knowing < fewestKnowing {
		return 0
	}
	return n
}

// keepsVoteFor reports whether the place that w gives o counts.
// One that is not heeded votes only for what has been shown.
func (w *witness) keepsVoteFor(o *owner, heeded func(*witness) bool) bool {
	switch {
	case !w.out:
		return true
	case w.unshown(o) > 0:
		return heeded(w)
	}
	return !o.best.IsZero()
}

// turnout returns the number of voters of whom an owner needs a share. One with an empty page abstains, since it
// withholds the key or has yet to get it, unless that leaves no owner a majority of at least fewestHonest.
// narrow says that no owner would have had a majority of them all.
func (t *tally) turnout() (turnout int, narrow bool) {
	voters, most := t.voters(), 0
	for _, o := range t.owners {
		most = max(most, len(o.places))
	}
	turnout = max(t.pages(), min(voters, 2*fewestHonest-1))
	if 2*most <= turnout {
		return voters, false
	}
	return turnout, 2*most <= voters
}

// pages counts the voters who do not abstain.
func (t *tally) pages() (n int) {
	for _, w := range t.witnesses {
		if w.votes && w.onPage > 0 {
			n++
		}
	}
	return n
}

// elect returns an owner's standing, and its priority there. The lowest comes first.
func elect(o *owner, voters, rivalVotes int, page wire.Page) (standing, float64) {
	places := o.places
	slices.Sort(places)
	// by returns the place that so many voters give it, or a better one.
	by := func(votes int) int {
		if votes = max(votes, 1); votes > len(places) {
			return page.Limit + 1
		}
		return places[votes-1]
	}
	firsts, _ := slices.BinarySearch(places, 2)
	median, rival := by(voters/2+1), by(rivalVotes)
	switch {
	case firsts > 0 && float64(firsts) >= fifth(voters, page):
		return firstChoice, -float64(firsts)
	case median <= page.Seniors():
		return senior, float64(median)
	case o.backers >= fewestHonest, o.unopposed:
		return backed, -float64(o.backers)
	case rival <= page.Seniors():
		return rivalSenior, float64(rival)
	case min(median, rival) <= page.Limit:
		callSenior, _ := slices.BinarySearch(places, page.Seniors()+1)
		return common, -float64(callSenior)
	}
	// Members of a crowded home count as one voter here, since they may have the only copies.
	priority := float64(cmp.Or(o.listed, page.Limit+1))
	for k, place := range places {
		priority = min(priority, float64(place)/float64(k+1))
	}
	return rare, priority
}

// rivalVotes returns how many voters it takes to make a rivalSenior. That is two fifths of those with a page, or one
// fifth if the silent could have made up the rest. Liars may then take the lottery's places, which costs less than to
// lose the seniors.
//
// Voters beyond a home's usual number may have been placed there, so they raise it only once it is a mere third.
func (t *tally) rivalVotes(voters int) int {
	if t.divided {
		return (voters + 4) / 5
	}
	return max((2*min(voters, membership.HomeSize)+4)/5, voters/3+1)
}

// fifth returns how many voters it takes to have a first choice on the page. On a short page that is more than a
// fifth, so that first choices never fill it. In a home that is too dense it is fewer, since fewer of its honest members are asked.
func fifth(voters int, page wire.Page) float64 {
	const home = membership.HomeSize
	return float64(min(voters, home)) / 5 * wire.MaxLimit / float64(page.Limit) * home / float64(max(voters, home))
}

// fringe reports whether fewer than a third of the voters list o. Chance hardly ever leaves the honest
// ones so few. An attacker's placed IDs can, so among more voters than chance explains nobody is fringe.
func (o *owner) fringe(voters int) bool {
	return 3*len(o.places) < min(voters, membership.HomeSize) && voters <= membership.HomeSize*3/2
}

// onFringe reports whether o has no standing that every cache would give it.
func (o *owner) onFringe(voters int) bool {
	return o.standing == rare || (o.standing != backed && o.fringe(voters))
}

func (t *tally) voters() (voters int) {
	for _, w := range t.witnesses {
		if w.votes {
			voters++
		}
	}
	return voters
}

// close reports whether so many silent members could give a first page another head. Liars answer in time,
// so in a close election those who are only slow are honest, and mostly decide it.
func (t *tally) close(silent int) bool {
	heads := map[record.Tag]int{}
	for _, w := range t.witnesses {
		if w.votes && !w.out && w.onPage > 0 {
			heads[w.claims[0].Owner]++
		}
	}
	votes := slices.Sorted(maps.Values(heads))
	if t.page.After > 0 || len(votes) < 2 {
		return false
	}
	first, second := votes[len(votes)-1], votes[len(votes)-2]
	return first <= second+silent && 2*first <= 3*second
}

// outvoted reports whether a fifth of the voters have a senior for whom there may be no place, although those against it are no majority of a home,
// and so many silent members could give it one. A home that loses many requests loses only the honest members' answers, so they may be that fifth.
func (t *tally) outvoted(now time.Time, silent int) bool {
	owners, voters := t.ranked(now), t.voters()
	full := 0
	for _, w := range t.witnesses {
		if w.votes && w.onPage >= t.page.Limit {
			full++
		}
	}
	return t.page.After == 0 && 2*full > voters && slices.ContainsFunc(owners, func(o *owner) bool {
		votes, _ := slices.BinarySearch(o.places, t.page.Seniors()+1)
		return o.standing == rare && (o.best.IsZero() || o.live(now)) &&
			5*votes >= voters && voters-votes < lookup.Quorum && 5*(votes+silent) >= 2*(voters+silent)
	})
}

// present puts the winners of a first page in the order in which a caller should try them:
// the head of the page, then those that most voters have, then the rest.
// A fill's spares stay behind all of those, since its readers go by the places on the page itself.
func (t *tally) present(winners []*owner, now time.Time) {
	if t.page.After > 0 || len(winners) == 0 {
		return
	}
	for i, live := 0, 0; i < len(winners); i++ {
		if winners[i].live(now) {
			live++
		}
		if live == t.page.Limit {
			winners = winners[:i+1]
		}
	}
	majority := t.voters()/2 + 1
	lacks := func(o *owner) int { return max(majority-len(o.places), 0) }
	slices.SortStableFunc(winners[1:], func(a, b *owner) int { return cmp.Compare(lacks(a), lacks(b)) })
}
