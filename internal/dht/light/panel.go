package light

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A light client has no list to draw a panel from. It draws cells of the keyspace instead, has listers name the members
// there, and pings those. It counts answers for each unit of space, and not for each name. So a lister that leaves
// members out or invents some can only lower the count, and no lister need be honest for a call to be safe.

const (
	// A cell is expected to have at most cellSize members, so that one list has room for them all.
	cellSize = 18
	// A panel has firstCells, and grows fourfold up to mostCells while the outcome is in doubt.
	firstCells, mostCells = 16, 64
	// A call fails after leastWaves of pings, or after up to mostWaves if its panel has grown.
	leastWaves, mostWaves = 3, 4
	// listersAtOnce are asked about a new cell, and as many more in each wave in which under half of it has answered.
	listersAtOnce = 2
	// panelDeviations is by how many standard deviations a panel must clear a bar.
	panelDeviations = 3
)

// A panel is one calling of the roll.
type panel struct {
	g      *Guide
	asking *rpc.Fanout
	lookup.Listing
	// began is when the first wave went out, and ended when the last had had its time.
	began, ended time.Time
	waves        int
	// grown says that the latest wave had new cells.
	grown bool

	// size is the network's, as far as the client knows. Its cells have depth bits, of which zone are the listers'.
	size        float64
	depth, zone int
	cells       []*cell
	// voucher is nil unless one has just given the size.
	voucher *member
}

type cell struct {
	keyspace.Ball
	members []*member
	// nextLister is the place among the listers of the one to ask next, and listersLeft counts the unasked.
	nextLister, listersLeft int
}

type member struct {
	wire.Contact
	replied bool
	// sound says that it has all its records, that its list is not short of its roll, and that it has passed a roll
	// call itself. Newcomers would otherwise fill the seats of those who are beyond a partition.
	sound bool
	// short says that its list is.
	short bool
}

func (g *Guide) newPanel(job *rpc.Job, s lookup.Listing) *panel {
	// One honest lister is enough to keep up the link's count, and it takes most of them to raise that.
	p := &panel{g: g, Listing: s, began: g.env.Now(), size: max(s.MedianSize, min(s.LargestSize, g.linkSize()), 1)}
	if g.env.Since(g.voucher.heard) <= vouchedFor {
		p.size, p.voucher = g.voucher.size, &member{Contact: g.voucher.Contact}
	}
	p.depth, p.zone = max(int(math.Ceil(math.Log2(p.size/cellSize))), 0), membership.NarrowestZone(p.size)
	p.asking = g.ep.Fanout(&rpc.Job{Purpose: job.Purpose, Sending: job.Charge}, g.advanceCalls)
	return p
}

// clears reports whether the members who count stand for more than bar, by a margin of so many standard deviations.
func (p *panel) clears(counts func(*member) bool, bar, margin float64) bool {
	answers, share := 0, math.Ldexp(float64(len(p.cells)), -p.depth)
	for _, c := range p.cells {
		answers += c.count(counts)
	}
	needed := max(bar, 0) * share
	return float64(answers) > needed+margin*math.Sqrt(needed*(1-share))
}

// count gives IDs that are placed in c no more weight than one list has room for.
func (c *cell) count(counts func(*member) bool) (n int) {
	for _, m := range c.members {
		if counts(m) {
			n++
		}
	}
	return min(n, wire.MaxNames)
}

func isSound(m *member) bool { return m.sound }

func hasReplied(m *member) bool { return m.replied }

// mayMissMembers reports whether half of those who answer may be short of their rolls. They then know of a larger
// network than the one that they list.
func (p *panel) mayMissMembers() bool {
	short, replied := 0, 0
	for _, c := range p.cells {
		short, replied = short+c.count(func(m *member) bool { return m.short }), replied+c.count(hasReplied)
	}
	awaitsMost := p.waves == 1 && p.asking.Waiting() && float64(2*(replied-short)) <= p.size
	return awaitsMost || (short > 0 && 2*short >= replied)
}

// goOn sends the next wave once the last has had its time, or ends the call. hopeful says that more cells may help.
func (p *panel) goOn(hopeful bool) {
	if p.asking.Waiting() {
		return
	}
	all := min(1<<(p.depth-p.zone), mostCells)
	grows := hopeful && len(p.cells) < all
	retries := p.waves < leastWaves || p.grown
	if p.waves < mostWaves && (grows || retries) {
		p.waves, p.grown = p.waves+1, grows
		if grows {
			p.grow(min(max(4*len(p.cells), firstCells), all))
		}
		p.wave()
	}
	if !p.asking.Waiting() {
		p.ended = p.g.env.Now()
		p.g.env.Reset(&p.g.calls.wake, 0)
	}
}

// grow draws cells of the listers' zone until there are n. The client's secret gives the same ones each time, so that
// to call again is not to roll the dice again.
func (p *panel) grow(n int) {
	secret, cells := p.g.calls.secret, uint64(1)<<(p.depth-p.zone)
	first, stride := secret, keyspace.Mix(secret)|1 // An odd stride comes to each cell once.
	for i := len(p.cells); i < n; i++ {
		offset := keyspace.Point((first+uint64(i)*stride)%cells) << (64 - p.depth)
		ball := keyspace.Ball{Centre: p.Point.Subtree(p.zone).First | offset, Radius: keyspace.Everywhere >> p.depth}
		p.cells = append(p.cells, &cell{Ball: ball, nextLister: i * listersAtOnce, listersLeft: len(p.Listers)})
	}
}

func (p *panel) wave() {
	if p.voucher != nil {
		p.ping(p.voucher)
	}
	for _, c := range p.cells {
		for _, m := range c.members {
			p.ping(m)
		}
		if float64(2*c.count(hasReplied)) < math.Ldexp(p.size, -p.depth) {
			p.list(c)
		}
	}
}

// list asks further listers who stands in c, and pings those whom they add.
func (p *panel) list(c *cell) {
	g := p.g
	for range min(listersAtOnce, c.listersLeft) {
		lister := p.Listers[c.nextLister%len(p.Listers)]
		c.nextLister, c.listersLeft = c.nextLister+1, c.listersLeft-1
		find := &wire.Find{Point: c.Centre, Radius: c.Radius, IPv6: g.ep.Families.Usable[wire.IPv6]}
		p.asking.Ask(lister, find, p.patience(), func(reply *wire.Packet, _ bool) {
			found, ok := rpc.BodyOf[*wire.Found](reply)
			if !ok {
				return
			}
			for _, named := range lookup.Usable(found.Contacts, g.env.Rules, g.ep.Families) {
				if !c.Has(named.Position) || c.has(named) {
					continue
				}
				if !g.env.HasWorked(named.ID) {
					return
				}
				m := &member{Contact: named}
				c.members = append(c.members, m)
				p.ping(m)
			}
		})
	}
}

// has reports whether c has that contact, or its member has answered at another address.
func (c *cell) has(named wire.Contact) bool {
	return slices.ContainsFunc(c.members, func(m *member) bool {
		return m.Position == named.Position && (m.replied || m.Addr == named.Addr)
	})
}

func (p *panel) patience() time.Duration { return min(p.g.ep.Gauge.FullPatience(), rpc.ReplyWait/2) }

func (p *panel) ping(m *member) {
	if m.replied {
		return
	}
	p.asking.Ask(m.Contact, &wire.Ping{}, p.patience(), func(reply *wire.Packet, _ bool) {
		if pong, ok := rpc.BodyOf[*wire.Pong](reply); ok && !p.heardElsewhere(m) {
			// All members are new in a network that has always been too small to save.
			isNew := pong.New && max(p.size, p.g.linkSize()) >= record.Quorum
			m.replied, m.short, m.sound = true, pong.Short, !pong.Forgot && !pong.Short && !isNew
		}
	})
}

// heardElsewhere reports whether m's member has answered at another address. It counts once, however many it has.
func (p *panel) heardElsewhere(m *member) bool {
	same := func(other *member) bool { return other.replied && other.Position == m.Position }
	return m != p.voucher && slices.ContainsFunc(p.cells, func(c *cell) bool {
		return c.Has(m.Position) && slices.ContainsFunc(c.members, same)
	})
}
