package sim

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

// No protocol can help a peer that has no path to any honest one, so the history marks the calls
// of such peers. They are judged like any others.
//
// The mark must never be given wrongly, so it does not depend on what the peer made of anything. Every peer that
// it was given, had on disk, heard from or was told of since it started is a lead. A lead is a path if an honest peer that strangers
// can reach was awake there at any moment of the time in question, unless the pair was blocked or parted throughout.

// tracedPeers is the size of the largest plan in which leads are followed. Each peer needs a bit for every other.
const tracedPeers = 20_000

// An atlas numbers all the addresses at which strangers could ever reach an honest peer.
type atlas struct {
	addresses []netip.AddrPort
	// first has the number of each peer's first address, if it has one, and rebound those of the later ones.
	first   []int32
	rebound map[netip.AddrPort]int
}

func (a *atlas) number(addr netip.AddrPort) (int, bool) {
	if peer := peerAt(addr); peer >= 0 && int(peer) < len(a.first) && a.first[peer] >= 0 && a.addresses[a.first[peer]] == addr {
		return int(a.first[peer]), true
	}
	n, ok := a.rebound[addr]
	return n, ok
}

// leads are a set of those numbers. They are nil for a peer that is not traced.
type leads []uint64

func (l leads) has(n int) bool { return l[n/64]>>(n%64)&1 == 1 }

// A past is all the leads of a peer's earlier lives on its disk, the first of which began at since. A peer that
// had a path then was not stranded, whether or not it wrote the lead down.
type past struct {
	leads leads
	since time.Duration
}

// remember is called before a peer starts again.
func (n *node) remember(disk history.Disk) {
	switch {
	case disk == history.EmptyDisk:
		n.past = past{}
	case n.past.leads == nil:
		n.past = past{n.leads, n.started}
	default:
		for i, bits := range n.leads {
			n.past.leads[i] |= bits
		}
	}
}

func (w *world) drawAtlas() {
	if len(w.Peers) > tracedPeers {
		return
	}
	a := &w.atlas
	a.first, a.rebound = slices.Repeat([]int32{-1}, len(w.Peers)), map[netip.AddrPort]int{}
	open := func(peer plan.PeerID) bool { return w.Honest(peer) && !w.Peers[peer].NAT }
	for peer := range plan.PeerID(len(w.Peers)) {
		if open(peer) {
			a.first[peer], a.addresses = int32(len(a.addresses)), append(a.addresses, addressOf(peer, w.Peers[peer].Subnet))
		}
	}
	for _, step := range w.Script {
		if step.Do == plan.Rebind && open(step.Peer) {
			addr := addressOf(step.Peer, w.subnetAfter(step))
			a.rebound[addr], a.addresses = len(a.addresses), append(a.addresses, addr)
		}
	}
	if w.Scenario.Start == scenario.Grown {
		return
	}
	// The first peers of a settled start know each other.
	first := w.atlas.noLeads()
	for peer, p := range w.Peers {
		if p.First {
			w.atlas.follow(first, addressOf(plan.PeerID(peer), p.Subnet))
		}
	}
	for peer, p := range w.Peers {
		if p.First && p.Honest() {
			w.node(plan.PeerID(peer)).leads = slices.Clone(first)
		}
	}
}

func (w *world) subnetAfter(rebind plan.Step) int32 { return int32(len(w.Peers)) + rebind.Index }

func (a *atlas) noLeads() leads {
	if a.first == nil {
		return nil
	}
	return make(leads, len(a.addresses)/64+1)
}

func (a *atlas) follow(l leads, addr netip.AddrPort) {
	if i, ok := a.number(addr); ok && l != nil {
		l[i/64] |= 1 << (i % 64)
	}
}

// search follows every peer whose position and address stand together in data, which the simulator's encryption does
// not hide. That finds all contacts and announcements, and leaves out the addresses in records, which are the users' business.
func (w *world) search(l leads, data []byte) {
	for i := 0; l != nil && i+6 <= len(data); i++ {
		skip := bytes.IndexByte(data[i+3:len(data)-2], 1) // The IP address of every traced peer ends so.
		if skip < 0 {
			return
		}
		i += skip
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte(data[i:])), binary.BigEndian.Uint16(data[i+4:]))
		if n, ok := w.atlas.number(addr); ok && !l.has(n) {
			if position := uint64(w.Peers[peerAt(addr)].Position); bytes.Contains(data[max(i-16, 0):i], binary.BigEndian.AppendUint64(nil, position)) {
				w.atlas.follow(l, addr)
			}
		}
	}
}

// mark says whether the caller had no path during a call that has just ended, or none since it first started on its disk.
func (w *world) mark(c *history.Call) {
	if n := w.node(c.Peer); n.leads != nil && n.core != nil && n.started <= c.Start {
		c.CutOff = !w.hadPath(n, n.leads, c.Start)
		c.Stranded = c.CutOff && !w.everHadPath(n)
	}
}

// markOwners says which of a lookup's records have an owner that could not have given anyone a newer one lately.
func (w *world) markOwners(l *history.Lookup) {
	for i, r := range l.Records {
		if w.Honest(r.Owner) {
			n := w.node(r.Owner)
			l.Records[i].OwnerCutOff = n.leads != nil && n.core != nil && !w.hadPath(n, n.leads, l.Start-time.Minute)
		}
	}
}

func (w *world) everHadPath(n *node) bool {
	return w.hadPath(n, n.leads, n.started) || n.past.leads != nil && w.hadPath(n, n.past.leads, n.past.since)
}

func (w *world) hadPath(n *node, through leads, since time.Duration) bool {
	for i, addr := range w.atlas.addresses {
		if !through.has(i) {
			continue
		}
		other := w.node(peerAt(addr))
		there := other.awake() && other.addr == addr || other.left && other.leftAt >= since
		if other != n && there && w.connected(n.id, other.id) && !w.partedSince(n.id, other.id, since) {
			return true
		}
	}
	return false
}

func (w *world) partedSince(a, b plan.PeerID, since time.Duration) bool {
	return slices.ContainsFunc(w.Events, func(e plan.Event) bool {
		_, aCut := slices.BinarySearch(e.Side, a)
		_, bCut := slices.BinarySearch(e.Side, b)
		return e.Do == scenario.Partition && e.From <= since && w.now < e.Until && aCut != bCut
	})
}
