package nat

import (
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// A stranger who fails to get in may be blocked on the way, may have left, or may not have tried. So before that makes
// a member step down, the member sends to the stranger's host and has it try again. Only if it gets in then was it our
// own router that kept it out.

// rechecks is how often a stranger is asked again, so that a lost datagram does not excuse the router.
const rechecks = 3

// A suspect is a client's failure, and the knock that would confirm it.
type suspect struct {
	failure
	nonce uint64
}

// Shuns reports whether a request must go unanswered. It is from a client that the router kept out until we sent to it.
// Answers would keep the router open to it, and it could never again show whether strangers get in.
func (m *Monitor) Shuns(from netip.AddrPort) bool {
	f := &m.families[wire.IPOf(from)]
	return !f.open && m.inDoubt(f) && slices.ContainsFunc(f.keptOut, func(r failure) bool {
		return m.door(r.host) == m.door(from) && r.witness.Addr != r.host
	})
}

// recheckClients makes suspects of the clients whose failures would count.
func (m *Monitor) recheckClients(f *family, failures []failure) {
	f.suspects = nil
	for _, r := range failures {
		if m.env.Rules.Allows(r.host) && wire.IPOf(r.host) == f.ip && m.isNews(f, r) {
			s := suspect{r, m.env.Rand.Uint64()}
			f.suspects = append(f.suspects, s)
			m.askAgain(f, s, rechecks)
		}
	}
}

// askAgain opens the router to a suspect, and has its witness ask it to knock.
func (m *Monitor) askAgain(f *family, s suspect, tries int) {
	if tries == 0 || !slices.Contains(f.suspects, s) {
		return
	}
	// This need only pass our own router, so it does not matter that the client could not read it.
	m.ep.Tell(wire.ForTable, wire.Contact{ID: m.env.Self, Addr: s.host}, &wire.Ping{})
	probe := &wire.Probe{Nonce: s.nonce, Visitor: true, Knocker: s.host, Port: f.ports.forwarded}
	m.ep.Call(m.ep.TableJob(), s.witness, probe, rpc.ReplyWait, func(*wire.Packet) {})
	m.env.After(rpc.ReplyWait, func() { m.askAgain(f, s, tries-1) })
}

// knockedAgain takes a knock that no round has asked for.
func (m *Monitor) knockedAgain(f *family, from netip.AddrPort, nonce uint64) {
	var confirmed []failure
	asked := false
	for _, s := range f.suspects {
		if s.host.Addr() == from.Addr() {
			confirmed, asked = append(confirmed, s.failure), asked || s.nonce == nonce
		}
	}
	switch {
	case !asked:
	case m.isStranger(from): // In a private network every new port is one.
		m.enter(f, from)
	default:
		f.suspects = slices.DeleteFunc(f.suspects, func(s suspect) bool { return s.host.Addr() == from.Addr() })
		m.shutOut(f, confirmed...)
	}
}

// recheckMember needs no helper, since a member can be asked. It waits first, as its word may be under way.
func (m *Monitor) recheckMember(f *family, r failure) {
	if !m.unproven(f) {
		return
	}
	stands := func() bool { return f.entered.Before(r.at) && f.opened.Before(r.at) }
	m.env.After(rpc.ReplyWait, func() {
		if !stands() {
			return
		}
		for range rechecks {
			m.ep.Call(m.ep.TableJob(), r.witness, &wire.Ping{}, rpc.ReplyWait, func(reply *wire.Packet) {
				if reply != nil && stands() {
					m.shutOut(f, r)
				}
			})
		}
	})
}
