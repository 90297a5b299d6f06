package store

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
)

// openedIn opens the store in dir, and returns it with its entries.
func openedIn(t *testing.T, dir string) (s *Store, entries []dht.Entry) {
	t.Helper()
	s, err := Open(dir)
	if err == nil {
		err = s.Read(func(e dht.Entry) { entries = append(entries, e) })
	}
	if err != nil {
		t.Fatal(err)
	}
	return s, entries
}

func shell(t *testing.T, dir, command string) {
	t.Helper()
	if runtime.GOOS == "windows" {
		t.Skip("it needs a shell")
	}
	cmd := exec.CommandContext(t.Context(), "sh", "-c", command)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", command, err, out)
	}
}

func TestAStoreKnowsWhetherItIsACopy(t *testing.T) {
	for command, copied := range map[string]bool{
		"true":                                false,
		"mv live away && mv away live":        false,
		"chmod -R g+r live":                   false,
		"cp backup/store live/store":          true,
		"cp -a backup/store live/store":       true,
		"cp -R backup/. live/":                true,
		"cp -a backup/. live/":                true,
		"rm -r live && cp -a backup live":     true,
		"rm -r live && mv backup live":        true,
		"tar -C backup -c . | tar -C live -x": true,
		"mv live old && cp -a old live":       true,
		"mv live/store live/store.damaged":    true,
	} {
		for _, running := range []bool{false, true} {
			top := t.TempDir()
			live := filepath.Join(top, "live")
			check(t, os.Mkdir(live, 0o700))
			s, _ := openedIn(t, live)
			check(t, s.Write([]dht.Entry{disk.Founding(true)}))
			if running {
				shell(t, top, "cp -a live backup")
				check(t, s.Close())
			} else {
				check(t, s.Close())
				shell(t, top, "cp -a live backup")
				s, _ = openedIn(t, live)
				check(t, s.release()) // It is killed.
			}
			shell(t, top, command)
			s, entries := openedIn(t, live)
			if slices.Contains(entries, disk.Copied(true)) != copied || slices.Contains(entries, disk.Founding(true)) == copied {
				t.Errorf("after %q, with a backup of a running node %v, the store has %v", command, running, entries)
			}
			check(t, s.Close())
		}
	}
}

func TestACopySaysSoUntilThePeerHasDealtWithIt(t *testing.T) {
	original, dir := t.TempDir(), t.TempDir()
	s, _ := openedIn(t, original)
	check(t, errors.Join(s.Close(), os.CopyFS(dir, os.DirFS(original))))
	for range 3 {
		s, entries := openedIn(t, dir)
		if !slices.Equal(entries, []dht.Entry{disk.Copied(true)}) {
			t.Fatalf("the copy has %v", entries)
		}
		check(t, s.release())
	}
	s, _ = openedIn(t, dir)
	check(t, errors.Join(s.Write([]dht.Entry{disk.Copied(false)}), s.release()))
	s, entries := openedIn(t, dir)
	if len(entries) > 0 {
		t.Errorf("it still has %v", entries)
	}
	check(t, s.Close())
}

func TestUpkeepMakesNoStoreLookLikeACopy(t *testing.T) {
	big := dht.Entry{Shelf: disk.Marks, Key: "k", Value: string(make([]byte, 64<<10))}
	for name, upkeep := range map[string]func(s *Store) error{
		"a compaction": func(s *Store) error {
			for range 20 {
				check(t, s.Write([]dht.Entry{big}))
			}
			return s.compact()
		},
		"a new log": func(s *Store) error { return s.Replace(slices.Values([]dht.Entry{big})) },
		"a new seal": func(s *Store) error {
			s.seal.tried = time.Time{}
			return s.Tidy()
		},
		"a seal that is not yet in the log": func(s *Store) error {
			_, err := s.makeSeal()
			return err
		},
	} {
		dir := t.TempDir()
		s, _ := openedIn(t, dir)
		check(t, errors.Join(upkeep(s), s.release()))
		s, entries := openedIn(t, dir)
		seals, _ := filepath.Glob(filepath.Join(dir, sealPrefix+"*"))
		if slices.Contains(entries, disk.Copied(true)) || len(seals) != 1 {
			t.Errorf("after %s and a kill, the store is a copy, or has the seals %v", name, seals)
		}
		check(t, s.Close())
	}
}
