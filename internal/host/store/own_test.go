package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/files"
)

var (
	ours   = []dht.Entry{{Key: "ours", Value: "1"}}
	theirs = []dht.Entry{{Key: "theirs", Value: "2"}}
)

// logAfter returns a log once another node has run on it. Without one to begin with, that node makes its own.
func logAfter(t *testing.T, log []byte) []byte {
	dir := t.TempDir()
	if log != nil {
		check(t, os.WriteFile(filepath.Join(dir, Name), log, 0o600))
	}
	s, err := Open(dir)
	check(t, err)
	check(t, errors.Join(s.Write(theirs), s.Close()))
	return image(t, s)
}

func TestAStoreThatIsRestoredUnderARunningNodeIsLeftAsItIs(t *testing.T) {
	for name, c := range map[string]struct{ related, inPlace, half bool }{
		"another's, by tar":          {},
		"another's, by cp":           {inPlace: true},
		"another's, half unpacked":   {half: true},
		"another's, half copied":     {inPlace: true, half: true},
		"its own from elsewhere":     {related: true},
		"its own from elsewhere, cp": {related: true, inPlace: true},
		"its own, but half unpacked": {related: true, half: true},
		"its own, but half copied":   {related: true, inPlace: true, half: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := open(t, t.TempDir(), nil)
			var restored []byte
			if c.related {
				restored = image(t, s)
				s.seal.prefix = newSeal().prefix // The copy is of an earlier life.
			}
			restored = logAfter(t, restored)
			if c.half {
				restored = restored[:headSize+frameHead]
			}
			check(t, s.Write(ours))
			if !c.inPlace && os.Rename(s.path, s.path+" old") != nil {
				t.Skip("this system does not move an open file")
			}
			check(t, os.WriteFile(s.path, restored, 0o600))

			if s.Write(ours) == nil || s.Tidy() == nil {
				t.Error("a write was confirmed")
			}
			err := s.Replace(slices.Values(ours))
			blocked := files.Replace(filepath.Join(filepath.Dir(s.path), files.BlockedName), 0o600, func(*os.File) error { return nil })
			if !errors.Is(err, files.ErrNotOurs) || !errors.Is(blocked, files.ErrNotOurs) {
				t.Errorf("replacing the log gave %v, and another file %v", err, blocked)
			}
			if !bytes.Equal(image(t, s), restored) {
				t.Fatal("the restored log has changed")
			}
			check(t, os.Remove(s.path))
			check(t, s.Replace(slices.Values(ours)))
		})
	}
}

func TestAFolderWithALockIsNotTakenForTheNodesOwn(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "data")
	check(t, os.Mkdir(dir, 0o700))
	s := open(t, dir, nil)
	if os.Rename(dir, dir+" away") != nil {
		t.Skip("this system does not move a folder that is in use")
	}
	check(t, errors.Join(os.Mkdir(dir, 0o700), os.WriteFile(filepath.Join(dir, files.LockName), nil, 0o600)))
	s.Glance()
	if err := s.Replace(slices.Values(ours)); !s.Damaged() || !errors.Is(err, files.ErrNotOurs) {
		t.Errorf("got %v", err)
	}
}

func TestALogBehindALinkStaysThere(t *testing.T) {
	dir, other := t.TempDir(), filepath.Join(t.TempDir(), "disk")
	path, target := filepath.Join(dir, Name), filepath.Join(other, Name)
	if os.Symlink(target, path) != nil {
		t.Skip("this user cannot make links")
	}
	if _, err := Open(dir); !errors.Is(err, files.ErrAway) {
		t.Fatalf("with its disk away, Open gave %v", err)
	}
	check(t, errors.Join(os.Mkdir(other, 0o700), os.WriteFile(target, logAfter(t, nil), 0o600)))
	s, err := Open(dir)
	check(t, err)
	check(t, errors.Join(s.Replace(slices.Values(ours)), s.Close()))
	if _, got := reopened(t, other); !slices.Contains(got, ours[0]) {
		t.Errorf("the disk has %v", got)
	}
}
