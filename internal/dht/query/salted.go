package query

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/record"
)

const (
	// cleanHomes is how many salted homes a reader takes the word of. If they disagree, it takes twice as many.
	cleanHomes = 2
	// proof is how many homes of a level must fail for a reader to go higher. A writer stops at a level of
	// which three quarters are clean, and a reader misses those in 8 draws once in 65,000 times.
	proof = 8
	// maxSampled bounds the homes that one reading visits: enough for each level, and the last one twice.
	maxSampled = (record.Levels + 1) * proof
	// lastFollowUps is how much of a reading's time a search leaves for the follow-ups.
	lastFollowUps = 3 * time.Second
)

// A search is the part of a reading that goes beyond a home 0 which does not suffice.
type search struct {
	sampler
	// elders are those of home 0.
	elders lookup.Elders
	// sufficient are the salted homes that can be trusted with the page.
	sufficient []*lookup.Lookup
	// sound are those that have been heard out, and in which no record can be hidden.
	sound []*lookup.Lookup
}

// whyPartial returns NoReason if the salted homes have shown all of the key. While it is being copied to one, any may
// lack some. Nor do they speak for silent holders at home, who may never have copied it.
func (s *search) whyPartial(home *lookup.Lookup) Reason {
	filling := slices.ContainsFunc(s.sufficient, func(l *lookup.Lookup) bool { return !l.Vouched() })
	if filling || home.LonersUnheard() || !slices.ContainsFunc(s.sound, (*lookup.Lookup).Whole) {
		return lookup.SybilCluster
	}
	return lookup.NoReason
}

// crowded goes on to other homes. The key's own is heard out all the same, since it may have the only copies.
func (g *Reading) crowded(home record.Home, l *lookup.Lookup) {
	switch {
	case g.tally.cached:
		g.goHome() // A cache has little chance to find an honest holder in a crowd.
	case home > 0:
		l.Stop()
		g.visited(home, l, false)
	case g.tally.fill:
		g.finish(Answer{Err: ErrTimedOut}) // A crowded key has no caches, and its salted homes would cost far more than a fill was paid.
	default:
		g.searchFurther()
	}
}

// searchIfSplit begins the search as soon as a dense home 0 has two sides, so that it overlaps the wait for the silent.
func (g *Reading) searchIfSplit(l *lookup.Lookup) {
	if l != g.home || g.search != nil || g.tally.cached {
		return
	}
	if l.Dense() && !g.tally.suffices(l) {
		g.searchFurther()
	}
}

// searchFurther begins the search, unless that has been done.
func (g *Reading) searchFurther() {
	if g.search != nil {
		return
	}
	s := &search{sampler: sampler{rand: g.env.Rand}}
	g.search = s
	// Liars who split a home mostly contest the order at its salted homes too, so a second opinion is asked at once.
	if g.seeksOnlyVotes() && !g.tally.thrifty {
		s.extra = cleanHomes
	}
	g.home.ExpectElders()
	g.env.After(max(g.env.Left(&g.deadline)-lastFollowUps, 0), func() { g.cutShort(s) })
	roll := g.Finder.Elders(g.job, g.home.Point(), func(elders lookup.Elders) {
		s.elders = elders
		g.home.Include(elders)
		g.open--
		g.heardHomes()
	})
	g.lookups, g.open = append(g.lookups, roll), g.open+1
	g.visitSalted()
}

// seeksOnlyVotes reports whether all of home 0 is asked, so that it shows every version as an ordinary home does. The
// salted homes then only decide who has a place. A reader who searched further for no other reason can spare its uplink
// their padding and most of their follow-ups: liars who wanted to hide a version would not have split the home.
func (g *Reading) seeksOnlyVotes() bool {
	return !g.home.Attacked() && g.home.Capacity(routing.Readers) > 0
}

// hurrySearch is called whenever one of a search's lookups has ended. If only votes are lacking, it spares the salted
// homes most follow-ups, and does without the slowest of four.
func (g *Reading) hurrySearch() {
	s, onlyVotes := g.search, g.settled && g.seeksOnlyVotes()
	for _, w := range g.tally.witnesses {
		w.onlyVotes = onlyVotes && w.about.Point != g.home.Point()
	}
	onlySlowestLeft := g.open == 1 && s.out == 1 && s.clean > cleanHomes
	if onlyVotes && onlySlowestLeft {
		g.stopLookups()
	}
}

func (g *Reading) stopLookups() {
	for _, l := range g.lookups {
		l.Stop()
	}
	g.open = 0
}

// cutShort ends a search that is still open when its time is up, if what has been heard will do.
func (g *Reading) cutShort(s *search) {
	searching := !g.stopped && g.search == s && g.open > 0
	if !searching || !g.heardEnough() {
		return
	}
	g.stopLookups()
	g.heardHomes()
}

func (g *Reading) visitSalted() {
	for home, ok := g.search.next(); ok; home, ok = g.search.next() {
		g.visit(home)
	}
}

func (g *Reading) visitedSalted(l *lookup.Lookup, settled bool) {
	s, suffices := g.search, settled && g.tally.hasRoom(l)
	if suffices {
		s.sufficient = append(s.sufficient, l)
	}
	if settled && l.Capacity(routing.Readers) > 0 {
		s.sound = append(s.sound, l)
	}
	s.found(suffices)
	if s.clean == cleanHomes && g.tally.disagree(s.sufficient[0], s.sufficient[1]) {
		s.extra = cleanHomes
	}
	g.visitSalted()
}

// A sampler picks the salted homes that a reader visits. A writer fills every home of every level up to its
// last, so any clean home there has the newest version. Above that level there may be an older one, or none.
type sampler struct {
	rand    *rand.Rand
	level   int
	untried []record.Home
	// out, clean and failed count homes. failedHere are those of this level.
	out, clean, failed, failedHere int
	// extra is how many more clean homes are wanted than usual.
	extra int
}

// next returns a home to visit now, if there is one.
func (s *sampler) next() (record.Home, bool) {
	// Each home that fails shows that more will.
	lacking := cleanHomes + s.extra - s.clean
	if lacking <= 0 || s.failed+s.out >= maxSampled || s.out >= min(lacking+2*s.failed, proof) {
		return 0, false
	}
	if len(s.untried) == 0 || (s.failedHere+s.out >= proof && s.level < record.Levels) {
		if s.out > 0 || s.clean > 0 || s.level == record.Levels {
			return 0, false
		}
		s.level, s.failedHere = s.level+1, 0
		homes := record.Level(s.level)
		s.untried = env.Draw(s.rand, homes, len(homes))
	}
	home := s.untried[0]
	s.untried, s.out = s.untried[1:], s.out+1
	return home, true
}

// found takes whether a home that next gave was heard out, and suffices.
func (s *sampler) found(clean bool) {
	if s.out--; clean {
		s.clean++
	} else {
		s.failed, s.failedHere = s.failed+1, s.failedHere+1
	}
}
