package attack

import (
	"bytes"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/plan"
)

// An answer lists its versions before it shows any record. A framer has a reader ask the honest holders about so many
// records of the greatest size that none fits beside the list. A reader who takes that for a lie distrusts them all.

// withdrawnFramers of the decoyers store withdrawals, and the rest store live records.
const withdrawnFramers = 9

// frame stores long records under a popular key, and from then on shows what some of them have withdrawn. It replays
// under every key, which works once the honest holders there have been framed.
func (a *Attacker) frame(q inquiry, get *wire.Get) *wire.Answer {
	old, seen := a.oldest(q, get), a.hoarded(q, get, 1)
	if len(seen) == 0 || seen[0].Key().Kind != record.Provider || get.ToCache() {
		return answerOf(q, get, old)
	}
	g, key := a.gang, seen[0].Key()
	if get.Limit > 0 && a.burial.popular(get.Point) && a.burial.begin(get.Point, a.now) {
		a.storeLongRecords(key)
	}
	if !a.burial.buried(get.Point) {
		return answerOf(q, get, old)
	}
	var bait []record.Record
	for _, owner := range g.decoyers()[:min(withdrawnFramers, len(g.decoyers()))] {
		if get.Limit > 0 || lacks(get, record.Version{Owner: record.TagOf(owner.Key), Seq: a.decoySeq() - 1}) {
			bait = append(bait, g.sign(owner, key, a.decoySeq()-1))
		}
	}
	return answerOf(q, get, append(env.Draw(a.rand, bait, len(bait)), old...))
}

// storeLongRecords gives a key's honest holders a record of the greatest size from each of the decoyers.
func (a *Attacker) storeLongRecords(key record.Key) {
	g := a.gang
	holders := g.contacts(g.honest.nearest(key.Point(g.network, 0), 0, membership.HomeSize, a.elapsed()))
	var owners []plan.PeerID
	for i, owner := range g.decoyers() {
		owners = append(owners, g.accomplices[i].peer)
		store := &wire.Store{Record: g.signLong(owner, key, a.decoySeq(), i < withdrawnFramers)}
		for _, to := range holders {
			a.ask(to, wire.ForPublish, store)
		}
	}
	a.confess(key, owners...)
}

// signLong returns a valid record in owner's name, which addresses of no meaning fill to the greatest size.
func (g *Gang) signLong(owner signer, key record.Key, seq uint64, withdrawn bool) record.Record {
	until := record.TimeOf(seq).Add(decoyLifetime).Truncate(time.Second)
	claim := record.Claim{Writer: record.User, Edit: record.Millis(record.TimeOf(seq)), Until: until}
	claim.Addresses = [][]byte{multiaddr(owner.Addr)}
	draft := record.Draft{Key: key, Owner: owner.Key, Seq: seq, Expires: until, Keep: until, Withdrawn: withdrawn}
	for {
		draft.Claims = []record.Claim{claim}
		r, _ := draft.WithSignature(identity.Signature{})
		const lengthBytes, longest = 2, 200
		left := record.MaxSize - len(r.Signed()) - lengthBytes
		if left <= 0 {
			return r.SignedAgain(g.network, owner.keys)
		}
		claim.Addresses = append(claim.Addresses, bytes.Repeat([]byte{byte(0xf0 + len(claim.Addresses))}, min(left, longest)))
	}
}
