package check

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// noticed is how long a peer that has stopped may still be said to be online.
const noticed = 70 * time.Second

// Online measures the lookups that asked who is online.
type Online struct {
	// Calls are those for keys that had an honest provider up throughout. One fails unless its first record is such a provider's.
	Calls
	First float64 `json:"first"`
	// The wait until a provider on the page was known to be online.
	AnsweredP50 Millis `json:"answered_p50_ms"`
	AnsweredP99 Millis `json:"answered_p99_ms"`
	// The part of the cost that the checks and further pages added. Only the simulator can tell.
	CheckPacketsEach float64 `json:"check_packets_each"`
	CheckBytesEach   float64 `json:"check_bytes_each"`

	// Up and Down tally what all those lookups said of honest owners who had been up, or down, for 70 seconds.
	Up   Marks `json:"up"`
	Down Marks `json:"down"`
}

// Marks are the shares of some records whose owners were said to be online, offline, and neither.
type Marks struct {
	Count   int     `json:"count"`
	Online  float64 `json:"online"`
	Offline float64 `json:"offline"`
	Unknown float64 `json:"unknown"`
}

// onlineMeter gathers them. Its waits for a first record are those for a provider that is online.
type onlineMeter struct {
	class
	checks   history.Cost
	up, down map[history.Presence]int
}

// judgeOnline decides whether the key had a provider online, and whether the answer began with one.
func (l *lookup) judgeOnline(n *network, all owners) {
	l.providerUp = slices.ContainsFunc(all, func(o *owner) bool {
		return o.findable(l.Call) != nil && n.peer(o.id).awakeThroughout(l.Start, l.End)
	})
	l.onlineFirst = l.honestFirst && n.peer(l.Records[0].Owner).awakeDuring(l.Start, l.End)
}

func (m *onlineMeter) addLookup(n *network, l *lookup) {
	if m.up == nil {
		m.up, m.down = map[history.Presence]int{}, map[history.Presence]int{}
	}
	for _, r := range l.Records {
		switch p := n.peer(r.Owner); {
		case !p.honest:
		case p.awakeThroughout(l.Start-noticed, l.End):
			m.up[r.Presence]++
		case !p.awakeDuring(l.Start-noticed, l.End):
			m.down[r.Presence]++
		}
	}
	if !l.providerUp {
		return
	}
	result, answered := incomplete, history.Forever
	if l.onlineFirst && l.failure != wrong {
		result = right
	}
	if result == right && l.Records[0].Presence == history.Online {
		answered = l.Answered - l.Start
	}
	m.add(l.Call, result)
	m.firsts, m.checks = append(m.firsts, answered), sum(m.checks, l.CheckCost)
}

func (m *onlineMeter) report(p *price) Online {
	slices.Sort(m.firsts)
	o := Online{
		Calls: m.asCalls(p), First: ratio(m.failures[right], len(m.waits)),
		AnsweredP50: percentile(m.firsts, 0.5), AnsweredP99: percentile(m.firsts, 0.99), Up: marksOf(m.up), Down: marksOf(m.down),
	}
	o.CheckPacketsEach = o.PacketsEach * ratio(m.checks.Packets, m.cost.Packets)
	o.CheckBytesEach = o.BytesEach * ratio(m.checks.Bytes, m.cost.Bytes)
	return o
}

func marksOf(said map[history.Presence]int) Marks {
	n := said[history.Online] + said[history.Offline] + said[history.Unknown]
	return Marks{n, ratio(said[history.Online], n), ratio(said[history.Offline], n), ratio(said[history.Unknown], n)}
}
