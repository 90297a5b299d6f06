package check

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// watchTime is how long a watcher has to show a change: a probe's interval, the age of a cache, and another interval.
const watchTime = 2 * time.Minute

// Watches measures how soon watchers show what is published. It counts a publish once for each peer that has had
// its first page of the key, was up for watchTime more, and never saw the page full.
type Watches struct {
	Count int `json:"count"`
	// Shown is the share that the watcher showed, or a later version, within watchTime.
	Shown float64 `json:"shown"`
	// The waits run from the start of the publish, and are infinite for the rest.
	P50 Millis `json:"p50_ms"`
	P99 Millis `json:"p99_ms"`
	// LookupsEach is how many lookups watchers made for each change that they showed, beside their first.
	LookupsEach float64 `json:"lookups_each"`
	// PeakLookupsS is the most lookups of one key that they began in one second, beside their first.
	PeakLookupsS int `json:"peak_lookups_s"`
}

type watchMeter struct {
	waits            []time.Duration
	lookups, changes int
	peak             int
}

func (m *watchMeter) addKey(run *run, k *key, during span) {
	byPeer, bySecond := map[history.PeerID][]*lookup{}, map[time.Duration]int{}
	for i := range k.lookups {
		if l := &k.lookups[i]; l.Watch {
			if earlier := byPeer[l.Peer]; len(earlier) > 0 {
				second := l.Start.Truncate(time.Second)
				bySecond[second]++
				m.lookups, m.peak = m.lookups+1, max(m.peak, bySecond[second])
				if !slices.Equal(earlier[len(earlier)-1].Records, l.Records) {
					m.changes++
				}
			}
			byPeer[l.Peer] = append(byPeer[l.Peer], l)
		}
	}
	for _, p := range k.publishes {
		judged := during.holds(p.Start) && p.Start+watchTime <= run.Until && run.network.healed(p.Start, p.Start+watchTime)
		if p.Outcome != history.OK || !judged {
			continue
		}
		for peer, lookups := range byPeer {
			full := slices.ContainsFunc(lookups, func(l *lookup) bool { return len(l.Records) >= l.limit() })
			up := run.network.peer(peer).awakeThroughout(lookups[0].Start, p.Start+watchTime)
			if up && !full && lookups[0].End < p.Start {
				m.waits = append(m.waits, waitFor(p, lookups))
			}
		}
	}
}

// waitFor returns how long after its start one watcher's lookups showed a publish.
func waitFor(p publish, lookups []*lookup) time.Duration {
	isOwners := func(r history.Record) bool { return r.Owner == p.Record.Owner }
	isAsNew := func(r history.Record) bool { return isOwners(r) && r.Seq >= p.Record.Seq }
	for _, l := range lookups {
		shows := slices.ContainsFunc(l.Records, isAsNew) || slices.ContainsFunc(l.Dead, isAsNew)
		// Only the simulator knows of the dead versions that a lookup saw.
		settled := l.Outcome == history.OK || l.Outcome == history.NotFound
		if p.Record.Withdrawn && settled && l.End > p.Start {
			shows = shows || !slices.ContainsFunc(l.Records, isOwners)
		}
		if shows && l.End <= p.Start+watchTime {
			return max(l.End-p.Start, 0)
		}
	}
	return history.Forever
}

func (m *watchMeter) report() Watches {
	slices.Sort(m.waits)
	shown, _ := slices.BinarySearch(m.waits, history.Forever)
	return Watches{
		Count: len(m.waits), Shown: ratio(shown, len(m.waits)), P50: percentile(m.waits, 0.5), P99: percentile(m.waits, 0.99),
		LookupsEach: ratio(m.lookups, m.changes), PeakLookupsS: m.peak,
	}
}
