package identity

import (
	"bytes"
	"testing"
)

// The sizes include some that are no multiple of 4, and some whose segments need several blocks of choices.
func FuzzTheHasherAgreesWithTheLibrary(f *testing.F) {
	for _, kib := range []uint16{8, 9, 11, 12, 64, 256, 512, 516, 1030, 4096} {
		f.Add(kib, []byte("a password"), byte(kib))
	}
	f.Fuzz(func(t *testing.T, kib uint16, password []byte, salt byte) {
		p := Puzzle{MemoryKiB: max(uint32(kib), 8), Salt: [32]byte{salt, 31: 1}}
		h := newHasher(p)
		for _, password := range [][]byte{password, nil, password} {
			if got, want := h.hash(password), p.hash(password); !bytes.Equal(got, want) {
				t.Fatalf("got %x, want %x", got, want)
			}
		}
	})
}

func TestAStampCountsForOneKey(t *testing.T) {
	p, stamp := Puzzle{MemoryKiB: 8}, Stamp(1)
	for work := p.Miner(); work(alice.Key(), stamp) < 8; {
		stamp++
	}
	if p.Work(alice.Key(), stamp) < 8 || p.Work(bob.Key(), stamp) >= 8 || p.Work(alice.Key(), 0) >= 8 {
		t.Error("the work is not that of one key with one stamp")
	}
}

func BenchmarkWork(b *testing.B) {
	p := Puzzle{MemoryKiB: 256}
	for name, work := range map[string]func(Key, Stamp) uint8{"library": p.Work, "miner": p.Miner()} {
		b.Run(name, func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				work(Key{}, 1)
			}
		})
	}
}
