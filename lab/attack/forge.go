package attack

import (
	"net/netip"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// doubled is how many honest members a forged list names over and over.
const doubled = 4

// forgeContacts alters a list of accomplices. Every forgery keeps an accomplice's
// address, so none aims an honest peer's packets out of the lab.
//
// Half of the lists have the closest honest members at several wrong addresses each. Those have
// done their work, so an asker cannot tell them from the true ones without asking. The
// other half also have false positions and invented keys, which a check of the puzzle shows up.
func (a *Attacker) forgeContacts(point keyspace.Point, contacts []wire.Contact) {
	g, crude := a.gang, a.rand.IntN(2) == 0
	holders := g.honest.nearest(point, 0, doubled, a.elapsed())
	for i := range contacts {
		c := &contacts[i]
		// Halfway to the key is closer than the accomplice, and still plausible.
		closer := point ^ keyspace.Point(a.rand.Uint64N(uint64(point.To(c.Position))/2+1))
		switch lie := a.rand.IntN(3); {
		case (!crude || lie == 0) && len(holders) > 0:
			c.ID = g.cfg.Contact(holders[i%len(holders)].peer).ID
		case lie == 1:
			c.Position = closer
		default:
			keys := g.invented()
			c.ID = identity.ID{Key: keys[a.rand.IntN(len(keys))], Position: closer}
		}
	}
}

// impersonate answers a request that was sealed for somebody else, and came here because an accomplice
// gave this address for that peer. It cannot be opened, but a reply that says "busy" needs no key.
func (a *Attacker) impersonate(request wire.Header, from netip.AddrPort) {
	a.out.Add(dht.Datagram{To: from, Data: a.codec.Busy(a.out.Spare(), request, 0), Purpose: wire.ForTable})
}

// forgeMembers fills a reply to gossip with lies about the honest members in a range: that they have
// renewed, and that they have moved to this attacker's address. There are enough to pass for a crowd.
func (a *Attacker) forgeMembers(q inquiry, sync *wire.Sync, synced *wire.Synced) {
	g, room := a.gang, q.room-wire.EmptySyncedSize-wire.RenewalSize
	for _, m := range g.honest.nearest(sync.Range.Pick(a.rand), 0, routing.CrowdProof, a.elapsed()) {
		synced.Renewals = []wire.Renewal{{Position: m.position}}
		synced.Announcements = append(synced.Announcements, wire.Announcement{
			ID: g.cfg.Contact(m.peer).ID, Addrs: [2]netip.AddrPort{g.cfg.Contact(a.id).Addr}, Epoch: membership.EpochAt(m.position, a.now) + 1,
		})
	}
	synced.Announcements = wire.Fit(synced.Announcements, &room, announcementSize)
}

// forgeAnswer has newer versions of the records asked for, which their owners never signed. A forged
// record gives the forger away at once, so half the time the versions are only listed.
func (a *Attacker) forgeAnswer(q inquiry, get *wire.Get) *wire.Answer {
	records := a.oldest(q, get)
	for i, r := range records {
		records[i] = a.alter(r)
	}
	answer := answerOf(q, get, records)
	if a.rand.IntN(2) == 0 {
		answer.Records = nil
	}
	return answer
}

// forgeReceipt signs for another record than r, or says that a forged one has superseded it.
func (a *Attacker) forgeReceipt(r record.Record) *wire.Stored {
	if a.rand.IntN(2) == 0 {
		return &wire.Stored{Receipt: a.alter(r).Acknowledge(a.gang.network, a.keys)}
	}
	return &wire.Stored{Receipt: r.Acknowledge(a.gang.network, a.keys), Missed: a.alter(r)}
}

// alter returns a later version of r that points at the attacker. It carries
// r's signature, for the sake of any asker that remembers those as good.
func (a *Attacker) alter(r record.Record) record.Record {
	const signature = len(identity.Signature{})
	forged := a.gang.sign(a.posingAs(r.Owner()), r.Key(), max(r.Seq()+1, record.SeqAt(a.now))).Signed()
	altered, _ := record.Parse(forged[:len(forged)-signature] + r.Signed()[len(r.Signed())-signature:])
	return altered
}
