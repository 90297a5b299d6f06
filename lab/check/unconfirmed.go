package check

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// Unconfirmed measures the lookups of live keys that timed out and came with records, follow-ups included.
type Unconfirmed struct {
	Count int `json:"count"`
	// Keys is how many of the KeysRead had such an answer, and Open how many of those had no settled one after their last.
	Keys     int `json:"keys"`
	KeysRead int `json:"keys_read"`
	Open     int `json:"open"`
	// These are for how long such a key stayed unconfirmed, in seconds: its longest run of such answers with no
	// settled one between them. A key that is seldom read may have stayed so for longer.
	P50     float64 `json:"p50_s"`
	P99     float64 `json:"p99_s"`
	Longest float64 `json:"longest_s"`
	// Reasons counts what the nodes said of all time-outs, with records or without, for any key.
	Reasons map[string]int `json:"reasons,omitempty"`
}

// shown yields the records that l returned, each with whether it was part of a settled answer.
func (l *lookup) shown(yield func(r *history.Record, confirmed bool) bool) {
	for i := range l.Records {
		if !yield(&l.Records[i], true) {
			return
		}
	}
	for i := range l.Unconfirmed {
		if !yield(&l.Unconfirmed[i], false) {
			return
		}
	}
}

// unconfirmedAll reports whether l's unconfirmed records have an honest owner, and either fill the page or have every
// owner who is due.
func (l *lookup) unconfirmedAll(n *network, all owners) bool {
	p := newPage(n, l.Unconfirmed, l.limit())
	lacks := func(o *owner) bool { return o.due(l.Call) != nil && !p.has(o.id) }
	return len(p.honest) > 0 && (p.full() || !slices.ContainsFunc(all, lacks))
}

// answersUnconfirmed reports whether l's unconfirmed records are enough to show that o's is not lost. They are only
// where most of the home has been away, or the reader hears a small part of the network. Anywhere else a saved record
// is owed a settled answer.
func (k *key) answersUnconfirmed(n *network, l *lookup, o *owner) bool {
	p := newPage(n, l.Unconfirmed, l.limit())
	shown := p.has(o.id) || (p.full() && len(p.honest) > 0)
	return shown && (n.mostlyAway(k.point, l.Start) || n.outnumbered(l.Call))
}

// smallPart is the third of the members that a reader must hear to settle a record, with a panel's margin.
const smallPart = 0.38

// outnumbered reports whether the honest members whom a caller can reach are a small part of the most that it may ever
// have listed. The rest look like the larger side of a partition, until all that they could have saved has expired.
func (n *network) outnumbered(c history.Call) bool {
	heard := countOf(n.servers, func(p *peer) bool {
		return p.awakeThroughout(c.Start, c.End) && n.connected(c.Peer, p.ID, c.Start, c.End)
	})
	for t := c.Start; t > max(c.Start-longestLifetime, -leastLapse); t -= leastLapse {
		listed := len(n.liars) + countOf(n.servers, func(p *peer) bool { return p.awakeDuring(t-mostLapse, t) })
		if float64(heard) <= smallPart*float64(listed) {
			return true
		}
	}
	return false
}

// mostlyAway reports whether most of the honest members of a home, as it is at t, may still be waiting for those who
// ran while they were away. Members who have left are no part of it, so a last survivor among others who were there
// all along has no such excuse.
func (n *network) mostlyAway(point uint64, t time.Duration) bool {
	home := n.home(point, func(p *peer) bool { return !p.honest || p.awakeThroughout(t, t) })
	home = slices.DeleteFunc(home, func(p *peer) bool { return !p.honest })
	most := func(were func(*peer) bool) bool { return 2*countOf(home, were) > len(home) }

	// The silent have not had the time to lapse. The joins of the setup do not count.
	since := max(t-mostLapse-grace, 0)
	if most(func(p *peer) bool { return !p.awakeThroughout(since, t) }) {
		return true
	}
	// Enough members to have saved a record are still off, and most of the home was off together for long enough to
	// lapse. No record from that time outlives longestLifetime.
	if countOf(n.servers, func(p *peer) bool { return p.offAt(t) }) < quorum {
		return false
	}
	for _, member := range home {
		for _, s := range member.awake {
			back := s.from
			wasOff := func(p *peer) bool { return p.offAt(back-leastLapse) && !p.awakeDuring(back-leastLapse, back-1) }
			if back <= t && back > t-longestLifetime && most(wasOff) {
				return true
			}
		}
	}
	return false
}

// longestLifetime is that of a record in the lab's networks.
const longestLifetime = 48 * time.Hour

// offAt reports whether p had run before t, and was not awake then.
func (p *peer) offAt(t time.Duration) bool {
	return len(p.awake) > 0 && p.awake[0].from <= t && !p.awakeThroughout(t, t)
}

func countOf(peers []*peer, counts func(*peer) bool) (n int) {
	for _, p := range peers {
		if counts(p) {
			n++
		}
	}
	return n
}

// A doubtMeter gathers the unconfirmed answers, key by key.
type doubtMeter struct {
	Unconfirmed
	spells []time.Duration
}

func (m *doubtMeter) addKey(k *key, during span) {
	var first *lookup // The one that began the present run of unconfirmed answers.
	read, longest := false, longAgo
	for i := range k.lookups {
		l := &k.lookups[i]
		if !during.holds(l.Start) {
			continue
		}
		m.addReason(l)
		read = read || l.live
		switch {
		case !l.live:
		case len(l.Unconfirmed) > 0:
			m.Count++
			if first == nil {
				first = l
			}
			longest = max(longest, l.End-first.Start)
		case l.Outcome == history.OK:
			first = nil
		}
	}
	if read {
		m.KeysRead++
	}
	if longest != longAgo {
		m.spells = append(m.spells, longest)
	}
	if first != nil {
		m.Open++
	}
}

func (m *doubtMeter) addReason(l *lookup) {
	if l.Outcome != history.TimedOut || l.Reason == "" {
		return
	}
	if m.Reasons == nil {
		m.Reasons = map[string]int{}
	}
	m.Reasons[l.Reason]++
}

func (m *doubtMeter) report() Unconfirmed {
	slices.Sort(m.spells)
	seconds := func(share float64) float64 { return float64(percentile(m.spells, share)) / 1000 }
	m.Keys, m.P50, m.P99, m.Longest = len(m.spells), seconds(0.5), seconds(0.99), seconds(1)
	return m.Unconfirmed
}
