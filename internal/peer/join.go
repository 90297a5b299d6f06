package peer

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// A peer walks to its own position at intervals that double from minRejoin
	// to maxRejoin, since peers that start together miss each other at first.
	minRejoin = time.Second
	maxRejoin = 15 * time.Minute
	// maxAlone is the longest that a peer with no contacts waits between tries.
	maxAlone = 30 * time.Second
	// checkPeriod is how often a few table entries are pinged.
	checkPeriod = 15 * time.Second
	// refreshPeriod is how often one bucket is topped up.
	refreshPeriod = 4 * time.Minute
	// savePeriod is how often the table is written to disk.
	savePeriod = 30 * time.Minute
	// maxCourting bounds the strangers being pinged with a view to admission.
	maxCourting = 16
)

// joining is the state of getting into the network and staying there.
type joining struct {
	bootstrap, saved []wire.Contact
	savedLen         int
	interval         time.Duration
	joined           bool
	waiting          []waitingCall
	courting         []wire.Contact
}

type waitingCall struct {
	call *call
	then func()
}

// join asks the bootstrap and saved peers in if the table is empty, walks to
// our own position so that our neighbours learn of us, and comes round again.
func (p *Peer) join() {
	j := &p.joining
	j.interval = min(max(2*j.interval, minRejoin), maxRejoin)
	if p.table.Len() > 0 {
		p.explore(p.self.Position, paths, func() { p.after(p.jitter(j.interval), p.join) })
		return
	}
	if j.interval > 4*minRejoin && j.interval < maxAlone && len(j.bootstrap)+len(j.saved) > 0 {
		p.warn("no bootstrap or remembered peer answers; check the network file, and that UDP can leave this machine",
			"bootstrap", len(j.bootstrap), "remembered", len(j.saved))
	}
	j.joined, j.interval = false, min(j.interval, maxAlone)
	p.rand.Shuffle(len(j.saved), func(a, b int) { j.saved[a], j.saved[b] = j.saved[b], j.saved[a] })
	for _, c := range slices.Concat(j.bootstrap, j.saved[:min(len(j.saved), 2*keyspace.K)]) {
		if c.Key != p.self.Key {
			p.ping(c, ignore)
		}
	}
	p.after(p.jitter(j.interval), p.join)
}

// arrive runs when the table gets its first entry.
func (p *Peer) arrive() {
	j := &p.joining
	j.joined, j.interval = true, 0
	p.inform("joined the network")
	p.explore(p.self.Position, paths, func() {
		for depth := range p.depth() {
			p.refresh(depth)
		}
	})
	waiting := j.waiting
	j.waiting = nil
	for _, w := range waiting {
		p.whenJoined(w.call, w.then)
	}
}

// whenJoined runs then once the table has anyone in it, unless c ends first.
func (p *Peer) whenJoined(c *call, then func()) {
	switch j := &p.joining; {
	case c.over:
	case p.table.Len() > 0:
		then()
	default:
		j.joined = false
		j.waiting = append(slices.DeleteFunc(j.waiting, func(w waitingCall) bool { return w.call.over }), waitingCall{c, then})
	}
}

func (p *Peer) startUpkeep() {
	p.every(checkPeriod, func() {
		for _, c := range p.table.Due(p.now, 8) {
			p.ping(c, ignore)
		}
	})
	p.every(refreshPeriod, func() { p.refresh(p.rand.IntN(p.depth() + 1)) })
	p.every(savePeriod, p.savePeers)
	p.every(sweepPeriod, p.sweep)
}

// depth returns how many buckets lie further out than our closest K.
func (p *Peer) depth() int {
	if closest := p.table.Closest(p.self.Position, keyspace.K); len(closest) > 0 {
		return min(p.self.Position.Depth(closest[len(closest)-1].Position), 62) + 1
	}
	return 0
}

// refresh walks to a random point in one bucket.
func (p *Peer) refresh(depth int) {
	p.explore(p.self.Position^keyspace.Point((p.rand.Uint64()|1<<63)>>depth), 2, func() {})
}

// heardFrom takes what any reply teaches: that c is there, and how we look.
func (p *Peer) heardFrom(c wire.Contact, reply *wire.Packet) {
	if refusal, ok := reply.Body.(*wire.Refusal); ok && refusal.Reason == wire.BadClock {
		if p.table.Len() == 0 {
			p.warn("a peer refuses us because our clocks disagree; set the clock, or use --clock-offset",
				"ours_is_ahead_by", p.now.Sub(reply.Clock).Round(time.Second))
		}
		return
	}
	if reply.Serving {
		p.table.Answered(p.now, &c)
		if n := p.table.Len(); n > p.joining.savedLen+p.joining.savedLen/4 {
			p.savePeers()
		}
	}
	if !p.joining.joined && p.table.Len() > 0 {
		p.arrive()
	}
	if p.address.seen(reply.To) {
		p.inform("learned this node's public address", "address", p.address.public)
		p.renewAddresses()
	}
}

// consider pings a peer that asked us something, if the table has a use for
// it. Only an answer to a request of ours gets a peer admitted.
func (p *Peer) consider(c wire.Contact) {
	j := &p.joining
	if len(j.courting) >= maxCourting || slices.Contains(j.courting, c) || !p.rules.Allows(c.Addr) || !p.table.Wants(c) {
		return
	}
	j.courting = append(j.courting, c)
	p.ping(c, func(*wire.Packet) {
		j.courting = slices.DeleteFunc(j.courting, func(other wire.Contact) bool { return other == c })
	})
}

// serving reports whether this peer asks to be in routing tables.
func (*Peer) serving() bool { return true }
