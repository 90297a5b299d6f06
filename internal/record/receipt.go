package record

import (
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
)

// Quorum is how many receipts make a record saved.
const Quorum = 8

// A Receipt is a holder's signed word that a record is on its disk, or that a
// version which supersedes it is.
type Receipt struct {
	Peer      identity.Key
	Signature identity.Signature
}

// Acknowledge returns the signature for a receipt of r.
func (r Record) Acknowledge(net network.ID, keys identity.Keyring) identity.Signature {
	return keys.Sign(signable("receipt", net, r.signed))
}

// Covers reports whether the receipt was signed for exactly r. verify is
// identity.Verify, or a Keyring's.
func (rc Receipt) Covers(r Record, net network.ID, verify func(identity.Key, []byte, identity.Signature) bool) bool {
	return verify(rc.Peer, signable("receipt", net, r.signed), rc.Signature)
}
