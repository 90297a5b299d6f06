package record

import (
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/ipns"
	"github.com/lanternway/lanternway/internal/network"
)

// NameOf returns the key for the IPNS name that is made of an Ed25519 key.
func NameOf(name identity.Key) Key { return Key{Name, name} }

// verifyName checks that a record under an IPNS name has that name's word for its value, and was signed and expires
// while that word is valid. So nobody can take a place under a name before the node to which it is first given, nor
// keep one with a version that is over. A withdrawal would take a place too, so it needs the same proof.
func (r Record) verifyName(keys identity.Keyring) error {
	if Kind(r.signed[0]) != Name {
		return nil
	}
	word, err := ipns.Read(r.Key().Hash, r.Value(), keys.Verify)
	switch {
	case err != nil:
		return ErrForged
	case r.Expires().After(word.Expires), r.Issued().After(word.Expires.Add(network.Skew)):
		return ErrLifetime
	}
	return nil
}
