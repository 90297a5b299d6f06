package nat

import (
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
)

// confirmLead is by how many replies the standing address must be ahead to be confirmed. Liars who are
// a fifth of the voters can confirm one that the peer has left once in 65,000 tries.
const confirmLead = 8

// A recheck finds out whether the standing address is still the one at which the peer is seen. When a VPN comes up,
// the home's address stands for some seconds more, and must not be published for a program in that VPN.
type recheck struct {
	ip    netip.Addr
	since time.Time
	// score is the replies that have shown ip less those that have not.
	score int
}

// Recheck polls until each standing address is confirmed or replaced.
func (m *Monitor) Recheck() {
	for i := range m.families {
		f := &m.families[i]
		f.inquire().recheck = recheck{ip: f.public.Addr(), since: m.env.Now()}
		m.pollAgain(f, false)
	}
}

// Confirmed reports whether peers have shown a standing address since the last Recheck.
func (m *Monitor) Confirmed(public netip.AddrPort) bool {
	r := m.families[wire.IPOf(public)].inquire().recheck
	return r.ip == public.Addr() && r.score >= confirmLead
}

func (f *family) isRechecking() bool {
	if f.inquiries == nil {
		return false
	}
	r := &f.inquiries.recheck
	return f.public.IsValid() && r.ip == f.public.Addr() && r.score < confirmLead
}

// sighted takes the reply to a poll that was sent at the given time.
func (m *Monitor) sighted(f *family, voter wire.Contact, sent time.Time, reply *wire.Packet) {
	counts := m.env.Rules.Allows(voter.Addr) && m.env.Rules.Allows(reply.To) && !m.ep.Liar(reply.Position)
	switch r := &f.inquire().recheck; {
	case !counts || !f.isRechecking() || sent.Before(r.since):
	case f.isAt(reply.To.Addr()):
		r.score++
	default:
		r.score = max(r.score-1, -lead)
	}
}
