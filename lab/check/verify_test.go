package check

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/lab/history"
)

// The node's code makes these records and receipts, so the two readings of the layout are held against each other.
func TestVerifierAgreesWithTheNode(t *testing.T) {
	owner, holder := identity.Secret{byte(alice)}, identity.Secret{byte(bob)}
	ids := map[[32]byte]history.PeerID{owner.Key(): alice, holder.Key(): bob}
	v := Verifier{Network: [32]byte{1}, Epoch: time.Unix(1.8e9, 0), PeerOf: func(key [32]byte) history.PeerID { return ids[key] }}
	expires := v.Epoch.Add(time.Hour)
	for _, key := range []record.Key{record.ProvidersOf([]byte("content")), record.AddressOf(owner.Key())} {
		draft := record.Draft{Key: key, Owner: owner.Key(), Seq: 1.8e12, Expires: expires, Keep: expires, Addresses: [][]byte{{4, 2}}}
		r, err := draft.Sign(v.Network, identity.NewKeyring(owner))
		if err != nil {
			t.Fatal(err)
		}
		asked, signed := key.Append(nil), []byte(r.Signed())
		equal(t, "the record", v.Record(asked, signed),
			history.Record{Owner: alice, Seq: 1.8e12, Expires: time.Hour, Digest: history.Digest(signed)})
		equal(t, "forged, for another key", v.Record(record.ProvidersOf(nil).Append(nil), signed).Forged, true)

		holderKey, signature := holder.Key(), r.Acknowledge(v.Network, identity.NewKeyring(holder))
		receipts := []Receipt{{Peer: holderKey[:], Signature: signature[:]}, {Peer: holderKey[:5]}}
		for _, verdict := range []byte{record.LeastHeld - 1, record.LeastHeld} {
			lot := record.LotOf([]record.Record{{}, r}, []byte{record.LeastHeld, verdict})
			shared := identity.NewKeyring(holder).Sign(record.LotReceipt(v.Network, lot))
			receipts = append(receipts, Receipt{holderKey[:], shared[:], []byte(lot)})
		}
		if signers, bad := v.Signers(signed, receipts); !slices.Equal(signers, []history.PeerID{bob, bob}) || bad != 2 {
			t.Errorf("got signers %v and %d bad receipts, want Bob twice and two", signers, bad)
		}
		for i := range signed {
			altered := bytes.Clone(signed)
			altered[i] ^= 1
			signers, _ := v.Signers(altered, receipts)
			if !v.Record(asked, altered).Forged || !v.Record(asked, signed[:i]).Forged || len(signers) > 0 {
				t.Fatalf("a record that was changed or cut at byte %d passes", i)
			}
		}
	}
}
