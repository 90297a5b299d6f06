package rpc

import (
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/recent"
	"github.com/lanternway/lanternway/internal/timer"
)

// What it costs to open a request, on a server's core. A slower machine spends the same shares of more.
const (
	requestTime   = 10 * time.Microsecond
	handshakeTime = 50 * time.Microsecond
)

const (
	// A source may take one part in perSource of the processor, its subnet one
	// in perSubnet, and all together one in perAll. The rest is for reading the socket and the peer's own work.
	perSource, perSubnet, perAll = 20, 5, 2
	// As all together get near their limit, each one's share shrinks, in the end by this factor.
	// So sources that each keep within their share are turned away before a peer that asks once.
	squeeze = 512
	// Below one part in idle, sources are not even told apart.
	idle = 500
	// burst is how far ahead of its share anyone may get.
	burst = time.Second
	// sources is how many are remembered. One that is forgotten has been quiet
	// while that many others spoke.
	sources = 4096
	// A source floods if it is turned away more often than once in floodGap.
	floodGap = time.Millisecond
	// It does too if it is rush requests ahead of the most that its share could pay for.
	// Until it had used up its burst, others' datagrams would find the socket's queue full.
	rush, rushGap = 512, requestTime * perSource
)

// A Gate decides which requests to open. It works before any cryptography, since
// that is what a flood is after.
type Gate struct {
	bySubnet     bool
	quiet, total timer.Bucket
	notices      timer.Bucket
	refused      recent.Map[netip.AddrPort, timer.Bucket]
	// debts is nil while sources are not told apart.
	*debts
}

type debts struct {
	// charged is when a source last was.
	charged time.Time
	sources recent.Map[netip.AddrPort, source]
	subnets recent.Map[network.Subnet, timer.Bucket]
}

type source struct {
	debt, pace timer.Bucket
	// last is who last proved to be there. Anyone else costs a handshake.
	last uint64
}

// NewGate returns an open gate. bySubnet is false where many peers share a machine.
func NewGate(bySubnet bool) Gate {
	return Gate{bySubnet: bySubnet, refused: recent.New[netip.AddrPort, timer.Bucket](sources / 16)}
}

// Source returns what addr counts as. A host has every port for nothing, and in
// IPv6 every address of a /64.
func (g *Gate) Source(addr netip.AddrPort) netip.AddrPort {
	if !g.bySubnet {
		return addr
	}
	host, _ := addr.Addr().Prefix(min(addr.Addr().BitLen(), 64))
	return netip.AddrPortFrom(host.Addr(), 0)
}

// Admits reports whether a request from addr is within every share.
func (g *Gate) Admits(now time.Time, addr netip.AddrPort) bool {
	if g.quiet.Owed(now) < burst {
		return true
	}
	if g.debts == nil {
		return g.total.Owed(now) < burst
	}
	s, _ := g.sources.Get(g.Source(addr))
	subnet, _ := g.subnets.Get(network.SubnetOf(addr.Addr()))
	return max(s.debt.Owed(now), subnet.Owed(now), g.total.Owed(now)) < burst
}

// Charge books the work of an admitted request. sender tells peers apart, and
// is 0 if the request was not authentic. It reports whether a flood has begun.
func (g *Gate) Charge(now time.Time, addr netip.AddrPort, sender uint64, w time.Duration) (floods bool) {
	if g.quiet.Owed(now) < burst {
		g.quiet.Spend(now, (w+handshakeTime)*idle)
		g.forgetPaid(now)
		return false
	}
	if g.debts == nil {
		g.debts = &debts{
			sources: recent.New[netip.AddrPort, source](sources),
			subnets: recent.New[network.Subnet, timer.Bucket](sources),
		}
	}
	g.charged = now
	s, _ := g.sources.Get(g.Source(addr))
	if sender == 0 || sender != s.last {
		w += handshakeTime
	}
	g.quiet.Spend(now, min(w*idle, 2*burst-g.quiet.Owed(now)))
	full := min(float64(g.total.Owed(now))/float64(burst), 1)
	dear := w + time.Duration(float64(w)*full*full*squeeze)
	spend(&g.total, now, w*perAll, w*perAll)
	spend(&s.debt, now, dear*perSource, w*perSource)
	s.pace.Spend(now, rushGap)
	if floods = s.pace.Owed(now) >= rush*rushGap; floods {
		s.pace = timer.Bucket{}
	}
	s.last = sender
	g.sources.Put(g.Source(addr), s)
	if g.bySubnet {
		key := network.SubnetOf(addr.Addr())
		subnet, _ := g.subnets.Get(key)
		spend(&subnet, now, dear*perSubnet, w*perSubnet)
		g.subnets.Put(key, subnet)
	}
	return floods && g.bySubnet
}

// forgetPaid frees the memory that a rush has taken, once its debts must have been paid.
func (g *Gate) forgetPaid(now time.Time) {
	if g.debts != nil && now.Sub(g.charged) > 3*burst && g.quiet.Owed(now) < burst {
		g.debts = nil
	}
}

// spend books d, which is plain or more. It leaves at most a burst or plain to pay before the next
// request is admitted, so that nobody is shut out for long after a flood.
func spend(b *timer.Bucket, now time.Time, d, plain time.Duration) {
	b.Spend(now, d)
	b.Forgive(now, burst+max(plain, burst))
}

// Floods books a request that was turned away. Now and then during a flood from
// one host, it reports that this is one.
func (g *Gate) Floods(now time.Time, addr netip.AddrPort) bool {
	debt, _ := g.refused.Get(g.Source(addr))
	debt.Spend(now, floodGap)
	floods := debt.Owed(now) >= burst
	if floods {
		debt = timer.Bucket{}
	}
	g.refused.Put(g.Source(addr), debt)
	return floods && g.bySubnet
}

// Notifies reports whether a request that is turned away may be told so. Even
// that is bounded, so that a flood in does not become a flood out.
func (g *Gate) Notifies(now time.Time) bool {
	if g.notices.Owed(now) >= burst {
		return false
	}
	g.notices.Spend(now, 2*time.Millisecond)
	return true
}
