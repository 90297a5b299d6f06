// Package light stands in for the lists of a light client: a reader that has done no work, lists
// no members, and sends nothing between its lookups.
//
// Each of its lookups begins as a newcomer's does. It asks a few entrances, who name listers in the key's zone, who
// name the home. One honest entrance is enough. If there is none, the Sybils cannot show a home as dense as the
// client's link says.
package light

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/view"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// A lookup begins with firstEntrances, who together name firstListers. With 30% of the members lying or
	// unreachable, all those paths fail once in 1,200 times. The lookup then goes on as a newcomer's does.
	firstEntrances, firstListers = 7, 14
	// maxVouchers bounds the founders among them, who would otherwise carry every light client's lookups.
	maxVouchers = 2
	// vouchedFor is how long a voucher's word for the network's size counts, which is the length of one lookup.
	vouchedFor = 10 * time.Second
	// vouchedShare allows for homes that are thin by chance. The test can be that much coarser once one path is known
	// to begin well.
	vouchedShare = 0.75
	// slowReply is how long an entrance is given before it is asked again.
	slowReply = time.Second
	// clockRefusals is how many more entrances must refuse the client's clock than accept it, for that to be reported.
	clockRefusals = 2
)

// A Link is what a light client has been told of the network.
type Link struct {
	// Vouchers are taken to be honest: the founders, and the member who made the link.
	Vouchers []identity.Key
	// Members is the network's size, or 0 if the link does not say.
	Members int
}

// A Guide is a light client's lookup.Directory, lookup.Link and lookup.Panel. Its Table has empty lists, and only
// remembers who has lied.
type Guide struct {
	*routing.Table
	env  *env.Env
	ep   *rpc.Endpoint
	link Link

	entrances []*entrance
	// answered are the given ones that have ever said how large the network is, and claimed is the most that any has.
	answered []identity.Key
	claimed  float64
	// met are the replicas that have answered since a lookup last ended.
	met []wire.Contact
	// turnedOver is when a remembered entrance last lost its place by lot.
	turnedOver time.Time
	// vouchedSize is the network's size by a voucher or a census. It stands for some time from when it was vouched.
	vouchedSize float64
	vouched     time.Time
	standsFor   time.Duration
	// vouchedLate says that the voucher took longer to answer than lookups wait.
	vouchedLate bool
	// voucher is the last to have given the network's size.
	voucher struct {
		wire.Contact
		size  float64
		heard time.Time
	}
	// counted is when the last census began.
	counted time.Time
	calls   calls
	// heard is when anyone last answered. refusals is by how many the entrances that refuse our clock lead.
	heard    time.Time
	refusals int
}

// An entrance is a member through whom a lookup may begin.
type entrance struct {
	wire.Contact
	// given says that it is from the link, and not from an earlier lookup.
	given bool
	// asked is when it was first sent something that it has yet to answer, or zero.
	asked time.Time
	// tries counts those requests.
	tries int
}

// NewGuide returns a Guide that has no entrances yet.
func NewGuide(e *env.Env, ep *rpc.Endpoint, table *routing.Table, link Link) *Guide {
	return &Guide{Table: table, env: e, ep: ep, link: link}
}

// SetGiven replaces the entrances that the link names.
func (g *Guide) SetGiven(contacts []wire.Contact) {
	g.entrances = slices.DeleteFunc(g.entrances, func(e *entrance) bool {
		return e.given || slices.ContainsFunc(contacts, e.is)
	})
	for _, c := range contacts {
		g.entrances = append(g.entrances, &entrance{Contact: c, given: true})
	}
}

func (e *entrance) is(c wire.Contact) bool { return e.Key == c.Key && e.Addr == c.Addr }

// Route returns a few entrances, at random. Vouchers come first, and those who have been silent last. The link's own
// peers have half of the places, since an attacker can surround a key and so become all who are remembered.
func (g *Guide) Route(keyspace.Point) routing.Route {
	var vouchers, given, others, silent []wire.Contact
	for _, e := range g.shuffled() {
		switch {
		case e.tries > 0 && g.env.Since(e.asked) > rpc.ReplyWait:
			silent = append(silent, e.Contact)
		case len(vouchers) < maxVouchers && slices.Contains(g.link.Vouchers, e.Key):
			vouchers = append(vouchers, e.Contact)
		case e.given && len(given) < firstEntrances/2:
			given = append(given, e.Contact)
		default:
			others = append(others, e.Contact)
		}
	}
	// A peer may be given at an address of each IP version. Both are tried, and it takes one place.
	var route routing.Route
	peers := map[identity.Key]bool{}
	for _, c := range slices.Concat(vouchers, given, others, silent) {
		if len(peers) < firstEntrances || peers[c.Key] {
			route.Referrers, peers[c.Key] = append(route.Referrers, c), true
		}
	}
	route.Referrals = firstListers * len(route.Referrers) / max(len(peers), 1)
	return route
}

// Spare returns more entrances, silent or not, for a lookup that has heard too little.
func (g *Guide) Spare(keyspace.Point) (route routing.Route) {
	// A client that has just started does not know how slow its link is.
	entrances := slices.DeleteFunc(g.shuffled(), func(e *entrance) bool {
		return e.tries > 0 && g.env.Since(e.asked) < slowReply
	})
	for _, e := range entrances[:min(len(entrances), routing.Paths)] {
		route.Referrers = append(route.Referrers, e.Contact)
	}
	return route
}

// shuffled returns the entrances in an IP version that the machine has.
func (g *Guide) shuffled() []*entrance {
	usable := slices.DeleteFunc(slices.Clone(g.entrances), func(e *entrance) bool {
		return !g.ep.Families.Usable[wire.IPOf(e.Addr)]
	})
	return env.Draw(g.env.Rand, usable, len(usable))
}

// View returns the client's. A newcomer's doubt ends once it has lists, and a light client's never does. Only a voucher
// or a census can tell it that the size in its link is out of date.
func (g *Guide) View() (v view.View) {
	switch {
	case g.MissesGiven():
		v = view.View{Lists: view.Missing, Trust: view.Short, Least: math.MaxInt}
	case g.Unvouched():
		v = membership.WithoutLists(g.linkSize())
	default:
		v = membership.WithoutLists(g.vouchedSize * vouchedShare)
		v.Least, v.LeastToDeny = 0, 0
		if v.Size == 0 && g.vouchedLate { // A lookup may then be over before that voucher has named the members.
			v = membership.WithoutLists(g.vouchedSize)
		}
	}
	v.Expects, v.Answered = true, g.ep.GotThrough
	if g.ep.Shunned() {
		v.Link = view.Shunned
	}
	return v
}

// linkSize returns the count in the link. Without one it is the largest that a given peer has spoken of, since that
// peer may be the only honest one, and too slow for the next lookup. One that boasts could as well have stayed silent.
func (g *Guide) linkSize() float64 { return cmp.Or(float64(g.link.Members), g.claimed) }

// MissesGiven reports whether a client without a count has yet to hear a peer that it was given, who may be the only
// honest one. One that remembers others from a settled lookup has been in the network.
func (g *Guide) MissesGiven() bool {
	remembers := slices.ContainsFunc(g.entrances, func(e *entrance) bool { return !e.given })
	if g.link.Members > 0 || !g.Unvouched() || remembers {
		return false
	}
	return slices.ContainsFunc(g.entrances, func(e *entrance) bool { return !slices.Contains(g.answered, e.Key) })
}

// KnowsOfNoMember reports whether the link and the given peers speak of none but a founder, who cannot serve alone.
func (g *Guide) KnowsOfNoMember() bool { return g.Unvouched() && g.linkSize() <= 1 }

// Unvouched reports whether nothing has lately shown that some entrance is honest.
func (g *Guide) Unvouched() bool { return g.env.Since(g.vouched) > g.standsFor }

func (g *Guide) vouch(size float64, standsFor time.Duration) {
	g.vouchedSize, g.vouched, g.standsFor = size, g.env.Now(), standsFor
}

// Hail does nothing, since nobody calls on a light client.
func (g *Guide) Hail() {}

// OutOfReach is 0, for want of a list to tell by.
func (g *Guide) OutOfReach() float64 { return 0 }

// Unheard returns for how long nobody has answered.
func (g *Guide) Unheard() time.Duration { return g.env.Since(g.heard) }

// ClockRefused reports whether most of those who have lately answered would not serve the client because of its clock.
func (g *Guide) ClockRefused() bool { return g.refusals >= clockRefusals }

// Sent takes the destination of a datagram.
func (g *Guide) Sent(to netip.AddrPort) {
	for _, e := range g.entrances {
		if e.Addr != to {
			continue
		}
		if e.tries == 0 {
			e.asked = g.env.Now()
		}
		e.tries++
	}
}

// Replied takes any reply.
func (g *Guide) Replied(from wire.Contact, reply *wire.Packet) {
	if reply.Busy {
		return // That has no seal.
	}
	g.heard = g.env.Now()
	if refusal, ok := reply.Body.(*wire.Refusal); ok && refusal.Reason == wire.BadClock {
		g.refusals = min(g.refusals+1, 2*clockRefusals)
		return
	}
	g.refusals = max(g.refusals-1, 0)
	g.ep.Families.Working[wire.IPOf(from.Addr)] = true
	late := g.gauge(from)
	switch body := reply.Body.(type) {
	case *wire.Found:
		if body.Size > 0 && slices.Contains(g.link.Vouchers, from.Key) {
			g.vouch(float64(body.Size), vouchedFor)
			g.vouchedLate = late
			g.voucher.Contact, g.voucher.size, g.voucher.heard = from, float64(body.Size), g.env.Now()
		}
		g.noteClaim(from, float64(body.Size))
	case *wire.Answer:
		if body.Replica && len(g.met) < membership.HomeSize {
			g.met = append(g.met, from)
		}
	}
}

// gauge times the replies of entrances, in place of polls. Nobody has named those in this lookup, so liars have only
// their share. It reports whether this one was late.
func (g *Guide) gauge(from wire.Contact) (late bool) {
	for _, e := range g.entrances {
		if !e.is(from) {
			continue
		}
		late = e.tries == 0 || g.env.Since(e.asked) > g.ep.Gauge.Patience()
		if e.tries == 1 { // Otherwise there is no telling which request it answers.
			g.ep.Gauge.End(g.ep.Gauge.Begin(), g.env.Since(e.asked))
		}
		e.tries = 0
	}
	return late
}

func (g *Guide) noteClaim(from wire.Contact, size float64) {
	if !slices.ContainsFunc(g.entrances, func(e *entrance) bool { return e.given && e.is(from) }) {
		return
	}
	g.claimed = max(g.claimed, size)
	if !slices.Contains(g.answered, from.Key) {
		g.answered = append(g.answered, from.Key)
	}
}
