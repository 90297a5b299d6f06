package argon

import (
	"testing"

	"golang.org/x/crypto/argon2"
)

// The sizes go up and down, so memory is reused with all sorts left in it.
func FuzzSumIsArgon2id(f *testing.F) {
	for i, kib := range []uint16{256, 8, 0, 9, 11, 12, 4099, 255, 508, 512, 516, 1024, 1028, 64, 256} {
		f.Add([]byte{byte(i)}, make([]byte, 8*i), kib)
	}
	f.Fuzz(func(t *testing.T, password, salt []byte, kib uint16) {
		got, want := Sum(password, salt, uint32(kib)), argon2.IDKey(password, salt, passes, uint32(kib), lanes, Size)
		if got != [Size]byte(want) {
			t.Errorf("got %x, want %x", got, want)
		}
	})
}

func BenchmarkSum(b *testing.B) {
	key := make([]byte, 32)
	b.Run("ours", func(b *testing.B) {
		for b.Loop() {
			Sum(key, key, 256)
		}
	})
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			argon2.IDKey(key, key, passes, 256, lanes, Size)
		}
	})
}
