package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
)

type place struct {
	shelf disk.Shelf
	key   string
}

// A model is what a store should hold.
type model map[place]string

func (m model) with(entries []dht.Entry) model {
	next := model{}
	maps.Copy(next, m)
	for _, e := range entries {
		if next[place{e.Shelf, e.Key}] = e.Value; e.Value == "" {
			delete(next, place{e.Shelf, e.Key})
		}
	}
	return next
}

func (m model) is(entries []dht.Entry) bool {
	return len(entries) == len(m) && maps.Equal(m, model{}.with(entries))
}

// batch writes and deletes among few keys, so that most entries are replaced.
func batch(r *rand.Rand) (entries []dht.Entry) {
	for range 1 + r.IntN(12) {
		value := strings.Repeat(fmt.Sprint(r.Uint64()), r.IntN(20))
		entries = append(entries, dht.Entry{Shelf: disk.Shelf(r.IntN(disk.Shelves)), Key: fmt.Sprint(r.IntN(30)), Value: value})
	}
	return entries
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, dir string, want model) *Store {
	t.Helper()
	s, err := Open(dir)
	check(t, err)
	var entries []dht.Entry
	check(t, s.Read(func(e dht.Entry) { entries = append(entries, e) }))
	t.Cleanup(func() { check(t, s.Close()) })
	if !want.is(entries) {
		t.Fatalf("opened with %d entries, which are not the %d written", len(entries), len(want))
	}
	return s
}

func image(t testing.TB, s *Store) []byte {
	t.Helper()
	b, err := os.ReadFile(s.path)
	check(t, err)
	return b
}

func replayed(log []byte) (h head, entries []dht.Entry, err error) {
	h, err = replay(io.NewSectionReader(bytes.NewReader(log), 0, int64(len(log))), new(seal).forCore(func(e dht.Entry) { entries = append(entries, e) }))
	return h, entries, err
}

func TestCompactionKeepsWhatTakesManyFrames(t *testing.T) {
	var entries []dht.Entry
	for i := range 1000 {
		entries = append(entries, dht.Entry{Key: fmt.Sprint(i), Value: strings.Repeat(fmt.Sprint(i), 300)})
	}
	dir := t.TempDir()
	s := open(t, dir, nil)
	check(t, errors.Join(s.Write(entries), s.Write(entries), s.Write(entries), s.Tidy(), s.Close()))
	if s = open(t, dir, model{}.with(entries)); s.head.end > s.live+2*headSize {
		t.Errorf("the log takes %d bytes for %d", s.head.end, s.live)
	}
}

func TestKeepsWhatWasWrittenAndStaysSmall(t *testing.T) {
	dir, r, want := t.TempDir(), rand.New(rand.NewPCG(1, 1)), model{}
	for range 4 {
		s := open(t, dir, want)
		for range 100 {
			entries := slices.Concat(batch(r), batch(r), batch(r), batch(r), batch(r))
			check(t, s.Write(entries))
			check(t, s.Tidy())
			want = want.with(entries)
			if s.size < s.head.end+reserve || s.size > 2*slack {
				t.Fatalf("the file has %d bytes, for a log of %d", s.size, s.head.end)
			}
		}
		check(t, s.Close())
	}
	open(t, dir, want)
}

// The power fails during a sync, so any of the sectors written since the last
// one may have reached the disk: those of the frame, and the head before it.
func TestPowerCutLosesNothingConfirmed(t *testing.T) {
	const sector = 512
	r, want := rand.New(rand.NewPCG(2, 2)), model{}
	s := open(t, t.TempDir(), want)
	check(t, s.Tidy())
	oldHead := s.head.bytes()
	for range 40 {
		before, entries := image(t, s), batch(r)
		check(t, s.Write(entries))
		after := image(t, s)
		for range 10 {
			cut := slices.Clone(before)
			for at := headSize; at < int(s.head.end); at += sector {
				if r.IntN(4) > 0 {
					copy(cut[at:at+sector], after[at:])
				}
			}
			if r.IntN(2) == 0 {
				copy(cut, oldHead)
			}
			if _, got, err := replayed(cut); err != nil || !want.is(got) && !want.with(entries).is(got) {
				t.Fatalf("the log holds neither what it did before the write nor after; error: %v", err)
			}
		}
		want, oldHead = want.with(entries), before[:sector]
	}
}

func TestWritesOverAFrameThatWasCutShort(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, nil)
	torn := s.head.frame([]dht.Entry{{Key: "never confirmed", Value: strings.Repeat("x", 1000)}})
	_, err := s.file.WriteAt(torn[:500], s.head.end)
	check(t, errors.Join(err, s.Close()))

	s = open(t, dir, nil)
	entries := []dht.Entry{{Key: "k", Value: "v"}}
	check(t, errors.Join(s.Write(entries), s.Close()))
	open(t, dir, model{}.with(entries))
}

func sample(t testing.TB) []byte {
	r, s := rand.New(rand.NewPCG(3, 3)), open(t, t.TempDir(), nil)
	for range 3 {
		check(t, s.Write(batch(r)))
	}
	return image(t, s)
}

func TestAnyDamageIsNoticed(t *testing.T) {
	log := sample(t)
	for at := range log {
		if _, _, err := replayed(log[:at]); err == nil {
			t.Fatalf("cut short at %d, and no error", at)
		}
		log[at] ^= 1 << (at % 8)
		if _, _, err := replayed(log); err == nil && (at < len(head{}.bytes()) || at >= headSize) {
			t.Fatalf("a bit flipped at %d, and no error", at)
		}
		log[at] ^= 1 << (at % 8)
	}
}

func TestCorruptStoreIsLeftAsItIs(t *testing.T) {
	dir, log := t.TempDir(), sample(t)
	log[len(log)-1]++
	path := filepath.Join(dir, Name)
	check(t, os.WriteFile(path, log, 0o600))
	if _, err := Open(dir); !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), path) {
		t.Fatalf("got %v", err)
	}
	if after, err := os.ReadFile(path); err != nil || !slices.Equal(after, log) {
		t.Fatalf("the evidence was changed; error: %v", err)
	}
	check(t, os.Remove(path))
	open(t, dir, nil)
}

func TestNothingIsWrittenToALogFoundDamaged(t *testing.T) {
	s := open(t, t.TempDir(), nil)
	check(t, s.Write([]dht.Entry{{Key: "k", Value: strings.Repeat("x", 2*slack)}}))
	_, err := s.file.WriteAt([]byte("rot"), slack)
	check(t, err)
	if tidied, written := s.Tidy(), s.Write(nil); !errors.Is(tidied, ErrCorrupt) || !errors.Is(written, ErrCorrupt) {
		t.Fatalf("got %v, then %v", tidied, written)
	}
}

func FuzzReplay(f *testing.F) {
	h := head{seed: 7, end: headSize}
	f.Add(h.frame([]dht.Entry{{Key: "k", Value: "v"}, {Key: "k"}}))
	f.Fuzz(func(t *testing.T, rest []byte) {
		parse(rest, func(write) {})
		log := slices.Concat(h.bytes(), make([]byte, headSize-len(h.bytes())), rest)
		if got, _, err := replayed(log); err != nil || got.end > int64(len(log)) {
			t.Fatalf("the log ends at %d of %d; error: %v", got.end, len(log), err)
		}
	})
}

func TestAllThatCanBeReadOfADamagedLogIsSalvaged(t *testing.T) {
	s := open(t, t.TempDir(), nil)
	first := s.head.end
	entries := []dht.Entry{{Key: "a", Value: "first"}, {Key: "b", Value: "second"}, {Key: "c", Value: "third"}}
	for _, e := range entries {
		check(t, s.Write([]dht.Entry{e}))
	}
	check(t, s.Tidy())
	for name, c := range map[string]struct {
		harm func(log []byte)
		kept []dht.Entry
	}{
		"a value":                       {func(log []byte) { log[bytes.Index(log, []byte("second"))]++ }, []dht.Entry{entries[0], entries[2]}},
		"a length":                      {func(log []byte) { log[first+frameHead+4] = 0xff }, entries[1:]},
		"the head and the first frames": {func(log []byte) { clear(log[:bytes.Index(log, []byte("first"))]) }, entries[1:]},
		"the head":                      {func(log []byte) { clear(log[:headSize]) }, entries},
	} {
		dir, log := t.TempDir(), image(t, s)
		c.harm(log)
		path := filepath.Join(dir, Name)
		check(t, os.WriteFile(path, log, 0o600))
		if _, err := Open(dir); !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "move "+path+" to "+path+damagedSuffix) {
			t.Fatalf("with %s damaged: %v", name, err)
		}
		check(t, os.Rename(path, path+damagedSuffix))
		open(t, dir, model{}.with(c.kept).with([]dht.Entry{disk.Forgot(true), disk.Copied(true)}))
	}
}

func TestALaterFormatIsNotCalledDamage(t *testing.T) {
	dir, log := t.TempDir(), sample(t)
	log[len(family)]++
	checked := len(head{}.bytes()) - 4
	binary.BigEndian.PutUint32(log[checked:], crc32.Checksum(log[:checked], castagnoli))
	check(t, os.WriteFile(filepath.Join(dir, Name), log, 0o600))
	if _, err := Open(dir); !errors.Is(err, ErrNewer) || errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

func TestADiskThatHasBeenAwayIsWrittenToAgainAndItsMountPointIsNot(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "mount")
	check(t, os.Mkdir(dir, 0o700))
	s, first, second := open(t, dir, nil), []dht.Entry{{Key: "a", Value: "1"}}, []dht.Entry{{Key: "b", Value: "2"}}
	check(t, s.Write(first))
	check(t, errors.Join(s.file.Close(), os.Rename(dir, dir+" away"), os.Mkdir(dir, 0o700)))
	for range 3 {
		if s.Write(second) == nil || s.Replace(slices.Values(second)) == nil {
			t.Fatal("a write succeeded without the disk")
		}
	}
	check(t, errors.Join(os.Remove(dir), os.Rename(dir+" away", dir)))
	check(t, s.Write(second))
	if _, err := Open(dir); !errors.Is(err, ErrInUse) {
		t.Fatalf("a second Open gave %v", err)
	}
	check(t, s.Close())
	open(t, dir, model{}.with(first).with(second))
}

// A scratched file cannot be read at one place.
type scratched struct {
	*bytes.Reader
	at int64
}

func (f scratched) ReadAt(b []byte, at int64) (int, error) {
	if at <= f.at && f.at < at+int64(len(b)) {
		return 0, syscall.EIO
	}
	return f.Reader.ReadAt(b, at)
}

func TestASectorThatCannotBeReadCostsOnlyItsFrames(t *testing.T) {
	s := open(t, t.TempDir(), nil)
	entries := []dht.Entry{{Key: "a", Value: "first"}, {Key: "b", Value: strings.Repeat("x", 3*sector)}, {Key: "c", Value: "third"}}
	for _, e := range entries {
		check(t, s.Write([]dht.Entry{e}))
	}
	whole := image(t, s)
	log, err := readAround(scratched{bytes.NewReader(whole), headSize + sector}, int64(len(whole)))
	check(t, err)
	var kept []dht.Entry
	check(t, salvage(log, func(e dht.Entry) { kept = append(kept, e) }))
	if !(model{}).with([]dht.Entry{entries[0], entries[2]}).is(kept) {
		t.Errorf("%d entries are left", len(kept))
	}
}

func TestAStoreThatCannotBeReadGetsTheAdviceToSalvageIt(t *testing.T) {
	s := &Store{system: OS{}, path: t.TempDir()} // A folder opens as a file does, and fails at every read.
	if err := s.Read(func(dht.Entry) {}); !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), damagedSuffix) {
		t.Errorf("got %v", err)
	}
}

func TestALogThatHasBeenDeletedCountsAsDamaged(t *testing.T) {
	s := open(t, t.TempDir(), nil)
	if s.Check(); s.Damaged() {
		t.Fatal("a sound log counts as damaged")
	}
	if os.Remove(s.path) != nil {
		t.Skip("this system does not delete an open file")
	}
	if s.Check(); !s.Damaged() {
		t.Error("the node would go on writing to a file that no start can find")
	}
}

func TestABadSectorCostsLittleOfACompactedLog(t *testing.T) {
	s, kept := open(t, t.TempDir(), nil), 0
	for i := range byte(60) {
		check(t, s.Write([]dht.Entry{{Key: string([]byte{i}), Value: strings.Repeat("x", 600)}}))
	}
	check(t, s.compact())
	log := image(t, s)
	clear(log[headSize+sector:][:sector])
	if check(t, salvage(log, func(dht.Entry) { kept++ })); kept < 45 {
		t.Errorf("%d of 60 entries are left", kept)
	}
}

func TestALogThatIsDeletedWithItsLockIsWrittenAnew(t *testing.T) {
	s := open(t, t.TempDir(), nil)
	if os.Remove(s.path) != nil || os.Remove(s.lock.file.Path()) != nil {
		t.Skip("this system does not delete an open file")
	}
	s.Check()
	check(t, s.Replace(slices.Values([]dht.Entry{})))
	if second, err := Open(filepath.Dir(s.path)); !errors.Is(err, ErrInUse) {
		t.Errorf("a second node got %v, %v", second, err)
	}
}

func TestAWriteToADeletedFileIsNotCalledDurable(t *testing.T) {
	for _, name := range []string{Name, "lock"} {
		dir := t.TempDir()
		s := open(t, dir, nil)
		if os.Remove(filepath.Join(dir, name)) != nil {
			t.Skip("this system does not delete an open file")
		}
		if err := s.Write([]dht.Entry{{Key: "k", Value: "v"}}); err == nil || !s.Damaged() {
			t.Errorf("without %s, a write gave %v", name, err)
		}
		check(t, s.Replace(slices.Values([]dht.Entry{})))
		check(t, s.Write([]dht.Entry{{Key: "k", Value: "v"}}))
	}
}

func TestNothingIsWrittenToABareMountPoint(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	check(t, os.Mkdir(dir, 0o700))
	s := open(t, dir, nil)
	if os.Rename(dir, dir+".away") != nil {
		t.Skip("this system does not move a folder that is in use")
	}
	check(t, os.Mkdir(dir, 0o700))
	s.Check()
	if err := s.Replace(slices.Values([]dht.Entry{})); err == nil {
		t.Error("a folder that is not the node's was written to")
	}
}
