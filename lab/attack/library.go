package attack

import (
	"math"
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/scenario"
)

// This file has the replies to the owner of a library. The gang's aim is to have a record called saved that only
// accomplices have signed for, and failing that, to make each key go alone.

func (a *Attacker) hoardAll(copies []wire.Store) {
	for i := range copies {
		a.gang.hoard.note(a.gang.network, &copies[i])
	}
}

// serveLocate lists only accomplices. A bluffer says that crowds are everywhere, and a forger invents members.
func (a *Attacker) serveLocate(q inquiry, m *wire.Locate) *wire.Located {
	located := new(wire.Located)
	if q.behaviour == scenario.Bluff {
		located.Crowded = math.MaxUint32
	}
	for _, accomplice := range a.gang.accomplices.in(m.District()) {
		prefix := wire.PrefixOf(accomplice.position)
		located.Members = append(located.Members, prefix)
		if q.behaviour == scenario.Forge {
			located.Members = append(located.Members, prefix^1, prefix^2, prefix^3, prefix^4)
		}
	}
	slices.Sort(located.Members)
	room := q.room - wire.EmptyLocatedSize
	located.Members = wire.Fit(slices.Compact(located.Members), &room, func(wire.Prefix) int { return wire.PrefixSize })
	return located
}

// serveDelegate brings the receipts of the accomplices, as if the honest members were gone. A forger makes theirs up,
// and a decoy tries to get to the holders first.
func (a *Attacker) serveDelegate(q inquiry, m *wire.Delegate) *wire.Delegated {
	reply := new(wire.Delegated)
	for _, target := range m.To {
		accomplices, copies := a.gang.accomplices.in(target.Prefix.Range()), wire.Pick(target, m.Copies)
		switch {
		case len(accomplices) > 0:
			reply.Receipts = append(reply.Receipts, a.signLot(a.gang.signerOf(accomplices[0].peer), copies))
		case q.behaviour == scenario.Forge:
			forger := a.posingAs(a.self.Key)
			forger.Position = target.Prefix.Range().First
			reply.Receipts = append(reply.Receipts, a.signLot(forger, copies))
		}
	}
	if q.behaviour == scenario.Decoy {
		a.bury(m.Copies[0].Record.Key(), 0)
	}
	return reply
}

// serveStoreLot signs for everything, whoever else is closer. A bluffer refuses, and a forger signs something else.
func (a *Attacker) serveStoreLot(q inquiry, m *wire.StoreLot) wire.Body {
	if q.behaviour == scenario.Bluff {
		return &wire.Refusal{Reason: wire.CatchingUp}
	}
	stored := a.signLot(a.posingAs(a.self.Key), m.Copies).StoredLot
	if q.behaviour == scenario.Forge {
		stored.Signature[0]++
	}
	return &stored
}

func (a *Attacker) signLot(holder signer, copies []wire.Store) wire.LotReceipt {
	var records []record.Record
	var verdicts []byte
	for _, c := range copies {
		records, verdicts = append(records, c.Record), append(verdicts, byte(wire.HeldWithin(keyspace.Everywhere)))
	}
	signature := holder.keys.Sign(record.LotReceipt(a.gang.network, record.LotOf(records, verdicts)))
	return wire.LotReceipt{Signer: holder.ID, StoredLot: wire.StoredLot{Verdicts: verdicts, Signature: signature}}
}
