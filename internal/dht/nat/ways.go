package nat

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// Ways returns what the peer has found out about its router.
func (m *Monitor) Ways() (ways wire.Ways) {
	for v := range m.families {
		switch f := &m.families[v]; {
		case !f.public.IsValid():
		case f.open:
			ways[v] = wire.OpenWay
		case f.spare.kept, m.isSeenAtOwnPort(f):
			ways[v] = wire.KeepsPorts
		default:
			ways[v] = wire.ChangesPorts
		}
	}
	return ways
}

// isSeenAtOwnPort takes any steady port for the peer's own, if it does not know that.
func (m *Monitor) isSeenAtOwnPort(f *family) bool {
	if f.public.Port() == 0 || f.ports.forwarded != 0 {
		return false
	}
	isKept := func(own netip.AddrPort) bool { return own.Port() == f.public.Port() }
	return len(m.local.all) == 0 || slices.ContainsFunc(m.local.all, isKept)
}

// A NAT that keeps ports can keep the peer's for only one of its homes, and gives the others another. So a peer that is
// seen at one other port sends knocks from ports that it draws, and asks where they have come from. A liar cannot guess
// a port that the router has changed, so one that comes back as it was is proof.
type spareTest struct {
	kept bool
	due  time.Time
}

// Each test asks spareHelpers members. The ports are above most servers', and below those that systems hand out.
const spareHelpers, firstSpare, sparePorts = 4, 10_000, 22_000

func (m *Monitor) trySparePort(f *family) {
	steady := f.public.Port() != 0 && f.ports.forwarded == 0
	settled := f.open || f.spare.kept || m.isSeenAtOwnPort(f)
	waits := m.env.Now().Before(f.spare.due) || !m.members.Knows(m.env.Self.Position)
	if !steady || settled || waits {
		return
	}
	f.spare.due = m.env.Now().Add(maxProbeGap)
	for range spareHelpers {
		if helper, ok := m.voter(f.ip); ok {
			m.traceKnock(f, helper)
		}
	}
}

func (m *Monitor) traceKnock(f *family, helper wire.Contact) {
	knock := &wire.Knock{Nonce: m.env.Rand.Uint64(), From: uint16(firstSpare + m.env.Rand.IntN(sparePorts))}
	m.ep.Tell(wire.ForTable, helper, knock)
	m.env.After(m.ep.Gauge.Patience(), func() {
		probe := &wire.Probe{Nonce: knock.Nonce, Trace: true}
		m.ep.Call(m.ep.TableJob(), helper, probe, rpc.ReplyWait, func(reply *wire.Packet) {
			traced, ok := rpc.BodyOf[*wire.Probed](reply)
			if ok && !f.spare.kept && traced.Knocker == netip.AddrPortFrom(f.public.Addr(), knock.From) {
				f.spare.kept = true
				m.Changed()
			}
		})
	})
}
