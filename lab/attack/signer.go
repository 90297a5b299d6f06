package attack

import (
	"fmt"

	"github.com/lanternway/lanternway/internal/identity"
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
