package watching

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A page is what one lookup of a watch has returned. Callers read on beyond the first if they have blocked some of its
// owners, or ask who is online and none is. Notices and probes are judged by these pages alone, and by nothing that the
// watch has seen before.
type page struct {
	wire.Page
	// round is the watch's when the lookup began.
	round int
	// live are the versions that the caller got, and dead the withdrawn and expired ones that the lookup saw.
	live, dead versions
	// upTo is the rank up to which the page has every live owner. It is 0 for a first page with no room for all.
	upTo uint64
	// expires is when the first of its records does, or an offer in one of them.
	expires time.Time
	// failed says that the lookup did not settle, so nothing is known, and unsure that it heard too few holders.
	failed, unsure bool
	// unprovable says that no holder's word can confirm the page, so it is polled too.
	unprovable bool
}

func pageOf(from query.Cursor, round int, a query.Answer, now time.Time) *page {
	p := &page{
		Page:  wire.Page{Limit: wire.MaxLimit, Salt: from.Salt, After: from.After},
		round: round, upTo: math.MaxUint64,
		failed:     a.Err != nil && !errors.Is(a.Err, query.ErrNotFound),
		unprovable: a.Attacked, unsure: a.Unsure,
	}
	for _, r := range a.Records {
		p.live = append(p.live, r.Version())
		if p.expires.IsZero() || r.Expires().Before(p.expires) {
			p.expires = r.Expires()
		}
		for _, c := range r.Claims() {
			if c.Until.After(now) && c.Until.Before(p.expires) {
				p.expires = c.Until
			}
		}
	}
	for _, r := range a.Dead[:min(len(a.Dead), wire.MaxLimit)] { // Liars can sign any number.
		p.dead = append(p.dead, r.Version())
	}
	switch {
	case a.Next.After == 0 || a.Unsure:
	case from.After > 0:
		p.upTo = a.Next.After
	case len(a.Records) == wire.MaxLimit:
		p.upTo, p.Salt = 0, a.Next.Salt // A cache has a salt of its own.
	}
	return p
}

// same reports whether two lookups of one page had the same outcome.
func (p *page) same(other *page) bool {
	lacks := func(v record.Version) bool { return !slices.Contains(p.live, v) }
	sameRecords := len(p.live) == len(other.live) && !slices.ContainsFunc(other.live, lacks)
	return sameRecords && p.failed == other.failed && p.upTo == other.upTo
}

// isLast reports whether no owner is known to come after the page.
func (p *page) isLast() bool { return p.upTo == math.MaxUint64 }

// knows reports whether the lookup has seen v, or a newer version of its owner's.
func (p *page) knows(v record.Version) bool { return p.live.cover(v) || p.dead.cover(v) }

// disputedBy returns a version in a holder's answer that would change the page, if there is one.
func (p *page) disputedBy(a *wire.Answer) (record.Version, bool) {
	for _, v := range slices.Concat(a.Page, a.Others) {
		if p.live.have(v.Owner) && !p.knows(v) {
			return v, true
		}
	}
	for place, v := range a.Page {
		// Honest holders may differ on who fills a first page, but hardly on whether its head belongs there.
		belongs := p.Rank(v.Owner) <= p.upTo || (p.After == 0 && place == 0)
		if belongs && !p.knows(v) {
			return v, true
		}
	}
	return record.Version{}, false
}

// missingFrom returns the live versions that a holder's answer does not list.
func (p *page) missingFrom(a *wire.Answer) versions {
	return slices.DeleteFunc(slices.Clone(p.live), versions(slices.Concat(a.Page, a.Others)).cover)
}

type versions []record.Version

// cover reports whether vs has v, or a newer version of its owner's.
func (vs versions) cover(v record.Version) bool {
	return slices.ContainsFunc(vs, func(had record.Version) bool { return had.Owner == v.Owner && had.Seq >= v.Seq })
}

func (vs versions) have(owner record.Tag) bool { return vs.cover(record.Version{Owner: owner}) }
