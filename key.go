package lanternway

import (
	"crypto/sha256"
	"encoding/base32"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/record"
)

// A Key names some content by its hash. Every way of writing one hash gives the
// same Key, so keys can be compared with ==. The zero Key names nothing.
type Key struct{ multihash string }

// maxMultihash leaves room for the largest content that IPFS inlines in a CID.
const maxMultihash = 160

// ParseKey reads 64 hex digits (SHA-256), 40 hex digits (SHA-1, as BitTorrent
// uses), a CID or a magnet link.
func ParseKey(s string) (Key, error) {
	if query, ok := strings.CutPrefix(s, "magnet:?"); ok {
		return magnetKey(query)
	}
	if digest, err := hex.DecodeString(s); err == nil {
		if key, ok := digestKey(digest); ok {
			return key, nil
		}
	}
	c, err := cid.Decode(s)
	if err != nil {
		return Key{}, invalid(fmt.Errorf("%.80q is not 64 or 40 hex digits, a CID or a magnet link", s))
	}
	return KeyFromMultihash(c.Hash())
}

// KeyFromMultihash returns the key for a multihash in binary form.
func KeyFromMultihash(b []byte) (Key, error) {
	if len(b) > maxMultihash {
		return Key{}, invalid(fmt.Errorf("a multihash may have %d bytes at most", maxMultihash))
	}
	if _, err := multihash.Decode(b); err != nil {
		return Key{}, invalid(err)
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

// ParsePeerKey reads 64 hex digits.
func ParsePeerKey(s string) (PeerKey, error) {
	k, err := identity.ParseKey(s)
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

// magnetKey prefers a version 1 info hash, which is what every client of a
// hybrid torrent announces. Of a version 2 hash they announce the first 20 bytes
// (BEP 52), and a tracker cannot tell those from a version 1 hash.
func magnetKey(query string) (Key, error) {
	values, _ := url.ParseQuery(query) // Names are often badly escaped, and do not matter here.
	var key Key
	for _, topic := range values["xt"] {
		if text, ok := strings.CutPrefix(topic, "urn:btih:"); ok {
			digest, err := hex.DecodeString(text)
			if len(text) == 32 {
				digest, err = base32.StdEncoding.DecodeString(strings.ToUpper(text))
			}
			if v1, _ := digestKey(digest); err == nil && len(digest) == 20 {
				return v1, nil
			}
		}
		if text, ok := strings.CutPrefix(topic, "urn:btmh:"); ok {
			if b, err := hex.DecodeString(text); err == nil && len(b) == 34 && b[0] == multihash.SHA2_256 && b[1] == 32 {
				key, _ = digestKey(b[2:22])
			}
		}
	}
	if key == (Key{}) {
		return key, invalid(errors.New("the magnet link has no valid xt=urn:btih: or xt=urn:btmh: hash"))
	}
	return key, nil
}

// invalid marks err, if there is one, as the caller's fault.
func invalid(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalid, err)
}
