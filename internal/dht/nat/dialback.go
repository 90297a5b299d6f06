package nat

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// Rounds of probes that fail are repeated at intervals that double between these.
	minProbeGap, maxProbeGap = 2 * time.Second, 10 * time.Minute
	// A round has so many probes. An open peer is shut once shutAfter in a row have been answered and have
	// brought no knock. Even if two thirds of those who answer are Sybils, that is wrong once in 17,000 times.
	probes, shutAfter = 8, 24
)

// A dialBack is the state of testing whether strangers get through, in one IP version.
//
// We choose a member that we have not sent to, and ask another to have it knock, from a port of its
// own. A liar can withhold a knock. It cannot fake one, since a NAT would not let it in.
type dialBack struct {
	// open is the verdict, and saved says that it is on disk.
	open, saved bool
	// expected are the knocks of the latest round.
	expected []knock
	// failed counts the probes that were answered since a knock last came.
	failed  int
	backoff time.Duration
	due     time.Time
}

type knock struct {
	nonce uint64
	// stranger says that the knocker's whole host was new to us, and not only its port.
	stranger bool
}

// restart makes a round due, and forgets those that failed.
func (d *dialBack) restart() { d.expected, d.failed, d.backoff, d.due = nil, 0, 0, time.Time{} }

// door returns what a NAT may let in once we have sent to addr. Some let in every
// port of that host, but in a private network peers often share one.
func (m *Monitor) door(addr netip.AddrPort) netip.AddrPort {
	if m.env.Rules.Private {
		return addr
	}
	return netip.AddrPortFrom(addr.Addr(), 0)
}

// Visited takes an authentic request. One from a stranger spares an open peer its next probe. It does not
// open a shut one, whose NAT may remember an earlier life's peers, unless there is nobody to probe through.
func (m *Monitor) Visited(q *rpc.Inquiry) {
	if q.Sender == m.env.Self.Key || !m.env.Rules.Allows(q.Addr) {
		return
	}
	f, stranger := &m.families[wire.IPOf(q.Addr)], !m.acquaintances.Has(m.door(q.Addr))
	if k, ok := q.Body.(*wire.Knock); ok {
		i := slices.IndexFunc(f.expected, func(e knock) bool { return e.nonce == k.Nonce })
		if i >= 0 && (stranger || !f.expected[i].stranger && !m.acquaintances.Has(q.Addr)) {
			m.setOpen(f, true)
		}
		return
	}
	first := m.members.Zone.Len() <= 1 && m.members.Knows(m.env.Self.Position) && len(m.book.Seeds(1)) == 0
	if stranger && (f.open || first) {
		m.setOpen(f, true)
	}
	if first && len(m.visitors) < maxVisitors && !slices.Contains(m.visitors, q.Asker()) {
		m.visitors = append(m.visitors, q.Asker())
		m.env.After(0, m.Check)
	}
}

// pioneer has a member serve at its machine's own address in its other IP version, without proof, if too
// few members have that version to give any. Otherwise a network whose bootstrap peers are listed in one
// version would never come to use the other. Polls and probes correct it as soon as there is anyone to ask.
func (m *Monitor) pioneer(f *family) {
	local := m.local.public[f.ip]
	if f.public.IsValid() || !local.IsValid() || !m.families[f.ip.Other()].open || !m.members.Knows(m.env.Self.Position) {
		return
	}
	others := 0
	for e := range m.members.Zone.In(keyspace.All) {
		if e.Addrs()[f.ip].IsValid() {
			if others++; others == probes {
				return
			}
		}
	}
	// A knock may have opened it already, so setOpen would tell nobody of the address.
	f.public, f.open = local, true
	f.restart()
	m.save(f)
	m.Changed()
}

func (m *Monitor) setOpen(f *family, open bool) {
	if open {
		f.restart()
		f.due = m.env.Now().Add(Memory)
	}
	if f.open == open {
		return
	}
	if f.open = open; open {
		m.env.Inform("strangers can reach this node, so it serves")
	} else {
		m.env.Warn("strangers can no longer reach this node, so it goes on as a client")
	}
	m.save(f)
	m.Changed()
}

// probe makes a round of probes if one is due. It waits for the zone's list, which has the strangers.
func (m *Monitor) probe(f *family) {
	if m.env.Now().Before(f.due) || !m.members.Knows(m.env.Self.Position) {
		return
	}
	wait := 3 * m.ep.Gauge.FullPatience()
	f.backoff = min(max(2*f.backoff, minProbeGap), maxProbeGap)
	f.expected, f.due = nil, m.env.Now().Add(wait+f.backoff)
	due, answered := f.due, 0
	for range probes {
		helper, via, stranger, ok := m.knockers(f)
		if !ok {
			break
		}
		k := knock{m.env.Rand.Uint64(), stranger}
		f.expected = append(f.expected, k)
		m.ep.Call(&m.job, helper, &wire.Probe{Via: via, Nonce: k.nonce}, wait, func(reply *wire.Packet) {
			if reply != nil {
				answered++
			}
		})
	}
	m.env.After(wait, func() {
		// A probe that was not answered says nothing about strangers.
		if f.due.Equal(due) {
			if f.failed += answered; f.failed >= shutAfter {
				m.setOpen(f, false)
			}
		}
	})
}

// knockers draws whom to ask, and who is to knock: a stranger if the zone has one, and otherwise
// anyone. Where we have sent to every member, it is enough that those can reach us.
//
// A peer that is open has the helper itself knock. A stranger's knock may fail to come only
// because that stranger is gone, and an outage must not make those who are left stop serving.
func (m *Monitor) knockers(f *family) (helper wire.Contact, via keyspace.Point, stranger, ok bool) {
	v := f.ip
	draw := func() (wire.Contact, bool) {
		e, ok := m.members.Draw(&m.members.Zone.Roster)
		if !ok || !e.Addrs()[v].IsValid() {
			return wire.Contact{}, false
		}
		return wire.Contact{ID: e.ID(), Addr: e.Addrs()[v]}, true
	}
	if seed, ok := m.substitute(v); ok {
		return seed, seed.Position, false, true
	}
	if helper, ok = draw(); !ok {
		helper, ok = m.voter(v)
		return helper, helper.Position, false, ok
	}
	for i := 0; i < probes && !f.open; i++ {
		if c, ok := draw(); ok && m.door(c.Addr) != m.door(helper.Addr) && !m.acquaintances.Has(m.door(c.Addr)) {
			return helper, c.Position, true, true
		}
	}
	return helper, helper.Position, false, true
}

// A Knocker does the knocking for other peers.
type Knocker struct {
	env     *env.Env
	ep      *rpc.Endpoint
	members *membership.Members
	knocked recent.Map[netip.AddrPort, timer.Bucket]
}

const (
	// After a round's worth, one host is knocked at on others' word once in knockGap.
	knockGap = time.Second
	// knockedHosts is how many are remembered. To have one forgotten, a flood must be spread over that many.
	knockedHosts = 128
)

// NewKnocker returns a Knocker.
func NewKnocker(e *env.Env, ep *rpc.Endpoint, members *membership.Members) *Knocker {
	return &Knocker{e, ep, members, recent.New[netip.AddrPort, timer.Bucket](knockedHosts)}
}

// ServeProbe passes a probe on, or knocks if the asker has named nobody else.
func (k *Knocker) ServeProbe(q *rpc.Inquiry, probe *wire.Probe) {
	q.Reply(&wire.Pong{})
	if q.Room < wire.KnockSize {
		return
	}
	if probe.Via == 0 || probe.Via == k.env.Self.Position {
		k.ep.Tell(wire.ForTable, q.Asker(), &wire.Knock{Nonce: probe.Nonce})
	} else if e, listed := k.members.Get(probe.Via); listed {
		if via, ok := k.members.Contact(e); ok {
			k.ep.Tell(wire.ForTable, via, &wire.Introduce{Contact: q.Asker(), Nonce: probe.Nonce})
		}
	}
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
