package attack

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/plan"
)

// A signer is an ID in whose name an attacker signs. Only the keyring's Sign is used,
// which keeps no state, so many attackers may share a signer.
type signer struct {
	wire.Contact
	keys identity.Keyring
}

// signerOf lends out an accomplice's key, as colluding attackers would. It is the only
// way to another peer's key, and refuses an honest one: an attacker that could sign for
// honest peers would break promises that no real attacker can.
func (g *Gang) signerOf(id plan.PeerID) signer {
	if g.cfg.Plan.Peers[id].Honest() {
		panic(fmt.Sprintf("attack: peer %d is honest, and the gang does not have its key", id))
	}
	return signer{g.cfg.Contact(id), g.cfg.Keyring(id)}
}

// posingAs returns a signer with owner's name, and the attacker's own address and key.
// Its signatures are good only if owner is the attacker itself.
func (a *Attacker) posingAs(owner identity.Key) signer {
	s := signer{a.gang.cfg.Contact(a.id), a.keys}
	s.Key = owner
	return s
}

// decoyLifetime is how long the gang's own records live.
const decoyLifetime = 24 * time.Hour

// sign returns a well-formed record in owner's name that points at owner's address.
func (g *Gang) sign(owner signer, key record.Key, seq uint64) record.Record {
	expires := record.TimeOf(seq).Add(decoyLifetime)
	draft := record.Draft{Key: key, Owner: owner.Key, Seq: seq, Expires: expires, Keep: expires, Addresses: [][]byte{multiaddr(owner.Addr)}}
	r, _ := draft.Sign(g.network, owner.keys)
	return r
}

// multiaddr returns addr as /ip4/.../udp/... in binary form.
func multiaddr(addr netip.AddrPort) []byte {
	ip := addr.Addr().As16()
	return binary.BigEndian.AppendUint16([]byte{0x04, ip[12], ip[13], ip[14], ip[15], 0x91, 0x02}, addr.Port())
}
