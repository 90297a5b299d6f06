package check

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// A Verifier turns what a real node returned into lines of a history, checking every signature on the spot. It reads
// the bytes as docs/protocol.md lays them out, and uses another implementation of Ed25519 than the node does.
type Verifier struct {
	Network [32]byte  // The network's ID.
	Epoch   time.Time // As in [history.Run].
	// PeerOf returns the ID of the peer with a public key, or [history.Stranger].
	PeerOf func(key [32]byte) history.PeerID
	// Verify, if set, takes the place of Ed25519. It is for the simulator's stand-in signatures.
	Verify func(signer, message, signature []byte) bool
}

// A Receipt is a holder's public key and its signature, as the node's API returned them.
// Lot is what the holder has signed, if that is about several records.
type Receipt struct{ Peer, Signature, Lot []byte }

// Where the fields of a record lie. The first 33 bytes are its key: a kind, and a hash or a peer key.
const (
	ownerAt   = 33
	seqAt     = ownerAt + ed25519.PublicKeySize
	expiresAt = seqAt + 6
	keepAt    = expiresAt + 6
	flagsAt   = keepAt + 6
	renewalAt = flagsAt + 1
	issuedAt  = renewalAt + 3

	withdrawn, hasClaims = 1, 2
	renewalBits          = 21

	addressKind, pointerKind = 2, 3
)

// Record reads a signed record that was returned for key, which is the 33 bytes of the key that was asked.
func (v Verifier) Record(key, signed []byte) history.Record {
	r := history.Record{Owner: history.Stranger, Digest: history.Digest(signed), Forged: true}
	if len(signed) < issuedAt+ed25519.SignatureSize {
		return r
	}
	body, signature := signed[:len(signed)-ed25519.SignatureSize], signed[len(signed)-ed25519.SignatureSize:]
	owner := body[ownerAt:seqAt]
	r.Owner = v.PeerOf([32]byte(owner))
	r.Seq = number(body[seqAt:expiresAt]) << renewalBits
	if body[flagsAt]&hasClaims != 0 {
		r.Seq += number(body[renewalAt:issuedAt])
	}
	r.Expires = time.UnixMilli(int64(number(body[expiresAt:keepAt]))).Sub(v.Epoch)
	r.Withdrawn = body[flagsAt]&withdrawn != 0
	r.Forged = !bytes.Equal(body[:ownerAt], key) || !admits(key, owner) || !v.signed("record", owner, body, signature)
	if body[0] == pointerKind {
		if value, ok := valueIn(body); ok {
			r.Value = history.ValueDigest(string(value))
		}
	}
	return r
}

// admits reports whether owner may have a record under key.
func admits(key, owner []byte) bool {
	switch key[0] {
	case addressKind:
		return bytes.Equal(key[1:], owner)
	case pointerKind:
		return bytes.HasPrefix(key[1:], owner[:len(owner)/2])
	}
	return true
}

// Signers returns the peers whose receipts are valid for exactly the signed record, and how many receipts are not.
func (v Verifier) Signers(signed []byte, receipts []Receipt) (signers []history.PeerID, bad int) {
	for _, r := range receipts {
		if v.covers(r, signed) {
			signers = append(signers, v.PeerOf([32]byte(r.Peer)))
		} else {
			bad++
		}
	}
	return signers, bad
}

func (v Verifier) covers(r Receipt, signed []byte) bool {
	if len(r.Lot) == 0 {
		return v.signed("receipt", r.Peer, signed, r.Signature)
	}
	const recordAt, leastHeld = 3, 2
	for rest := r.Lot; len(rest) >= recordAt; {
		verdict, end := rest[0], min(recordAt+int(number(rest[1:recordAt])), len(rest))
		if verdict >= leastHeld && bytes.Equal(rest[recordAt:end], signed) {
			return v.signed("lot receipt", r.Peer, r.Lot, r.Signature)
		}
		rest = rest[end:]
	}
	return false
}

func (v Verifier) signed(purpose string, signer, content, signature []byte) bool {
	message := slices.Concat([]byte("lanternway 1 "+purpose), v.Network[:], content)
	if v.Verify != nil {
		return v.Verify(signer, message, signature)
	}
	return len(signer) == ed25519.PublicKeySize && ed25519.Verify(signer, message, signature)
}

func number(bigEndian []byte) (n uint64) {
	for _, b := range bigEndian {
		n = n<<8 | uint64(b)
	}
	return n
}
