package identity

import (
	"bytes"
	"testing"

	"golang.org/x/crypto/argon2"
)

// The sizes include some that are no multiple of 4, and some whose segments need several blocks of choices.
func FuzzTheHasherAgreesWithTheLibrary(f *testing.F) {
	for _, kib := range []uint16{8, 9, 11, 12, 64, 256, 512, 516, 1030, 4096} {
		f.Add(kib, []byte("a password"), byte(kib))
	}
	f.Fuzz(func(t *testing.T, kib uint16, password []byte, salt byte) {
		p := Puzzle{MemoryKiB: max(uint32(kib), 8), Salt: [32]byte{salt, 31: 1}}
		for _, password := range [][]byte{password, nil, password} {
			got, want := p.hash(password), argon2.IDKey(password, p.Salt[:], 1, p.MemoryKiB, 1, hashSize)
			if !bytes.Equal(got[:], want) {
				t.Fatalf("got %x, want %x", got, want)
			}
		}
	})
}

func TestEveryProcessorCompressesAlike(t *testing.T) {
	var x, y, got, want block
	for i := range x {
		x[i] = ^uint64(i)
	}
	for range 1000 {
		got.compress(&x, &y)
		want.compressPortably(&x, &y)
		if got != want {
			t.Fatalf("G(%x, %x) is %x, want %x", x, y, got, want)
		}
		x, y = got, x
	}
}

func TestAStampCountsForOneKey(t *testing.T) {
	p, stamp := Puzzle{MemoryKiB: 8}, Stamp(1)
	for p.Work(alice.Key(), stamp) < 8 {
		stamp++
	}
	if p.Work(alice.Key(), stamp) < 8 || p.Work(bob.Key(), stamp) >= 8 || p.Work(alice.Key(), 0) >= 8 {
		t.Error("the work is not that of one key with one stamp")
	}
}

func BenchmarkWork(b *testing.B) {
	p := Puzzle{MemoryKiB: 256}
	b.Run("ours", func(b *testing.B) {
		for b.ReportAllocs(); b.Loop(); {
			p.Work(Key{}, 1)
		}
	})
	b.Run("library", func(b *testing.B) {
		for b.ReportAllocs(); b.Loop(); {
			argon2.IDKey(p.Salt[:], p.Salt[:], 1, p.MemoryKiB, 1, hashSize)
		}
	})
}
