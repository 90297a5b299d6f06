package sim

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/meter"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

const (
	// headers is the size of the IPv4 and UDP headers.
	headers = 20 + 8
	// uplinkQueue is the longest that a packet waits for a slow uplink.
	uplinkQueue = 250 * time.Millisecond
	// A socket holds so many packets for a peer that is paused, and for one that is throttled.
	pausedQueue, throttledQueue = 128, 256
)

// conditions are the state of the network that events change.
type conditions struct {
	loss float64
	// partitions holds, for each that is in force, who is cut off.
	partitions [][]plan.PeerID
	throttles  []*plan.Event
}

// conditionsNow works out what the events in force add up to.
func (w *world) conditionsNow() conditions {
	c := conditions{loss: w.Scenario.Network.Loss}
	for i, e := range w.Events {
		switch {
		case w.now < e.From || w.now >= e.Until:
		case e.Do == scenario.LossBurst:
			c.loss = 1 - (1-c.loss)*(1-e.Share)
		case e.Do == scenario.Partition:
			c.partitions = append(c.partitions, e.Side)
		case e.Do == scenario.Throttle:
			c.throttles = append(c.throttles, &w.Events[i])
		}
	}
	return c
}

func (w *world) parted(a, b plan.PeerID) bool {
	for _, side := range w.conditions.partitions {
		_, aCut := slices.BinarySearch(side, a)
		_, bCut := slices.BinarySearch(side, b)
		if aCut != bCut && w.Peers[a].Honest() && w.Peers[b].Honest() {
			return true
		}
	}
	return false
}

// readTime returns how long a peer takes over each packet, which is no time at all unless it is throttled.
func (w *world) readTime(peer plan.PeerID) (d time.Duration) {
	for _, e := range w.conditions.throttles {
		if _, slowed := slices.BinarySearch(e.Side, peer); slowed {
			d = max(d, time.Duration(float64(time.Second)/e.PacketsPerSecond))
		}
	}
	return d
}

// send puts a datagram on the network, which may lose it in many ways.
func (s *shard) send(n *node, d *dht.Datagram) {
	size := len(d.Data) + headers
	sent := &s.traffic[n.group].sent[d.Purpose]
	sent.Packets++
	sent.Bytes += int64(size)
	s.meter(n, d.To)
	if n.library != nil {
		n.library.Sent(history.Cost{Packets: 1, Bytes: int64(size)})
	}

	leaves, to := s.now, peerAt(d.To)
	if kbit := s.Scenario.Network.UplinkKbit; kbit > 0 && n.core != nil {
		if n.uplinkFree-s.now > uplinkQueue {
			return
		}
		leaves = max(leaves, n.uplinkFree) + time.Duration(size*8)*time.Millisecond/time.Duration(kbit)
		n.uplinkFree = leaves
	}
	lost := float64(n.dice.Uint64()>>11)/(1<<53) < s.conditions.loss
	if lost || to < 0 || int(to) >= len(s.Peers) || s.Links.Blocked(n.id, to) || s.parted(n.id, to) {
		return
	}

	p := packetOf(d.Data)
	if p.from, p.to, p.receiver = n.addr, d.To, to; d.Aside {
		p.from = netip.AddrPortFrom(n.addr.Addr(), uint16(firstPort+ports+n.dice.Uint64()%asidePorts))
	}
	p.arrives, p.tie = leaves+s.Links.Delay(n.id, to)+s.Links.Jitter(n.dice.Uint64), n.nextTie()
	for inbox := &s.shardOf(to).inbox; ; {
		if p.next = inbox.Load(); inbox.CompareAndSwap(p.next, p) {
			return
		}
	}
}

// arrive hands a packet to whoever is at its address now.
func (s *shard) arrive(n *node, p *packet) {
	if n.program == nil || n.suspended || p.to != n.addr || n.nat && !n.meter.Knows(p.from, s.now) {
		p.release()
		return
	}
	if n.core != nil {
		prefetch(n.core)
	}
	s.meter(n, p.from)
	switch {
	case !n.paused && !n.reading:
		s.deliver(n, p)
	case len(n.backlog) < pausedQueue || !n.paused && len(n.backlog) < throttledQueue:
		n.backlog = append(n.backlog, p)
	default:
		p.release()
	}
}

// readBacklog delivers the packets that wait in a peer's socket, for as long as it can take them.
func (s *shard) readBacklog(n *node) {
	for len(n.backlog) > 0 && !n.paused && !n.reading {
		p := n.backlog[0]
		n.backlog = n.backlog[1:]
		s.deliver(n, p)
	}
}

func (s *shard) deliver(n *node, p *packet) {
	if d := s.readTime(n.id); d > 0 {
		n.reading = true
		s.schedule(n, s.now+d, readable)
	}
	if n.leads != nil {
		s.atlas.follow(n.leads, p.from)
		s.search(n.leads, p.data)
	}
	if waited := s.now - p.arrives; waited > 0 && n.core != nil {
		n.core.ReceiveLate(s.clock(n), waited, p.from, p.data) // A real socket stamps each datagram.
	} else {
		n.program.Receive(s.clock(n), p.from, p.data)
	}
	p.release()
	s.drain(n)
}

// meter notes a packet to or from an honest peer. Unless a NAT has to know,
// it starts only as early as is needed to tell which addresses are new.
func (s *shard) meter(n *node, other netip.AddrPort) {
	if n.core == nil || !n.nat && s.now < s.From-meter.Memory {
		return
	}
	if n.library != nil {
		n.library.Exchanged(other, s.now)
	}
	t := &s.traffic[n.group]
	t.busiest = max(t.busiest, int64(n.meter.Count(s.now)))
	sampled := n.id%s.stride == 0
	if !sampled && !n.nat {
		return
	}
	if isNew := n.meter.Note(other, s.now); isNew && sampled {
		t.newAddresses += int64(s.stride)
	}
}
