package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// A network knows the truth that no node does: who was up when, and who could reach whom.
type network struct {
	peers   []peer  // By ID.
	servers []*peer // The honest peers that strangers can reach, by position.
	liars   []*peer // The attackers that serve, by position.
	faults  []fault
	blocks  plan.Blocks

	skew, lag time.Duration
}

// A fault is an event, with the time for which it was in force.
type fault struct {
	*history.Fault
	inForce span
}

// nobody is what is known of a peer that the history does not list.
var nobody peer

func newNetwork(run history.Run, peers []history.Peer, changes []*history.Change, faults []*history.Fault) *network {
	n := &network{blocks: plan.NewBlocks(run.Links), skew: run.ClockSkew, lag: run.Lag}
	size := 0
	for _, p := range peers {
		size = max(size, int(p.ID)+1)
	}
	n.peers = make([]peer, size)

	slices.SortStableFunc(changes, func(a, b *history.Change) int { return cmp.Compare(a.At, b.At) })
	changesOf := map[history.PeerID][]*history.Change{}
	for _, c := range changes {
		changesOf[c.Peer] = append(changesOf[c.Peer], c)
	}
	for _, p := range peers {
		if p.ID >= 0 {
			n.peers[p.ID] = peer{Peer: p, honest: !p.Attacker}
			n.peers[p.ID].live(changesOf[p.ID])
		}
	}
	for i := range n.peers {
		if p := &n.peers[i]; p.honest && !p.NAT {
			n.servers = append(n.servers, p)
		} else if p.Attacker && !p.Spammer {
			n.liars = append(n.liars, p)
		}
	}
	for _, peers := range [][]*peer{n.servers, n.liars} {
		slices.SortFunc(peers, func(a, b *peer) int { return cmp.Compare(a.Position, b.Position) })
	}

	for _, f := range joinOutages(faults) {
		n.faults = append(n.faults, newFault(f))
	}
	return n
}

// joinOutages puts faults in order of time, and makes one of the outages that machines shared.
func joinOutages(faults []*history.Fault) (joined []*history.Fault) {
	slices.SortStableFunc(faults, func(a, b *history.Fault) int { return cmp.Compare(a.At, b.At) })
	var outage *history.Fault
	for _, f := range faults {
		if f.Unplanned && outage != nil && f.At <= outage.Until {
			outage.Until, outage.Share = max(outage.Until, f.Until), outage.Share+f.Share
			continue
		}
		if joined = append(joined, f); f.Unplanned {
			outage = f
		}
	}
	return joined
}

func newFault(f *history.Fault) fault {
	slices.Sort(f.Side)
	switch f.Kind {
	case history.Kill, history.PowerLoss, history.Pause, history.Suspend, history.KillHolders, history.JoinWave, history.Batch:
		// Peers that are gone for good are not waited for: the network that is left is the network.
		if f.Until == history.Forever {
			return fault{f, span{f.At, f.At}}
		}
	}
	return fault{f, span{f.At, f.Until}}
}

// outage reports whether the network is other than healed while f is in force.
func (f fault) outage() bool {
	return f.drowns() || !slices.Contains([]history.FaultKind{history.LossBurst, history.FlashCrowd, history.JoinWave, history.Surge, history.Throttle, history.Batch}, f.Kind)
}

// drowns reports whether f loses most packets. Any less is loss, which the promises have to bear.
func (f fault) drowns() bool { return f.Kind == history.LossBurst && f.Share > 0.5 }

// starves reports whether f leaves peers too slow to be sure of finding anything. That excuses a loss and nothing
// else, since overload may cost time but never a right answer.
func (f fault) starves() bool {
	return f.Kind == history.Throttle && f.PacketsPerSecond < starvation && len(f.Side) > 0
}

func (f fault) separates(a, b history.PeerID) bool {
	_, aCut := slices.BinarySearch(f.Side, a)
	_, bCut := slices.BinarySearch(f.Side, b)
	return f.drowns() || f.Kind == history.Partition && aCut != bCut
}

func (n *network) peer(id history.PeerID) *peer {
	if id < 0 || int(id) >= len(n.peers) {
		return &nobody
	}
	return &n.peers[id]
}

func (n *network) healed(start, end time.Duration) bool {
	return !slices.ContainsFunc(n.faults, func(f fault) bool { return f.outage() && f.inForce.touches(start, end) })
}

func (n *network) starved(start, end time.Duration) bool {
	return slices.ContainsFunc(n.faults, func(f fault) bool { return f.starves() && f.inForce.touches(start, end) })
}

// calm reports whether no event of any kind was in force at t, or had been shortly before.
func (n *network) calm(t time.Duration) bool {
	return !slices.ContainsFunc(n.faults, func(f fault) bool { return f.inForce.touches(t-grace, t) })
}

// blocked reports whether the pair is blocked in either direction, which is enough to stop a request or its reply.
func (n *network) blocked(a, b history.PeerID) bool {
	return n.blocks.Blocked(a, b) || n.blocks.Blocked(b, a)
}

// connected reports whether a request and its reply could pass between two peers from start to end.
func (n *network) connected(a, b history.PeerID, start, end time.Duration) bool {
	return !n.blocked(a, b) &&
		!slices.ContainsFunc(n.faults, func(f fault) bool { return f.inForce.touches(start, end) && f.separates(a, b) })
}

// stoppedShare returns the share of the peers that were awake when s began that did not stay so.
func (n *network) stoppedShare(s span) float64 {
	awake, stopped := 0, 0
	for i := range n.peers {
		if until := n.peers[i].awakeUntil(s.from); n.peers[i].honest && until > s.from {
			if awake++; until < s.until {
				stopped++
			}
		}
	}
	return ratio(stopped, awake)
}

// interrupted reports whether the caller was stopped or paused before the call ended.
func (n *network) interrupted(c history.Call) bool {
	return !n.peer(c.Peer).awakeThroughout(c.Start, c.End)
}

// returned is the earliest moment at which the node can have returned the call. The simulator knows it exactly. A
// real driver sees it a little late, and a real process can be frozen between choosing its answer and sending it.
func (n *network) returned(c history.Call) time.Duration {
	if n.lag > 0 && n.interrupted(c) {
		return c.Start
	}
	return max(c.Start, c.End-n.lag)
}
