package ipfs

import (
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"

	"github.com/lanternway/lanternway"
)

// maxName is room for the longest CID or peer ID in any base. Base 58 takes time with the square of its length.
const maxName = 2048

// parseCID keeps only the multihash: Kubo provides a block under one CID, and
// looks for it under another.
func parseCID(s string) (lanternway.Key, error) {
	if len(s) > maxName {
		return lanternway.Key{}, invalid("%.80q is too long for a CID", s)
	}
	c, err := cid.Decode(s)
	if err != nil {
		return lanternway.Key{}, invalid("%.80q is not a CID", s)
	}
	return lanternway.KeyFromMultihash(c.Hash())
}

// A call may name maxAddresses, of maxAddressLength each. That is room for Kubo on a hundred interfaces.
const maxAddresses, maxAddressLength = 1000, 1024

func parseAddresses(texts []string) ([]multiaddr.Multiaddr, error) {
	if len(texts) > maxAddresses {
		return nil, invalid("a call may have at most %d addresses", maxAddresses)
	}
	var addresses []multiaddr.Multiaddr
	for _, text := range texts {
		if len(text) > maxAddressLength {
			return nil, invalid("%.80q is too long for an address", text)
		}
		a, err := multiaddr.NewMultiaddr(text)
		if err != nil {
			return nil, invalid("%.80q is not a multiaddr", text)
		}
		addresses = append(addresses, a)
	}
	return addresses, nil
}

// A PeerID is a libp2p peer ID in binary form: a multihash of a public key.
type PeerID string

// ed25519Prefix is the identity multihash of a protobuf that holds an Ed25519
// key, up to where the key begins.
const ed25519Prefix = "\x00\x24\x08\x01\x12\x20"

func peerIDOf(key lanternway.PeerKey) PeerID { return PeerID(ed25519Prefix + string(key[:])) }

// parsePeerID reads either way of writing one: base58, or a CID.
func parsePeerID(s string) (PeerID, error) {
	if len(s) > maxName {
		return "", invalid("%.80q is too long for a peer ID", s)
	}
	c, err := multiaddr.NewComponent("p2p", s)
	if err != nil {
		return "", invalid("%.80q is not a peer ID", s)
	}
	return PeerID(c.RawValue()), nil
}

func (id PeerID) String() string { return multihash.Multihash(id).B58String() }

// peerKey returns the Ed25519 key that id is made of, if it is of that kind.
func (id PeerID) peerKey() (key lanternway.PeerKey, ok bool) {
	rest, ok := strings.CutPrefix(string(id), ed25519Prefix)
	return key, ok && copy(key[:], rest) == len(key)
}

// key is where nodes say how the program with this ID can be reached.
func (id PeerID) key() (lanternway.Key, error) { return lanternway.KeyFromMultihash([]byte(id)) }

// splitPeerID returns a without its /p2p/ ending, and the ID in that, if any.
func splitPeerID(a multiaddr.Multiaddr) (multiaddr.Multiaddr, PeerID) {
	if last := len(a) - 1; last >= 0 && a[last].Code() == multiaddr.P_P2P {
		return a[:last], PeerID(a[last].RawValue())
	}
	return a, ""
}
