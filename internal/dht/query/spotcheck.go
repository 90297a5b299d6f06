package query

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// A busy reader asks for a few keys again and again. If nearly all of a key's home have just agreed on it, the next
// reading asks only a few of them whether they still say the same. Anything else leads to an ordinary reading.
//
// The promise of freshness rests on the earlier reading alone. An update that is a minute old was saved before that
// began, and too few were unheard or differed to be its signers. The spot check is for the reader who expects
// to see an update at once, as it nearly always does from an ordinary reading.

const (
	// agreedFor is how long after a reading began it may be repeated by spot checks.
	agreedFor = 10 * time.Second
	// maxDissent is how many of the home may have been unheard, or have said something else. It is under half of the
	// signers of any record.
	maxDissent = record.Quorum/2 - 1
	// spotChecks is how many holders are asked.
	spotChecks = 3
	// agreementsKept is for how many keys an agreement is remembered, at least.
	agreementsKept = 512
)

// An agreement is all the versions of one key, as nearly all of its home have listed them.
type agreement struct {
	asked    time.Time
	versions []record.Record
	// holders are drawn at random from those who did.
	holders [spotChecks]wire.Contact
}

// agreements are those of the last agreedFor. An idle reader has none, and no memory for them.
type agreements struct {
	byKey recent.Map[record.Key, *agreement]
	clear timer.Timer
}

// maySpotCheck reports whether g is of a kind that uses agreements, and makes them.
func (g *Reading) maySpotCheck() bool {
	plain := !g.query.Explain && !g.query.Watched
	return g.query.MaySpotCheck && plain && g.tally.page.After == 0
}

// noteAgreement takes a reading that has been settled.
func (g *Reading) noteAgreement() {
	if !g.maySpotCheck() || !g.ordinary() {
		return
	}
	a := &agreement{asked: g.asked}
	for _, o := range g.tally.owners {
		if !o.best.IsZero() {
			a.versions = append(a.versions, o.best)
		}
	}
	agreeing := slices.DeleteFunc(slices.Clone(g.tally.witnesses), func(w *witness) bool {
		whole := w.whole && !w.more
		sure := w.Replica && !w.Unsure
		return !whole || !sure || !a.is(w.claims)
	})
	if len(agreeing) < lookup.Quorum || len(g.home.Members())-len(agreeing) > maxDissent {
		return
	}
	slices.SortFunc(a.versions, byOwner) // A map has no order, and runs must be replayable.
	for i, w := range env.Draw(g.env.Rand, agreeing, spotChecks) {
		a.holders[i] = w.Contact
	}
	if g.agreed == nil {
		r := g.Reader
		r.agreed = &agreements{byKey: recent.New[record.Key, *agreement](agreementsKept)}
		r.agreed.clear.Fire = func() { r.agreed = nil }
	}
	g.agreed.byKey.Put(g.query.Key, a)
	g.env.Reset(&g.agreed.clear, agreedFor)
}

// ordinary reports whether g has read one home, and met with no trouble there.
func (g *Reading) ordinary() bool {
	if g.home == nil || len(g.lookups) > 1 {
		return false
	}
	return !g.home.Lossy() && !g.home.Dense() && !g.home.Attacked()
}

// is reports whether listed has the versions of a, each once, and no others.
func (a *agreement) is(listed []record.Version) bool {
	unlisted := func(r record.Record) bool { return !slices.Contains(listed, r.Version()) }
	return len(listed) == len(a.versions) && !slices.ContainsFunc(a.versions, unlisted)
}

// confirmedBy reports whether a holder's answer is still that of the agreement.
func (a *agreement) confirmedBy(answer *wire.Answer) bool {
	whole := answer.Whole && !answer.More && !answer.Outgrown
	sure := answer.Replica && !answer.Unsure && len(answer.Sources) == 0
	return whole && sure && a.is(slices.Concat(answer.Page, answer.Others))
}

// spotCheck begins one if there is an agreement on the key, and reports whether it has.
func (g *Reading) spotCheck() bool {
	if g.agreed == nil || !g.maySpotCheck() {
		return false
	}
	a, _ := g.agreed.byKey.Get(g.query.Key)
	if a == nil || g.env.Since(a.asked) > agreedFor || len(a.versions) > g.tally.page.Limit {
		return false
	}
	var answers [spotChecks]*wire.Answer
	ep, refuted := g.Finder.Endpoint, false
	g.checking = ep.Fanout(g.job, func() {
		if !slices.Contains(answers[:], nil) {
			g.confirm(a, answers[:])
		} else if refuted || !g.checking.Waiting() {
			g.dropAgreement()
		}
	})
	get := &wire.Get{Point: g.query.Key.Point(g.env.Network, 0), Page: g.tally.page, Optional: true, Short: true}
	for i, holder := range a.holders {
		// Giving up early is safe, and bounds what a holder gains by stalling.
		g.checking.Ask(holder, get, ep.Gauge.Patience()*2/3, func(reply *wire.Packet, _ bool) {
			answer, ok := reply.Body.(*wire.Answer)
			if ok && a.confirmedBy(answer) {
				answers[i] = answer
			} else {
				refuted = true
			}
		})
	}
	return true
}

func byOwner(a, b record.Record) int { return cmp.Compare(a.Version().Owner, b.Version().Owner) }

// confirm ends a reading whose spot check has found no change. The holders' answers give the owners their order.
func (g *Reading) confirm(a *agreement, answers []*wire.Answer) {
	g.checking.Close()
	for _, r := range a.versions {
		g.tally.owner(r.Version().Owner).best = r
	}
	for i, answer := range answers {
		answer.Records = nil // We have them all.
		g.tally.heard(&lookup.Peer{Step: lookup.Step{Contact: a.holders[i]}}, &wire.Get{}, answer)
	}
	for _, w := range g.tally.witnesses {
		w.votes = true
	}
	g.quorate = true
	g.show(slices.Clone(a.versions))
	g.conclude(g.draft())
}

// dropAgreement goes on with an ordinary reading.
func (g *Reading) dropAgreement() {
	g.checking.Close()
	if g.agreed != nil {
		g.agreed.byKey.Delete(g.query.Key)
	}
	g.begin()
}
