package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
)

// largeStore returns one with more keys than a pass has room for, and more bytes than a stretch. Two thirds are dead.
func largeStore(t *testing.T, dir string) (*Store, model) {
	s, entries := open(t, dir, nil), make([]dht.Entry, maxKeys*3/2)
	for i := range entries {
		entries[i] = dht.Entry{Shelf: disk.Shelf(i % 2), Key: fmt.Sprint(i / 2), Value: fmt.Sprintf("%100d", i)}
	}
	for some := range slices.Chunk(entries, 20_000) {
		check(t, errors.Join(s.Write(some), s.Write(some), s.Write(some)))
	}
	return s, model{}.with(entries)
}

func TestALargeLogTakesWritesWhileItIsCompactedAndAKillLosesNone(t *testing.T) {
	dir := t.TempDir()
	s, want := largeStore(t, dir)
	seed, pauses := s.head.seed, 0
	for check(t, s.Tidy()); s.compaction != nil; check(t, s.Tidy()) {
		pauses++
		later := []dht.Entry{{Key: fmt.Sprint(pauses)}, {Key: fmt.Sprint(1000 + pauses), Value: "changed"}}
		check(t, s.Write(later))
		want = want.with(later)
		killed := t.TempDir()
		check(t, os.CopyFS(killed, os.DirFS(dir)))
		open(t, killed, want.with([]dht.Entry{disk.Copied(true)}))
	}
	if pauses == 0 || s.head.seed == seed {
		t.Fatalf("it has paused %d times, or is still the same log", pauses)
	}
	last := []dht.Entry{{Key: "last", Value: "write"}}
	check(t, errors.Join(s.Write(last), s.Close()))
	open(t, dir, want.with(last))
}

func TestACompactionThatIsUnderWayEndsWithItsStore(t *testing.T) {
	dir, entries := t.TempDir(), []dht.Entry{{Key: "k", Value: strings.Repeat("x", stretch/8)}}
	s := open(t, dir, nil)
	for range 8 {
		check(t, s.Write(entries))
	}
	check(t, s.Tidy())
	paused := s.compaction != nil
	check(t, s.Close())
	if left, _ := filepath.Glob(filepath.Join(dir, Name+".*")); !paused || len(left) > 0 {
		t.Errorf("it had paused: %t, and has left %v", paused, left)
	}
	open(t, dir, model{}.with(entries))
}

func TestALogIsCopiedOnlyOnceMostOfItIsDead(t *testing.T) {
	s := open(t, t.TempDir(), nil)
	seed, live := s.head.seed, int64(0)
	for round := range 4 {
		for i := range 40 {
			entry := dht.Entry{Key: fmt.Sprint(i), Value: strings.Repeat("x", slack/8)}
			check(t, errors.Join(s.Write([]dht.Entry{entry}), s.Tidy()))
			if round == 0 {
				live += int64(entriesSize(entry))
			}
			if s.head.end > 3*live+slack {
				t.Fatalf("the log has %d bytes for %d", s.head.end, live)
			}
		}
		if round < 2 && s.head.seed != seed {
			t.Fatalf("it was copied in round %d", round)
		}
	}
}
