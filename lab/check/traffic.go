package check

import (
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// busyWindow is the time over which [history.Traffic.Busiest] is counted.
const busyWindow = 10 * time.Second

// A price shares out all that anyone sent for one purpose among the calls made for it. A node knows only what it had
// sent and received when a call returned. Lost packets, late replies and what others did in its wake are not traced
// to their call, so each call is charged for them in proportion to what it is known to have cost.
type price struct {
	counted     span // The time for which there are counters.
	sent, known history.Cost
	calls       int
}

func (r *run) priceOf(purpose string, during span) *price {
	p := &price{counted: span{from: history.Forever}}
	for _, t := range r.traffic {
		if during.hasMostOf(t.From, t.Until) {
			p.sent, p.counted = sum(p.sent, t.Sent[purpose]), span{min(p.counted.from, t.From), max(p.counted.until, t.Until)}
		}
	}
	return p
}

func (p *price) add(call history.Call) {
	if p.counted.holds(call.Start) {
		p.known = sum(p.known, call.Cost)
		p.calls++
	}
}

// each returns the mean cost of some calls, given what they are known to have cost together.
func (p *price) each(known history.Cost, calls int) (packets, bytes float64) {
	if p.known.Packets == 0 && calls > 0 {
		return ratio(p.sent.Packets, p.calls), ratio(p.sent.Bytes, p.calls)
	}
	return ratio(known.Packets, calls) * ratio(p.sent.Packets, p.known.Packets),
		ratio(known.Bytes, calls) * ratio(p.sent.Bytes, p.known.Bytes)
}

func sum(a, b history.Cost) history.Cost {
	return history.Cost{Packets: a.Packets + b.Packets, Bytes: a.Bytes + b.Bytes}
}

func (r *Report) measureUpkeep(run *run, during span) {
	sent := map[string]history.Cost{}
	var newAddresses, puzzleChecks int64
	for _, t := range run.traffic {
		if t.Senders == history.Attackers || !during.hasMostOf(t.From, t.Until) {
			continue
		}
		r.BusiestNodePacketsS = max(r.BusiestNodePacketsS, float64(t.Busiest)/busyWindow.Seconds())
		if t.Senders == history.Servers {
			newAddresses += t.NewAddresses
			puzzleChecks += t.PuzzleChecks
			for purpose, cost := range t.Sent {
				sent[purpose] = sum(sent[purpose], cost)
			}
		}
	}

	nodeSeconds := 0.0
	for i := range run.network.peers {
		if p := &run.network.peers[i]; p.honest {
			for _, s := range p.serving {
				nodeSeconds += s.sharedWith(during).Seconds()
			}
		}
	}
	var all, upkeep int64
	r.Traffic = map[string]Rate{}
	for purpose, cost := range sent {
		r.Traffic[purpose] = Rate{ratio(cost.Packets, nodeSeconds), ratio(cost.Bytes, nodeSeconds)}
		all += cost.Bytes
		if purpose != history.ForLookup && purpose != history.ForPublish {
			upkeep += cost.Bytes
		}
	}
	r.BytesPerNodeS, r.UpkeepBytesPerNodeS = ratio(all, nodeSeconds), ratio(upkeep, nodeSeconds)
	r.RepairBytesPerNodeS = r.Traffic[history.ForRepair].Bytes
	r.PuzzleChecksPerNodeS = ratio(puzzleChecks, nodeSeconds)
	r.NewAddressesPerNodeMin = ratio(newAddresses, nodeSeconds/60)
}

// measurePeers looks at the tables and the memory of the peers that were left at the end.
func (r *Report) measurePeers(run *run) {
	n := run.network
	var sybilShares, unusableShares float64
	entries := 0
	for _, t := range run.tables {
		sybils, unusable := 0, 0
		for _, id := range t.Entries {
			p := n.peer(id)
			if p.Attacker {
				sybils++
			}
			gone := !p.Attacker && (p.NAT || !p.awakeThroughout(t.At, t.At))
			if gone || n.blocked(t.Peer, id) {
				unusable++
			}
		}
		entries += len(t.Entries)
		sybilShares += ratio(sybils, len(t.Entries))
		unusableShares += ratio(unusable, len(t.Entries))
	}
	r.TableEntries = ratio(entries, len(run.tables))
	r.TableSybilShare, r.TableUnusableShare = ratio(sybilShares, len(run.tables)), ratio(unusableShares, len(run.tables))

	var private int64
	for _, m := range run.memory {
		private += m.PrivateBytes
	}
	r.PrivateMiBPerNode = ratio(private, len(run.memory)) / (1 << 20)
}
