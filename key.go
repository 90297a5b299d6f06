package lanternway

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/usertext"
)

// A Key names some content by its hash. Every way of writing one hash gives the
// same Key, so keys can be compared with ==. The zero Key names nothing.
type Key struct{ multihash string }

// maxMultihash leaves room for the largest content that IPFS inlines in a CID.
const maxMultihash = 160

// ParseKey reads 64 hex digits (SHA-256), 40 hex digits (SHA-1, as BitTorrent uses), a CID or a magnet link,
// in any form that [ParseContent] takes. Of a hybrid torrent's two keys it returns that of version 1.
func ParseKey(s string) (Key, error) {
	c, err := ParseContent(s)
	if err != nil {
		return Key{}, err
	}
	return c.Keys[0], nil
}

// KeyFromMultihash returns the key for a multihash in binary form.
func KeyFromMultihash(b []byte) (Key, error) {
	key, err := keyOfMultihash(b)
	return key, invalid(err)
}

func keyOfMultihash(b []byte) (Key, error) {
	if len(b) > maxMultihash {
		return Key{}, fmt.Errorf("a multihash may have %d bytes at most", maxMultihash)
	}
	if _, err := multihash.Decode(b); err != nil {
		return Key{}, err
	}
	return Key{string(b)}, nil
}

// KeyOf returns the key for all that r holds: its SHA-256, as sha256sum prints it.
func KeyOf(r io.Reader) (Key, error) {
	h := sha256.New()
	if _, err := io.Copy(h, r); err != nil {
		return Key{}, err
	}
	key, _ := digestKey(h.Sum(nil))
	return key, nil
}

// KeyFromSHA256 returns the key of the content that has a digest.
func KeyFromSHA256(digest [sha256.Size]byte) Key {
	key, _ := digestKey(digest[:]) // It has the length of one.
	return key
}

// SHA256 returns k's digest, if it is one of SHA-256.
func (k Key) SHA256() (digest [sha256.Size]byte, ok bool) {
	copy(digest[:], k.multihash[max(len(k.multihash)-sha256.Size, 0):])
	return digest, k == KeyFromSHA256(digest)
}

// Multihash returns k as a multihash in binary form.
func (k Key) Multihash() []byte { return []byte(k.multihash) }

// String returns hex digits for SHA-256 and SHA-1, and a CID for other hashes.
func (k Key) String() string {
	m, err := multihash.Decode(k.Multihash())
	if err != nil {
		return ""
	}
	if plain, _ := digestKey(m.Digest); plain == k {
		return hex.EncodeToString(m.Digest)
	}
	return cid.NewCidV1(cid.Raw, k.Multihash()).String()
}

// MarshalText implements [encoding.TextMarshaler].
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (k *Key) UnmarshalText(text []byte) (err error) {
	*k, err = ParseKey(string(text))
	return err
}

// A PeerKey names a peer. It is an Ed25519 public key, a [32]byte that is
// written as 64 hex digits.
type PeerKey = identity.Key

// ParsePeerKey reads 64 hex digits. Quotes or brackets around them are ignored.
func ParsePeerKey(s string) (PeerKey, error) {
	k, err := identity.ParseKey(usertext.Word(s))
	return k, invalid(err)
}

func (k Key) providers() (record.Key, error) {
	if k == (Key{}) {
		return record.Key{}, invalid(errors.New("the key is empty"))
	}
	return record.ProvidersOf(k.Multihash()), nil
}

// digestKey tells the hash function by the length of its digest.
func digestKey(digest []byte) (Key, bool) {
	switch len(digest) {
	case 32:
		return Key{string([]byte{multihash.SHA2_256, 32}) + string(digest)}, true
	case 20:
		return Key{string([]byte{multihash.SHA1, 20}) + string(digest)}, true
	}
	return Key{}, false
}

// invalid marks err, if there is one, as the caller's fault.
func invalid(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalid, err)
}
