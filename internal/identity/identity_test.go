package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"
	"golang.org/x/crypto/nacl/box"
)

var alice, bob = Secret{1}, Secret{2}

func TestABoxIsPlainNaCl(t *testing.T) {
	header := []byte("header")
	sealed, err := NewKeyring(alice).Seal(nil, []byte("hello"), header, bob.Key())
	if err != nil {
		t.Fatal(err)
	}
	from := alice.Key()
	public, _ := x25519.EdPublicKeyToX25519(from[:])
	nonce := nonceFor(from, bob.Key(), header)
	message, ok := box.Open(nil, sealed, &nonce, (*[32]byte)(public), (*[32]byte)(exchangeKey(bob)))
	if !ok || string(message) != "hello" {
		t.Errorf("opened %q, %v", message, ok)
	}
}

func exchangeKey(s Secret) []byte {
	return x25519.EdPrivateKeyToX25519([]byte(ed25519.NewKeyFromSeed(s[:])))
}

// Half of all strings are no point, and most of the rest are outside the prime-order subgroup.
func FuzzAgreementIsX25519(f *testing.F) {
	for _, point := range curve.EIGHT_TORSION {
		key, _ := point.MarshalBinary()
		f.Add(alice[:], key)
	}
	for i := range 64 {
		secret, key := sha256.Sum256([]byte{0, byte(i)}), sha256.Sum256([]byte{1, byte(i)})
		f.Add(secret[:], key[:])
		// Around the field's prime, past which an encoding is not canonical, with either sign.
		f.Add(secret[:], slices.Concat([]byte{0xe0 + byte(i/2)}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f | byte(i)<<7}))
	}
	f.Fuzz(func(t *testing.T, secretBytes, keyBytes []byte) {
		var secret Secret
		var key Key
		copy(secret[:], secretBytes)
		copy(key[:], keyBytes)
		got, err := NewKeyring(secret).(*keyring).sharedWith(key)

		public, _ := x25519.EdPublicKeyToX25519(key[:])
		if _, refusal := x25519.X25519(exchangeKey(secret), public); (err == nil) != (refusal == nil) {
			t.Fatalf("got %v, and X25519 %v", err, refusal)
		}
		if want := new([32]byte); err == nil {
			if box.Precompute(want, (*[32]byte)(public), (*[32]byte)(exchangeKey(secret))); got != *want {
				t.Errorf("agreed on %x, want %x", got, *want)
			}
		}
	})
}

func TestABoxOpensOnceAndOnlyAsItWasSent(t *testing.T) {
	a, b := NewKeyring(alice), NewKeyring(bob)
	sealed, _ := a.Seal(nil, []byte("hello"), []byte("header"), bob.Key())
	negated := alice.Key()
	negated[31] ^= 0x80
	for _, c := range []struct {
		name   string
		by     Keyring
		header string
		from   Key
		want   error
	}{
		{"under another header", b, "Header", alice.Key(), ErrForged},
		{"reflected", a, "header", bob.Key(), ErrForged},
		{"from the key with the same Montgomery form", b, "header", negated, ErrForged},
		{"from a key of small order", b, "header", Key{1}, ErrBadKey},
		{"as sent", b, "header", alice.Key(), nil},
		{"again", b, "header", alice.Key(), ErrReplayed},
	} {
		if _, err := c.by.Open(nil, sealed, []byte(c.header), c.from); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", c.name, err, c.want)
		}
	}
}

func TestTheKeylessSignatureIsRefused(t *testing.T) {
	neutral, signature := Key{1}, Signature{1}
	if !ed25519.Verify(neutral[:], []byte("anything"), signature[:]) {
		t.Log("the standard library has stopped accepting it")
	}
	if Verify(neutral, []byte("anything"), signature) {
		t.Error("a signature that needs no secret passed")
	}
}

func TestAGoodSignatureVouchesForNothingElse(t *testing.T) {
	k, signature := NewKeyring(bob), NewKeyring(alice).Sign([]byte("hello"))
	damaged := signature
	damaged[40]++
	for range 2 {
		if !k.Verify(alice.Key(), []byte("hello"), signature) {
			t.Error("a good signature failed")
		}
		if k.Verify(bob.Key(), []byte("hello"), signature) || k.Verify(alice.Key(), []byte("hello!"), signature) || k.Verify(alice.Key(), []byte("hello"), damaged) {
			t.Error("it passed with another signer, message or signature")
		}
	}
}

func TestWorkFixesThePosition(t *testing.T) {
	puzzle, valid := Puzzle{MemoryKiB: 8, Difficulty: 4}, 0
	for i := range 256 {
		id, ok := puzzle.Try(Secret{byte(i)}.Key())
		if puzzle.Check(id) != ok {
			t.Fatal("Check disagrees with Try")
		}
		if !ok {
			continue
		}
		valid++
		if puzzle.Check(ID{id.Key, id.Position + 1}) || (Puzzle{8, 4, [32]byte{1}}).Check(id) {
			t.Error("work counted at another position, or in another network")
		}
	}
	if valid < 8 || valid > 32 {
		t.Errorf("%d keys of 256 are valid, want about 16", valid)
	}
}

func BenchmarkStranger(b *testing.B) {
	k, stranger := NewKeyring(alice).(*keyring), bob.Key()
	for b.Loop() {
		_, _ = k.sharedWith(stranger)
	}
}
