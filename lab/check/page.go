package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

const (
	// homeSize is how many of a key's closest members have a say in its page.
	homeSize = 24
	// fewLiars is the most attackers in a home that a reader must tell from its honest members. Nearer to half, they
	// look just like an honest minority whose seniors are owed their places. journal/pages.md has the argument.
	fewLiars = homeSize / 4
)

// A page is the owners whose records a lookup returned. Attackers' records never count as finding anything, so they
// are kept apart. Only strangers appear more than once.
type page struct {
	honest, attackers []history.PeerID
	limit             int
}

func pageOf(n *network, l *lookup) page { return newPage(n, l.Records, l.limit()) }

func newPage(n *network, records []history.Record, limit int) page {
	p := page{limit: limit}
	for _, r := range records {
		owners := &p.attackers
		if n.peer(r.Owner).honest {
			owners = &p.honest
		}
		if !r.Forged && !r.Withdrawn && (r.Owner == history.Stranger || !slices.Contains(*owners, r.Owner)) {
			*owners = append(*owners, r.Owner)
		}
	}
	return p
}

func (p page) full() bool { return len(p.honest)+len(p.attackers) >= p.limit }

func (p page) has(owner history.PeerID) bool { return slices.Contains(p.honest, owner) }

// seniors is how many places of a full page go by age.
func (p page) seniors() int { return (p.limit + 1) / 2 }

// judgeFullPage decides whether a full first page with an honest record on it has the right owners.
func (k *key) judgeFullPage(n *network, all owners, l *lookup, p page) {
	if k.queue.passedOver(n, l, p) {
		if l.failure = incomplete; len(p.attackers) > 0 {
			l.failure = buried
		}
		return
	}
	if len(p.attackers) == 0 {
		return
	}
	// Attackers' records do no harm on a page that has every honest owner as well.
	oldest := history.Forever
	for _, o := range all {
		if v := o.due(l.Call); v != nil && !p.has(o.id) {
			if oldest = min(oldest, v.since); oldest <= k.attacked {
				break
			}
		}
	}
	if oldest == history.Forever {
		return
	}
	l.displaced = oldest <= k.attacked && !k.spammed()

	// Records that were never stored on an honest holder have only the liars in the home to speak for them.
	if unstored := len(p.attackers) - k.queue.planted(l, p); unstored > 0 {
		liars := n.liarsAround(k.point, l.Call)
		l.padded = 2*liars < homeSize && unstored > allowance(liars)
		if l.padded && liars <= fewLiars {
			l.failure = buried
		}
	}
}

// allowance is how many places liars may have by their votes alone: one for each fifth of the home, or part of one.
func allowance(liars int) int { return (5*liars + homeSize - 1) / homeSize }

// liarsAround returns how many attackers there are among the homeSize closest members that could answer a call.
func (n *network) liarsAround(point uint64, c history.Call) (liars int) {
	home := n.home(point, func(p *peer) bool {
		return (!p.honest || p.servingThroughout(c.Start, c.End)) && n.connected(c.Peer, p.ID, c.Start, c.End)
	})
	for _, p := range home {
		if !p.honest {
			liars++
		}
	}
	return liars * homeSize / max(len(home), 1) // A small network has no whole home.
}

// home returns the homeSize members that are closest to point, of those that count.
func (n *network) home(point uint64, counts func(*peer) bool) (home []*peer) {
	for reach := math.MaxUint64 / uint64(1+len(n.servers)); ; reach = reach<<1 | 1 {
		home = slices.Concat(around(n.servers, point, reach), around(n.liars, point, reach))
		home = slices.DeleteFunc(home, func(p *peer) bool { return !counts(p) })
		if len(home) >= homeSize || reach == math.MaxUint64 {
			break
		}
	}
	slices.SortFunc(home, func(a, b *peer) int { return cmp.Compare(a.Position^point, b.Position^point) })
	return home[:min(len(home), homeSize)]
}

// firstAttacked returns when a lookup first returned an attacker's record for the key, or Forever. Only the
// figure Undisplaced goes by it.
func (k *key) firstAttacked(n *network) time.Duration {
	first := history.Forever
	for _, l := range k.lookups {
		if l.End < first && slices.ContainsFunc(l.Records, func(r history.Record) bool { return !r.Forged && !n.peer(r.Owner).honest }) {
			first = l.End
		}
	}
	return first
}
