package sim

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// A standIn is a keyring that costs next to nothing. Signatures and boxes have
// their real sizes, but hold only a fast hash of the content and the keys
// involved. Nothing could stop code that knew this from forging one, but nodes
// and attackers see only the interface, and no attacker is given an honest peer's keyring.
//
// It hides nothing, and does not notice a box that is opened twice: the
// simulated network neither shows packets to third parties nor repeats them.
type standIn struct{ key identity.Key }

// standInKey returns the public key of a peer. The key ends in the peer's
// number, so that the simulator needs no map to tell whose it is.
func standInKey(secret identity.Secret, peer plan.PeerID) identity.Key {
	key := identity.Key(secret)
	binary.BigEndian.PutUint32(key[len(key)-4:], uint32(peer))
	return key
}

func claimedPeer(key identity.Key) plan.PeerID {
	return plan.PeerID(binary.BigEndian.Uint32(key[len(key)-4:]))
}

func (s *standIn) Sign(message []byte) identity.Signature { return standInSignature(s.key, message) }

func (*standIn) Verify(signer identity.Key, message []byte, signature identity.Signature) bool {
	return standInVerify(signer, message, signature)
}

func standInVerify(signer identity.Key, message []byte, signature identity.Signature) bool {
	return signature == standInSignature(signer, message)
}

func standInSignature(signer identity.Key, message []byte) (signature identity.Signature) {
	// No part may be the same for all signers, or records would pack more tightly than real ones do.
	copy(signature[8:], signer[:])
	copy(signature[8+len(signer):], signer[:])
	binary.LittleEndian.PutUint64(signature[:], xxh3.Hash(message)^xxh3.Hash(signer[:]))
	return signature
}

func (s *standIn) Seal(dst, message, header []byte, to identity.Key) ([]byte, error) {
	tag := standInTag(&s.key, &to, header, message)
	return append(append(dst, message...), tag[:]...), nil
}

func (s *standIn) Open(dst, box, header []byte, from identity.Key) ([]byte, error) {
	size := len(box) - identity.Overhead
	if size < 0 || [identity.Overhead]byte(box[size:]) != standInTag(&from, &s.key, header, box[:size]) {
		return nil, identity.ErrForged
	}
	return append(dst, box[:size]...), nil
}

func standInTag(from, to *identity.Key, header, message []byte) (tag [identity.Overhead]byte) {
	binary.LittleEndian.PutUint64(tag[:], xxh3.Hash(message)^xxh3.Hash(from[:]))
	binary.LittleEndian.PutUint64(tag[8:], xxh3.Hash(header)^xxh3.Hash(to[:]))
	return tag
}

// A puzzle stands in for the identity puzzle: a key has worked if it is that of a peer of
// the plan or of one that left before the run, and it stands where that peer does.
type puzzle struct{ *world }

func (p puzzle) Try(key identity.Key) (identity.ID, bool) {
	if peer := p.peerOf(key); peer != history.Stranger {
		return identity.ID{Key: key, Position: p.Peers[peer].Position}, !p.Peers[peer].Light
	}
	departed := p.departed(claimedPeer(key))
	return departed.ID, departed.Key == key
}
