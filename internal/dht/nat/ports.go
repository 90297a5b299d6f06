package nat

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// A router may forward one port to the peer, and give what the peer sends another. So its listening port and the
// one that the router has mapped are tried too. That only chooses the port, and probes still give the verdict.
//
// One knock is not enough, since a liar could send it to the port that is seen. So the knocks are a vote.

// A knock scores knockScore, and a helper who agrees to knock and is not heard loses as much. Silence loses half,
// unless the port stands already. A port is taken at portLead, and given up at 0.
const knockScore, portLead = 2, 2 * lead

// A portTrial is that vote, in one IP version.
type portTrial struct {
	// forwarded is the port that has won, or 0.
	forwarded uint16
	score     int
	// turn picks the port to try.
	turn int
	// awaited has the nonces of the round that is under way whose knocks have not come. It is nil between rounds.
	awaited []uint64
	// due is zero if the next round is to be a whole one, and at once.
	began, due time.Time
}

// inward returns where strangers would find a peer that is seen at addr.
func (f *family) inward(addr netip.AddrPort) netip.AddrPort {
	if f.ports.forwarded == 0 {
		return addr
	}
	return netip.AddrPortFrom(addr.Addr(), f.ports.forwarded)
}

// moved takes the port of a new address. A forwarded port stands until it loses its vote.
func (t *portTrial) moved(port uint16) {
	if port == 0 || port != t.forwarded {
		*t = portTrial{}
	}
}

func (t *portTrial) knocked(nonce uint64) {
	t.awaited = without(t.awaited, nonce)
}

func without(nonces []uint64, nonce uint64) []uint64 {
	return slices.DeleteFunc(nonces, func(n uint64) bool { return n == nonce })
}

// portToTry returns 0 where there is none, as behind any router that keeps ports.
func (m *Monitor) portToTry(f *family) uint16 {
	if f.ports.forwarded != 0 || !f.public.IsValid() || f.pooled {
		return f.ports.forwarded
	}
	var others []uint16
	for _, own := range slices.Backward(m.local.all) { // The mapped one is last.
		switch port := own.Port(); {
		case wire.IPOf(own) != f.ip, port == 0:
		case port == f.public.Port() && f.open:
			return 0
		case port != f.public.Port() && !slices.Contains(others, port):
			others = append(others, port)
		}
	}
	if len(others) == 0 {
		return 0
	}
	return others[f.ports.turn%len(others)]
}

// tryPort makes a round of that vote if one is due. While nothing is in doubt, that is a single probe.
func (m *Monitor) tryPort(f *family) {
	t := &f.ports
	if t.awaited != nil || m.env.Now().Before(t.due) || !m.members.Knows(m.env.Self.Position) {
		return
	}
	port := m.portToTry(f)
	if port == 0 {
		return
	}
	count, wait := 1, 3*m.ep.Gauge.FullPatience()
	if t.due.IsZero() {
		count = probes
	}
	var asked, agreed []uint64
	for range count {
		helper, ok := m.voter(f.ip)
		if !ok || !m.env.Rules.Allows(helper.Addr) || m.sharesLine(helper.Addr, siteBits) {
			continue
		}
		nonce := m.env.Rand.Uint64()
		asked = append(asked, nonce)
		m.ep.Call(m.ep.TableJob(), helper, &wire.Probe{Nonce: nonce, Port: port}, wait, func(reply *wire.Packet) {
			switch _, ok := rpc.BodyOf[*wire.Pong](reply); {
			case !ok:
			case reply.To.Addr() == f.public.Addr():
				agreed = append(agreed, nonce)
			default: // It knocks at another IP, which says nothing of the port at this one.
				asked = without(asked, nonce)
			}
		})
	}
	t.awaited, t.due = append([]uint64{}, asked...), m.env.Now().Add(shutProbeGap)
	began := m.env.Now()
	t.began = began
	m.env.After(wait, func() {
		if !t.began.Equal(began) || t.awaited == nil {
			return
		}
		lost := t.awaited
		t.awaited = nil
		if m.portToTry(f) == port && m.mayJudge(f) {
			m.scorePort(f, port, asked, agreed, lost)
		}
	})
}

// scorePort ends a round. It takes the nonces of its probes, of those that were answered, and of those without a knock.
func (m *Monitor) scorePort(f *family, port uint16, asked, agreed, lost []uint64) {
	t := &f.ports
	for _, nonce := range asked {
		switch {
		case !slices.Contains(lost, nonce):
			t.score += knockScore
		case slices.Contains(agreed, nonce):
			t.score -= knockScore
		case t.forwarded == 0:
			t.score -= knockScore / 2
		}
	}
	t.score = min(max(t.score, 0), portLead)
	switch {
	case t.score == 0 && t.forwarded == 0:
		t.turn++
	case t.score == 0:
		m.env.Warn("the router no longer forwards this node's port", "port", port)
		t.forwarded = 0
		m.setOpen(f, false)
	case t.score < portLead:
		if len(agreed) > 0 {
			t.due = time.Time{}
			m.tryPort(f)
		}
	case t.forwarded == 0:
		t.forwarded = port
		at := f.inward(f.public)
		f.votes.Assume(at)
		m.adopt(f, at)
	}
}
