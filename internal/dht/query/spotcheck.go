package query

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rollcall"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// A busy reader asks for a few keys again and again. If nearly all of a key's home have just agreed on it, the next
// reading asks only a few of them whether they still say the same. Anything else leads to an ordinary reading.
//
// The promise of freshness rests on the earlier reading alone. An update that is a minute old was saved before that
// began, and too few were unheard to be its signers. The spot check is for the reader who expects
// to see an update at once, as it nearly always does from an ordinary reading. A page that says that the key has no
// other owners takes a roll call as it does in an ordinary reading, since a partition may have begun since.

const (
	// agreedFor is how long after a reading began it may be repeated by spot checks.
	agreedFor = 10 * time.Second
	// maxUnheard is how many of the home it may have done without. That is under half of the signers of any record.
	maxUnheard = record.Quorum/2 - 1
	// spotChecks is how many holders are asked.
	spotChecks = 3
	// agreementsKept is for how many keys an agreement is remembered, at least.
	agreementsKept = 512
	// maxAgreed is how many versions of one key are.
	maxAgreed = 4 * wire.MaxLimit
)

// An agreement is what the latest readings of one key have settled with nearly all of its home.
type agreement struct {
	// asked is when the last of them began.
	asked    time.Time
	versions []agreedVersion
	// whole says that the key has no other versions. If it has, each page draws some of its owners by lot.
	whole bool
	// holders are drawn at random from those whose answer would have passed a spot check. There are none unless
	// most would have, as with a key that has many more owners than the reader has come across.
	holders []wire.Contact
}

type agreedVersion struct {
	record.Version
	record record.Record
	// asked is when the reading began that settled it.
	asked time.Time
	// certain says that it belongs in every answer, whoever is drawn by lot.
	certain bool
}

// agreements are those of the last agreedFor. An idle reader has none, and no memory for them.
type agreements struct {
	byKey recent.Map[record.Key, *agreement]
	clear timer.Timer
}

// maySpotCheck reports whether g is of a kind that uses agreements, and makes them.
func (g *Reading) maySpotCheck() bool {
	return g.query.MaySpotCheck && !g.query.Watched && g.tally.page.After == 0
}

// noteAgreement takes a reading that has been settled, and whether its page has all of the key's owners.
func (g *Reading) noteAgreement(whole bool) {
	if !g.maySpotCheck() || !g.ordinary() {
		return
	}
	if g.agreed == nil {
		r := g.Reader
		r.agreed = &agreements{byKey: recent.New[record.Key, *agreement](agreementsKept)}
		r.agreed.clear.Fire = func() { r.agreed = nil }
	}
	g.env.Reset(&g.agreed.clear, agreedFor)

	a, earlier := g.settledVersions(whole), g.agreement()
	drawsTheKnown := whole || (earlier != nil && !slices.ContainsFunc(a.versions, earlier.lacksOwner))
	if !whole && earlier != nil {
		for _, v := range earlier.versions {
			if a.lacksOwner(v) && len(a.versions) < maxAgreed {
				v.certain = false
				a.versions = append(a.versions, v)
			}
		}
	}
	passing := slices.DeleteFunc(slices.Clone(g.tally.witnesses), func(w *witness) bool {
		return !w.dependable() || !a.allows(w.claims, w.whole, w.more)
	})
	// A minority can word its answers so that it alone passes, and would then be given every spot check.
	if drawsTheKnown && 2*len(passing) > len(g.home.Members()) {
		for _, w := range env.Draw(g.env.Rand, passing, spotChecks) {
			a.holders = append(a.holders, w.Contact)
		}
	}
	g.agreed.byKey.Put(g.query.Key, a)
}

// settledVersions returns those that every witness has had its say about.
func (g *Reading) settledVersions(whole bool) *agreement {
	a := &agreement{asked: g.asked, whole: whole}
	for _, o := range g.tally.owners {
		if !o.best.IsZero() && !g.tally.unsure(o, g.env.Now()) {
			isSenior := o.listed > 0 && o.standing <= senior
			a.versions = append(a.versions, agreedVersion{o.best.Version(), o.best, g.asked, whole || isSenior})
		}
	}
	// A map has no order, and runs must be replayable.
	slices.SortFunc(a.versions, func(v, w agreedVersion) int { return cmp.Compare(v.Owner, w.Owner) })
	return a
}

// agreement returns what is left of that on g's key, or nil.
func (g *Reading) agreement() *agreement {
	if g.agreed == nil {
		return nil
	}
	a, _ := g.agreed.byKey.Get(g.query.Key)
	if a == nil || g.env.Since(a.asked) > agreedFor {
		return nil
	}
	a.versions = slices.DeleteFunc(a.versions, func(v agreedVersion) bool { return g.env.Since(v.asked) > agreedFor })
	return a
}

func (w *witness) dependable() bool { return w.Replica && !w.Unsure && !w.out }

// ordinary reports whether g has read one home, and met with no trouble there.
func (g *Reading) ordinary() bool {
	if g.home == nil || len(g.lookups) > 1 {
		return false
	}
	heard := 0
	for _, w := range g.tally.witnesses {
		if w.dependable() {
			heard++
		}
	}
	troubled := g.home.Lossy() || g.home.Dense() || g.home.Attacked()
	return !troubled && heard >= lookup.Quorum && len(g.home.Members())-heard <= maxUnheard
}

func (a *agreement) lacksOwner(of agreedVersion) bool {
	return !slices.ContainsFunc(a.versions, func(v agreedVersion) bool { return v.Owner == of.Owner })
}

// allows reports whether a holder has listed only agreed versions, each once, and all that are certain.
func (a *agreement) allows(listed []record.Version, whole, more bool) bool {
	known := 0
	for _, v := range a.versions {
		if slices.Contains(listed, v.Version) {
			known++
		} else if v.certain {
			return false
		}
	}
	if a.whole {
		return known == len(listed) && whole && !more
	}
	return known == len(listed) && more
}

// confirmedBy reports whether an answer for a page of the given limit passes the spot check.
func (a *agreement) confirmedBy(answer *wire.Answer, limit int) bool {
	sure := answer.Replica && !answer.Unsure
	upToDate := !answer.Outgrown && len(answer.Sources) == 0
	if !sure || !upToDate || len(answer.Page) > limit {
		return false
	}
	filled := a.whole || len(answer.Page) == limit
	return filled && a.allows(slices.Concat(answer.Page, answer.Others), answer.Whole, answer.More)
}

// spotCheck begins one if there is an agreement on the key, and reports whether it has.
func (g *Reading) spotCheck() bool {
	a := g.agreement()
	if a == nil || len(a.holders) == 0 || !g.maySpotCheck() {
		return false
	}
	awaitsRoll := a.whole && !g.query.Key.HasOneOwner()
	if g.lacksOwn(a) || (awaitsRoll && g.Finder.Panel != nil) {
		return false // A light client calls the roll through a lookup's listers.
	}
	// Other readings may change the agreement meanwhile.
	a = &agreement{versions: slices.Clone(a.versions), whole: a.whole, holders: a.holders}
	var answers [spotChecks]*wire.Answer
	ep, refuted := g.Finder.Endpoint, false
	review := func() {
		switch heard := !slices.Contains(answers[:], nil); {
		case refuted, !heard && !g.checking.Waiting():
			g.readInFull()
		case heard && !awaitsRoll:
			g.confirm(a, answers[:])
		}
	}
	g.checking, g.leaveRoll = ep.Fanout(g.job, review), func() {}
	if roll := g.Finder.Roll; roll == nil || (roll.Large() && roll.SeemsWhole(1)) {
		awaitsRoll = false // A reading in full would be spared it too.
	} else if awaitsRoll {
		call := rollcall.Call{Job: g.job, Bar: rollcall.ToDeny, Witnesses: true, Since: g.began}
		g.leaveRoll = roll.Call(call, func(passed bool) {
			awaitsRoll, refuted = false, refuted || !passed
			review()
		})
	}
	get := &wire.Get{Point: g.query.Key.Point(g.env.Network, 0), Page: g.tally.page, Optional: true, Short: true}
	for i, holder := range a.holders {
		// Giving up early is safe, and bounds what a holder gains by stalling.
		g.checking.Ask(holder, get, ep.Gauge.Patience()*2/3, func(reply *wire.Packet, _ bool) {
			answer, ok := reply.Body.(*wire.Answer)
			if ok && a.confirmedBy(answer, get.Limit) {
				answers[i] = answer
			} else {
				refuted = true
			}
		})
	}
	return true
}

// lacksOwn reports whether the peer has published under the key since a was made. The few holders of a spot check may
// be the very ones that have yet to hear of that.
func (g *Reading) lacksOwn(a *agreement) bool {
	own := g.Own(g.query.Key)
	isLive := !own.IsZero() && own.Live(g.env.Now())
	return isLive && a.whole && a.lacksOwner(agreedVersion{Version: own.Version()})
}

// confirm ends a reading whose spot check has found no change. The holders' answers give the owners their order.
func (g *Reading) confirm(a *agreement, answers []*wire.Answer) {
	g.endSpotCheck()
	for i, answer := range answers {
		answer.Records = nil // We have them all.
		g.tally.heard(&lookup.Peer{Step: lookup.Step{Contact: a.holders[i]}}, &wire.Get{}, answer)
	}
	var listed []record.Record
	var owners []record.Tag
	for _, v := range a.versions {
		if slices.ContainsFunc(g.tally.witnesses, func(w *witness) bool { return w.lists(v.Owner) }) {
			g.tally.owner(v.Owner).best = v.record
			listed, owners = append(listed, v.record), append(owners, v.Owner)
		}
	}
	for _, w := range g.tally.witnesses {
		w.votes, w.asked = true, owners
	}
	g.quorate = true
	g.show(listed)
	g.conclude(g.draft())
}

// readInFull goes on with an ordinary reading, and has all others do so until that has ended.
func (g *Reading) readInFull() {
	g.endSpotCheck()
	if a := g.agreement(); a != nil {
		a.holders = nil
	}
	g.begin()
}

func (g *Reading) endSpotCheck() {
	if g.checking != nil {
		g.checking.Close()
		g.leaveRoll()
	}
}
