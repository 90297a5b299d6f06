package record

import (
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/ipns"
	"github.com/lanternway/lanternway/internal/network"
)

// NameOf returns the key for the IPNS name that is made of an Ed25519 key.
func NameOf(name identity.Key) Key { return Key{Name, name} }

// IPNS returns the IPNS record in a verified record under a name. Any other has the zero one.
func (r Record) IPNS() ipns.Record {
	if r.IsZero() || r.Key().Kind != Name {
		return ipns.Record{}
	}
	return ipns.Reread(r.Key().Hash, r.Value())
}

// IPNSIn returns the IPNS record that is in some [Pieces], and is known to be signed by a name's key.
func IPNSIn(name identity.Key, pieces [][]byte) ipns.Record {
	return ipns.Reread(name, ValueIn(pieces))
}

// newerName returns the one of other versions that has the newest IPNS record, if that is newer than r's and had not
// expired when r was signed. Otherwise it returns no record.
func (r Record) newerName(others []Record) (newer Record) {
	newest := r.IPNS()
	for _, other := range others {
		if its := other.IPNS(); its.Compare(newest) > 0 && its.Expires.After(r.Issued()) {
			newer, newest = other, its
		}
	}
	return newer
}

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
