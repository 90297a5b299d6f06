package folder

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
)

// A scene is a folder that is followed.
type scene struct {
	*testing.T
	*Folder
	dir, index string

	mu       sync.Mutex
	warnings []string
}

func newScene(t *testing.T, files ...string) *scene {
	t.Parallel()
	s := &scene{T: t, dir: filepath.Join(t.TempDir(), "pub"), index: filepath.Join(t.TempDir(), "index")}
	for _, name := range files {
		s.write(name, "content of "+name)
	}
	s.start()
	t.Cleanup(func() { s.Close() })
	return s
}

func (s *scene) start() {
	var err error
	s.Folder, err = Open(Config{Path: s.dir, Index: s.index, Watch: true, Warn: func(err error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.warnings = append(s.warnings, err.Error())
	}})
	s.check(err)
}

func (s *scene) restart() {
	s.check(s.Close())
	s.start()
}

func (s *scene) check(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s *scene) at(name string) string { return filepath.Join(s.dir, name) }

func (s *scene) write(name, text string) {
	s.check(os.MkdirAll(filepath.Dir(s.at(name)), 0o700))
	s.check(os.WriteFile(s.at(name), []byte(text), 0o600))
}

// truth reads the folder in the plainest way.
func (s *scene) truth() map[string]Sum {
	sums := map[string]Sum{}
	fs.WalkDir(os.DirFS(s.dir), ".", func(path string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() && !strings.Contains("/"+path, "/.") {
			text, _ := os.ReadFile(s.at(path))
			sums[path] = sha256.Sum256(text)
		}
		return nil
	})
	return sums
}

func (s *scene) known() map[string]Sum {
	sums := map[string]Sum{}
	for _, e := range s.Entries() {
		sums[e.Path] = e.Sum
	}
	return sums
}

func (s *scene) await(what string, done func() bool) {
	s.Helper()
	for began := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			s.Fatalf("still waiting until %s; it knows %v", what, s.known())
		}
	}
}

func (s *scene) awaitOnly(want map[string]Sum) {
	s.Helper()
	s.await(fmt.Sprint("it knows ", want), func() bool {
		p := s.Progress()
		return p.Scanned && !p.Busy() && p.Waiting == 0 && maps.Equal(s.known(), want)
	})
	distinct := map[Sum]bool{}
	for _, sum := range want {
		distinct[sum] = true
		if path, _ := s.PathOf(sum); want[path] != sum {
			s.Errorf("%v is said to be at %q", sum, path)
		}
	}
	if len(s.Sums()) != len(distinct) {
		s.Errorf("it has %d sums, want %d", len(s.Sums()), len(distinct))
	}
}

func (s *scene) awaitTruth() {
	s.Helper()
	s.awaitOnly(s.truth())
}

func (s *scene) warned(text string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return strings.Contains(strings.Join(s.warnings, "\n"), text)
}

func TestAFolderIsKnownAfterAnyChanges(t *testing.T) {
	s := newScene(t, "a/a")
	r := rand.New(rand.NewPCG(1, 2))
	anyPath := func() string {
		steps := make([]string, 1+r.IntN(3))
		for i := range steps {
			steps[i] = []string{"a", "b c", "\u00e9", "e\u0301", ".hidden", "!"}[r.IntN(6)]
		}
		return s.at(filepath.Join(steps...))
	}
	for round := range 6 {
		for range 60 { // Many of these fail, as a file where a directory is.
			switch path := anyPath(); r.IntN(7) {
			case 0:
				os.RemoveAll(path)
			case 1, 2:
				os.Rename(path, anyPath())
			default:
				os.MkdirAll(filepath.Dir(path), 0o700)
				os.WriteFile(path, fmt.Append(nil, r.IntN(20)), 0o600)
			}
			time.Sleep(time.Duration(r.IntN(10)) * time.Millisecond)
		}
		if round%3 == 2 {
			s.restart()
		}
		s.awaitTruth()
	}
}

func TestARestartReadsOnlyWhatHasChanged(t *testing.T) {
	s := newScene(t, "kept", "sub/kept", "edited")
	s.awaitTruth()
	s.check(s.Close())
	// The edit keeps the size and the time of modification.
	info, err := os.Stat(s.at("edited"))
	s.check(err)
	s.write("edited", "CONTENT OF EDITED")
	s.check(os.Chtimes(s.at("edited"), time.Time{}, info.ModTime()))
	s.start()
	s.awaitTruth()
	if read := s.Progress().Read; read != info.Size() {
		t.Errorf("it has read %d bytes, want %d", read, info.Size())
	}
}

func TestADamagedIndexGivesNoWrongSum(t *testing.T) {
	s := newScene(t, "a", "b", "c")
	s.awaitTruth()
	s.check(s.Close())
	text, err := os.ReadFile(s.index)
	s.check(err)
	text[40] ^= 1
	s.check(os.WriteFile(s.index, text[:len(text)-5], 0o600))
	s.start()
	s.awaitTruth()
	s.restart()
	s.awaitTruth()
	if read := s.Progress().Read; read != 0 {
		t.Errorf("the mended index has cost %d bytes", read)
	}
}

func TestAnUnpluggedDiskComesBackWithoutHashing(t *testing.T) {
	for _, mount := range []string{".", "disk"} {
		t.Run(mount, func(t *testing.T) {
			s := newScene(t, "a", "disk/b", "disk/sub/c")
			s.awaitTruth()
			away := filepath.Join(t.TempDir(), "away")
			s.check(os.Rename(s.at(mount), away))
			s.awaitTruth()
			s.await("it warns", func() bool { return s.warned("unplugged") })
			s.restart()
			s.awaitTruth()
			s.check(os.Rename(away, s.at(mount)))
			s.awaitTruth()
			if read := s.Progress().Read; read != 0 {
				t.Errorf("it has read %d bytes", read)
			}
		})
	}
}

func TestNoSecretIsKnown(t *testing.T) {
	s := newScene(t, "public")
	want := s.truth()
	outside := filepath.Join(t.TempDir(), "secret")
	s.check(os.WriteFile(outside, []byte("secret"), 0o600))
	s.check(errors.Join(os.Symlink(outside, s.at("link")), os.Symlink(filepath.Dir(outside), s.at("linked"))))
	s.write(".ssh/key", "hidden")
	s.check(os.Symlink(".ssh", s.at("ssh")))
	s.write("node/identity.toml", "a node's key")
	s.write("node/token", "its token")
	s.write("a.torrent", "d4:infod6:lengthi1e4:name1:a12:piece lengthi16384e6:pieces20:012345678901234567897:privatei1eee")
	s.await("it warns", func() bool { return s.warned("private torrent") && s.warned("data folder") })
	s.awaitOnly(want)
}

func TestAResumeFileIsLeftOutSinceItHasATrackersKey(t *testing.T) {
	s := newScene(t, "a")
	want := s.truth()
	s.write("BT_backup/a.fastresume", "d8:trackersll30:https://t.invalid/key/announceeee")
	s.await("it has been seen", func() bool { return s.warned("a.fastresume") || len(s.known()) > 1 })
	s.awaitOnly(want)
}

func TestAFileThatHasChangedIsNotOpenedUnderItsOldSum(t *testing.T) {
	s := newScene(t, "a")
	s.awaitTruth()
	sum := s.truth()["a"]
	f, err := s.OpenSum(sum)
	s.check(err)
	f.Close()
	s.write("a", "a secret, by now")
	if _, err := s.OpenSum(sum); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("opening it gives %v", err)
	}
}

func TestAFileWaitsForAWriterThatPauses(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells whether a file is open for writing")
	}
	s := newScene(t, "a")
	want := s.truth()
	f, err := os.Create(s.at("download"))
	s.check(err)
	f.WriteString("the first half")
	s.write("b", "written later")
	want["b"] = sha256.Sum256([]byte("written later"))
	s.await("it has tried both", func() bool { return len(s.known()) >= len(want) && s.Progress().Queued == 0 })
	if !maps.Equal(s.known(), want) {
		t.Errorf("it knows %v", s.known())
	}
	f.WriteString(", and the second")
	s.check(f.Close())
	s.awaitTruth()
}

// BenchmarkFirstScan hashes the folder that $FOLDER names.
func BenchmarkFirstScan(b *testing.B) {
	if os.Getenv("FOLDER") == "" {
		b.Skip("FOLDER is not set")
	}
	for b.Loop() {
		f, err := Open(Config{Path: os.Getenv("FOLDER"), Index: filepath.Join(b.TempDir(), "index"), Warn: func(err error) { b.Error(err) }})
		if err != nil {
			b.Fatal(err)
		}
		for f.Progress().Busy() {
			<-f.Idle()
		}
		f.Close()
	}
}
