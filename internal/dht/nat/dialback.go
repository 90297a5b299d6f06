package nat

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// Rounds of probes that fail are repeated at intervals that double between these.
	minProbeGap, maxProbeGap = 2 * time.Second, 10 * time.Minute
	// A round has so many probes. An open peer is shut once shutAfter in a row have been answered and have
	// brought no knock. Even if two thirds of those who answer are Sybils, that is wrong once in 17,000 times.
	probes, shutAfter = 8, 24
	// A shut peer spreads a round's probes out so that one goes at least this often, and soon notices a port that has been forwarded.
	shutProbeGap = maxProbeGap / probes
	// Where no member is left, everybody waits for that, so a whole round goes this often.
	desertedProbeGap = 15 * time.Second
)

// A dialBack is the state of testing whether strangers get through, in one IP version.
//
// We choose a member that we have not sent to, and ask another to have it knock, from a port of its
// own. A liar can withhold a knock. It cannot fake one, since a NAT would not let it in.
//
// We may have sent to every member. Then a knock from a new port has to do, although some NATs admit every
// port of a host that was sent to. Such a verdict is unproven, and stands only until strangers fail to get in.
type dialBack struct {
	// open is the verdict, and saved says that it is on disk.
	open, saved bool
	// proven says that a stranger has got in at this address. entered is when one last seemed to, and opened when the verdict came.
	proven          bool
	entered, opened time.Time
	// provenAt is when one last surely did, in this life.
	provenAt time.Time
	// failures speak against a proof that has aged.
	failures []failure
	// missed counts the strangers who have failed to since then, the last of them at missedAt.
	missed   int
	missedAt time.Time
	// barred counts the acquaintances who have agreed to knock since the knock of one last came.
	barred int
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

// isStranger reports whether a datagram from addr gets in only if the port is open to all.
func (m *Monitor) isStranger(addr netip.AddrPort) bool {
	return !m.acquaintances.Has(m.door(addr)) && !m.skipsFirewall(addr)
}

// Visited takes an authentic request. One from a stranger spares an open peer its next probe. It does not
// open a shut one, whose NAT may remember an earlier life's peers, unless there is nobody to probe through.
func (m *Monitor) Visited(q *rpc.Inquiry) {
	m.Clocks.Visited(q.Sender)
	if q.Sender == m.env.Self.Key || !m.env.Rules.Allows(q.Addr) {
		return
	}
	f, stranger := &m.families[wire.IPOf(q.Addr)], !m.acquaintances.Has(m.door(q.Addr))
	if f.visited = m.env.Now(); q.To == f.public {
		f.doubted = time.Time{}
	}
	if m.skipsFirewall(q.Addr) {
		return
	}
	if k, ok := q.Body.(*wire.Knock); ok {
		i := slices.IndexFunc(f.expected, func(e knock) bool { return e.nonce == k.Nonce })
		switch {
		case i < 0:
			f.ports.knocked(k.Nonce)
		case stranger:
			m.enter(f, q.Addr)
		case !f.expected[i].stranger && !m.acquaintances.Has(q.Addr):
			f.barred = 0
			if !m.inDoubt(f) {
				m.setOpen(f, true)
			}
		}
		return
	}
	first := m.members.Zone.Len() <= 1 && m.members.Knows(m.env.Self.Position) && len(m.book.Seeds(1)) == 0
	if stranger && (f.open || first || m.inDoubt(f)) {
		m.enter(f, q.Addr)
	}
	if first && !slices.Contains(m.visitors, q.Asker()) {
		// Later visitors only take the places of earlier ones, who may have left, and cause no poll.
		if len(m.visitors) < maxVisitors {
			m.env.After(0, m.Check)
		}
		m.visitors = append(m.visitors[max(len(m.visitors)-maxVisitors+1, 0):], q.Asker())
	}
}

// enter takes a stranger who has got in. That is no proof while the NAT may remember whom an earlier life sent to.
// Nor is a housemate, whose word does only while the community lives at home.
func (m *Monitor) enter(f *family, from netip.AddrPort) {
	f.entered, f.missed, f.failures = m.env.Now(), 0, nil
	housemate := !m.env.Rules.Private && m.sharesLine(from, siteBits)
	if !housemate && !f.entered.Before(m.forgotten) {
		news := !f.proven
		f.proven, f.provenAt = true, f.entered
		if news && f.open {
			m.save(f)
		}
	}
	m.setOpen(f, true)
}

func (m *Monitor) setOpen(f *family, open bool) {
	if open {
		// The knocks of the round stay expected, since a later one may be a stranger's.
		f.failed, f.backoff, f.due = 0, 0, m.env.Now().Add(Memory)
		if m.unproven(f) {
			f.due = m.env.Now().Add(unprovenGap)
		}
	}
	if f.open == open {
		return
	}
	if f.open, f.opened = open, m.env.Now(); open {
		m.env.Inform("strangers can reach this node, so it serves")
	} else {
		m.env.Warn("strangers can no longer reach this node, so it goes on as a client")
	}
	m.save(f)
	m.Changed()
}

// probe makes a round of probes if one is due. It waits for the zone's list, which has the strangers.
func (m *Monitor) probe(f *family) {
	if m.restsOnHousemates(f) {
		m.setOpen(f, false)
	}
	m.tryPort(f)
	m.trySparePort(f)
	overdue := m.amongClients(f) && f.due.Sub(m.env.Now()) > 2*desertedProbeGap
	if (m.env.Now().Before(f.due) && !overdue) || !m.members.Knows(m.env.Self.Position) {
		return
	}
	wait := 3 * m.ep.Gauge.FullPatience()
	f.backoff = min(max(2*f.backoff, minProbeGap), maxProbeGap)
	if m.amongClients(f) {
		f.backoff = min(f.backoff, desertedProbeGap)
	}
	gap := f.backoff
	if !f.open {
		gap = min(gap, shutProbeGap)
	}
	f.expected, f.due = nil, m.env.Now().Add(wait+gap)
	began, due, answered := m.env.Now(), f.due, 0
	var missed []failure
	for range probes * gap / f.backoff {
		helper, via, stranger, ok := m.knockers(f)
		if !ok {
			break
		}
		if m.skipsFirewall(helper.Addr) {
			continue
		}
		k := knock{m.env.Rand.Uint64(), stranger}
		f.expected = append(f.expected, k)
		byClient := m.asksForClient(f)
		probe := &wire.Probe{Via: via, Nonce: k.nonce, Visitor: !stranger && byClient, Port: f.ports.forwarded}
		m.ep.Call(m.ep.TableJob(), helper, probe, wait, func(reply *wire.Packet) {
			refusal, refused := rpc.BodyOf[*wire.Refusal](reply)
			probed, passedOn := rpc.BodyOf[*wire.Probed](reply)
			switch {
			case reply == nil:
			case refused && refusal.Reason == wire.BadClock: // A helper who disagrees about the time has not tried.
			case passedOn && f.proven: // All helpers may have named the same client.
			default:
				answered++
			}
			if _, knocks := rpc.BodyOf[*wire.Pong](reply); knocks && !stranger {
				f.barred++
			}
			// If that client's knock comes, we have our proof, and this counts for nothing.
			if passedOn && probe.Visitor && m.isStranger(probed.Knocker) {
				missed = append(missed, failure{helper.Position, probed.Knocker, began})
			}
		})
	}
	m.env.After(wait, func() {
		if len(missed) > 0 && f.entered.Before(began) {
			m.miss(f, len(missed), missed...)
		}
		if !f.open && f.barred >= probes {
			f.missed = 0 // The port is shut to all, so the strangers' failures say nothing of a filter by host.
		}
		// A probe that was not answered says nothing about strangers.
		if f.due.Equal(due) && m.mayJudge(f) {
			if f.failed += answered; f.failed >= shutAfter {
				m.setOpen(f, false)
			}
		}
	})
}

// mayJudge reports whether missing knocks say anything. While most members are silent or have lapsed, all who do answer
// may be Sybils, who would like nothing better than to shut the last honest holder.
func (m *Monitor) mayJudge(f *family) bool {
	g := &m.ep.Gauge
	return g.ResponseRate() >= 0.5 && !(f.open && m.members.Depleted(min(g.ResponseRate(), g.SteadyRate())))
}

// amongClients reports whether a shut peer is answered, and yet no member of its small community is there.
func (m *Monitor) amongClients(f *family) bool {
	deserted := m.ep.Gauge.AliveRate() == 0 || m.members.Zone.Len() == 0
	return !f.open && deserted && m.members.Size() < record.Quorum && m.env.Since(f.answered) < 2*pollGap
}

// knockers draws whom to ask, and who is to knock: a stranger if the zone has one, and otherwise
// anyone. Where we have sent to every member, the helper may know a client who is a stranger.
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
		if c, ok := draw(); ok && m.door(c.Addr) != m.door(helper.Addr) && m.isStranger(c.Addr) {
			return helper, c.Position, true, true
		}
	}
	// Every member that we list may be a Sybil who withholds the knock. A bootstrap peer can knock without being a member.
	if !f.open && f.failed > 0 && m.env.Rand.IntN(2) == 0 {
		for _, c := range m.book.Missing() {
			if wire.IPOf(c.Addr) == v {
				return c, 0, false, true
			}
		}
	}
	return helper, helper.Position, false, true
}
