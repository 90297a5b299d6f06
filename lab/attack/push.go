package attack

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	pushPeriod = 30 * time.Second

	// spamPeriod is how often a spammer renews its record, and spamCopies is on
	// how many honest peers.
	spamPeriod = 10 * time.Minute
	spamCopies = 3 * keyspace.K / 2
	// spamLead is how far ahead it dates the record, to pass for the freshest.
	spamLead = 5 * time.Minute
)

// push keeps the attacker listed.
func (a *Attacker) push() {
	a.nextMove = a.now.Add(a.jitter(pushPeriod))
	g := a.gang
	current, ok := a.chain.At(a.now)
	if !ok || a.announced == 0 {
		a.chain = membership.NewChain(g.network, a.keys, a.self, [2]netip.AddrPort{g.cfg.Contact(a.id).Addr}, membership.EpochAt(a.self.Position, a.now)+1)
		current, _ = a.chain.At(a.now)
	}
	if current.Epoch == a.announced && a.rand.IntN(8) > 0 && a.elapsed() >= 0 || a.cover != nil {
		return
	}
	a.announced = current.Epoch
	shape := membership.ShapeFor(float64(len(g.honest) + len(g.accomplices)))
	zone := a.self.Position.Subtree(shape.ZoneBits)
	for range 4 {
		for _, to := range g.contacts(g.honest.nearest(zone.Pick(a.rand), 0, 1, a.elapsed())) {
			a.ask(to, wire.ForTable, &wire.Announce{Announcement: current})
		}
	}
}

// spam stores a valid provider record for the attacker's target.
func (a *Attacker) spam() {
	a.nextMove = a.now.Add(a.jitter(spamPeriod))
	g, key := a.gang, a.target()
	r := g.sign(a.posingAs(a.self.Key), key, record.SeqAt(a.now.Add(spamLead)))
	for _, to := range g.contacts(g.honest.nearest(key.Point(g.network, 0), 0, spamCopies, a.elapsed())) {
		a.ask(to, wire.ForRenewal, &wire.Store{Record: r})
	}
}

// target returns the key that the attacker works on.
func (a *Attacker) target() record.Key {
	targets := a.attack.Targets
	return keyOf(a.gang.cfg.Plan, targets[int(a.id-a.attack.Peers[0])%len(targets)])
}

// multiaddr returns addr as /ip4/.../udp/... in binary form.
func multiaddr(addr netip.AddrPort) []byte {
	ip := addr.Addr().As16()
	return binary.BigEndian.AppendUint16([]byte{0x04, ip[12], ip[13], ip[14], ip[15], 0x91, 0x02}, addr.Port())
}
