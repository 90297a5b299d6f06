package nat

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// A Knocker does the knocking for other peers.
type Knocker struct {
	env     *env.Env
	ep      *rpc.Endpoint
	members *membership.Members
	knocked recent.Map[netip.AddrPort, timer.Bucket]
	// clients are the last who have asked us something, the latest at the end.
	clients []visit
	// traces are the last knocks that have come, the latest at the end.
	traces []trace
}

type trace struct {
	nonce uint64
	from  netip.AddrPort
}

type visit struct {
	wire.Contact
	at time.Time
}

const (
	// After a round's worth, one host is knocked at on others' word once in knockGap.
	knockGap = time.Second
	// knockedHosts is how many are remembered. To have one forgotten, a flood must be spread over that many.
	knockedHosts = 128
	// A client's NAT is sure to let us in for so long after its request.
	visitLasts = 25 * time.Second
)

// NewKnocker returns a Knocker.
func NewKnocker(e *env.Env, ep *rpc.Endpoint, members *membership.Members) *Knocker {
	return &Knocker{env: e, ep: ep, members: members, knocked: recent.New[netip.AddrPort, timer.Bucket](knockedHosts)}
}

// Visited takes an authentic request, and remembers its sender if that is a client or has knocked.
func (k *Knocker) Visited(q *rpc.Inquiry) {
	if knock, ok := q.Body.(*wire.Knock); ok {
		k.traces = append(slices.Delete(k.traces, 0, max(len(k.traces)-maxVisitors+1, 0)), trace{knock.Nonce, q.Addr})
		return
	}
	if q.Purpose != wire.ForTable || !k.members.Knows(q.Position) || !k.env.Rules.Allows(q.Addr) {
		return
	}
	if _, listed := k.members.Get(q.Position); !listed {
		k.clients = slices.DeleteFunc(k.clients, func(v visit) bool {
			return v.Key == q.Sender || k.env.Since(v.at) > visitLasts
		})
		k.clients = append(slices.Delete(k.clients, 0, max(len(k.clients)-maxVisitors+1, 0)), visit{q.Asker(), k.env.Now()})
	}
}

// client draws one who could knock at addr just now.
func (k *Knocker) client(addr netip.AddrPort) []visit {
	return env.Draw(k.env.Rand, slices.DeleteFunc(slices.Clone(k.clients), func(v visit) bool {
		return k.env.Since(v.at) > visitLasts || v.Addr.Addr() == addr.Addr() || wire.IPOf(v.Addr) != wire.IPOf(addr)
	}), 1)
}

// ServeProbe passes a probe on, or knocks if the asker has named nobody else.
func (k *Knocker) ServeProbe(q *rpc.Inquiry, probe *wire.Probe) {
	if probe.Trace {
		k.serveTrace(q, probe.Nonce)
		return
	}
	asker := q.Asker()
	if probe.Port != 0 {
		asker.Addr = netip.AddrPortFrom(q.Addr.Addr(), probe.Port)
	}
	if probe.Visitor && q.Room >= wire.KnockSize+wire.MaxProbedSize {
		for _, client := range k.client(q.Addr) {
			q.Reply(&wire.Probed{Knocker: client.Addr})
			k.ep.Tell(wire.ForTable, client.Contact, &wire.Introduce{Contact: asker, Nonce: probe.Nonce})
			return
		}
	}
	q.Reply(&wire.Pong{})
	if q.Room < wire.KnockSize {
		return
	}
	if probe.Via == 0 || probe.Via == k.env.Self.Position {
		k.ep.Tell(wire.ForTable, asker, &wire.Knock{Nonce: probe.Nonce})
	} else if via, ok := k.members.ContactAt(probe.Via); ok {
		k.ep.Tell(wire.ForTable, via, &wire.Introduce{Contact: asker, Nonce: probe.Nonce})
	}
}

// serveTrace tells a host where its own knock has come from.
func (k *Knocker) serveTrace(q *rpc.Inquiry, nonce uint64) {
	for _, t := range k.traces {
		if t.nonce == nonce && t.from.Addr() == q.Addr.Addr() {
			q.Reply(&wire.Probed{Knocker: t.from})
			return
		}
	}
	q.Reply(&wire.Pong{})
}

// ServeIntroduce knocks. That sends less than the request was long, and seldom to any one host.
func (k *Knocker) ServeIntroduce(m *wire.Introduce) {
	host, now := k.ep.Source(m.Contact.Addr), k.env.Now()
	if spent, _ := k.knocked.Get(host); k.env.Rules.Allows(m.Contact.Addr) && spent.Owed(now) < probes*knockGap {
		spent.Spend(now, knockGap)
		k.knocked.Put(host, spent)
		k.ep.Tell(wire.ForTable, m.Contact, &wire.Knock{Nonce: m.Nonce})
	}
}
