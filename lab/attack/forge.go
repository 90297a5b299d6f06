package attack

import (
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// forgeLeads alters the accomplices closest to point. Every forgery keeps an
// accomplice's address, so none aims an honest peer's packets out of the lab.
func (a *Attacker) forgeLeads(point keyspace.Point, leads []wire.Contact) {
	g := a.gang
	holders := g.honest.nearest(point, 0, len(leads), a.elapsed())
	for i := range leads {
		c := &leads[i]
		// Halfway to the key is closer than the accomplice, and still plausible.
		closer := point ^ keyspace.Point(a.rand.Uint64N(uint64(point.To(c.Position))/2+1))
		switch lie := a.rand.IntN(3); {
		case lie == 0 && i < len(holders):
			// An asker that takes the key for dead will miss a true holder.
			c.ID = g.cfg.Contact(holders[i].peer).ID
		case lie == 1:
			c.Position = closer
		default:
			keys := g.invented()
			c.ID = identity.ID{Key: keys[a.rand.IntN(len(keys))], Position: closer}
		}
	}
}

// forgeRecords returns newer versions of the records asked for, or makes one up
// if the gang has none.
func (a *Attacker) forgeRecords(get *wire.Get) []record.Record {
	records := a.oldest(get)
	for i, r := range records {
		records[i] = a.alter(r)
	}
	return records
}

// alter returns a later version of r that points at the attacker. It carries
// r's signature, for the sake of any asker that remembers those as good.
func (a *Attacker) alter(r record.Record) record.Record {
	const signature = len(identity.Signature{})
	forged := a.gang.sign(a.posingAs(r.Owner()), r.Key(), max(r.Seq()+1, record.SeqAt(a.now))).Signed()
	altered, _ := record.Parse(forged[:len(forged)-signature] + r.Signed()[len(r.Signed())-signature:])
	return altered
}

// sign returns a well-formed record in owner's name that points at owner's address.
func (g *Gang) sign(owner signer, key record.Key, seq uint64) record.Record {
	expires := time.UnixMilli(int64(seq)).Add(24 * time.Hour)
	draft := record.Draft{Key: key, Owner: owner.Key, Seq: seq, Expires: expires, Keep: expires, Addresses: [][]byte{multiaddr(owner.Addr)}}
	r, _ := draft.Sign(g.network, owner.keys)
	return r
}
