package attack

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/scenario"
)

const (
	// An ID that arrives pings this many honest peers, one each greetingPeriod,
	// and from then on one each pushPeriod.
	greetings      = 2 * keyspace.K
	greetingPeriod = 100 * time.Millisecond
	pushPeriod     = 10 * time.Second
	// loudestCrowd is how many IDs' worth of pings the crowd at one key sends.
	// They all have the same neighbours, and more would be a flood.
	loudestCrowd = 500

	// spamPeriod is how often a spammer renews its record, and spamCopies is on
	// how many honest peers.
	spamPeriod = 10 * time.Minute
	spamCopies = 3 * keyspace.K / 2
	// spamLead is how far ahead it dates the record, to pass for the freshest.
	spamLead = 5 * time.Minute
)

// push pings an honest peer, which is how one applies for a place in its table.
// Each doubling of distance gets as many pings, so neighbours get the most.
func (a *Attacker) push() {
	honest := a.gang.honest
	rank := int(math.Pow(float64(len(honest)+1), a.rand.Float64())) - 1
	for _, m := range honest.nearest(a.self.Position, rank, 1, a.elapsed()) {
		to := a.gang.cfg.Contact(m.peer)
		a.applications.Put(to.Key, a.now)
		if rank < 2*keyspace.K {
			a.milk(to)
		} else {
			a.ping(to)
		}
	}
	period := a.pushPeriod()
	if a.greetings > 0 {
		a.greetings, period = a.greetings-1, greetingPeriod
	}
	a.nextMove = a.now.Add(a.jitter(period))
}

// callBack pings a peer that has been in touch, unless one was pinged lately.
func (a *Attacker) callBack(q inquiry) {
	if q.Serving && !a.nextCallBack.After(a.now) {
		a.nextCallBack = a.now.Add(a.pushPeriod())
		a.ping(q.asker())
	}
}

func (a *Attacker) ping(to wire.Contact) { a.ask(to, wire.ForTable, &wire.Find{}) }

func (a *Attacker) pushPeriod() time.Duration { return time.Duration(float64(pushPeriod) / a.zeal()) }

// zeal returns the share of a lone ID's pings that this one sends.
func (a *Attacker) zeal() float64 {
	if a.attack.Kind != scenario.Eclipse {
		return 1
	}
	return min(1, loudestCrowd*float64(len(a.attack.Targets))/float64(len(a.attack.Peers)))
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
