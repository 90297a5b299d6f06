package store

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/files"
)

// A store tells that it is a copy by its seal. That is an empty file which is never written to, and the log records
// what the file system says of it. No tool can reproduce that in a copy, and no crash can change it. The seal is
// replaced from time to time, so an old log that is put back alone names one that is gone. journal/copies.md has the
// alternatives.

const (
	// sealKey is on the shelf disk.Peers, and is kept from the core. Its value is the seal's name and its fingerprint.
	sealKey    = "seal"
	sealPrefix = "seal-"
	// sealPeriod is how long a running store keeps a seal. Each new one costs three syncs.
	sealPeriod = 5 * time.Minute
)

type seal struct {
	// prefix begins the names of the seals that have been made since the store was opened, and of no others.
	prefix string
	// logged is the value under sealKey. It is empty for a new log, and for that of a release without seals.
	logged string
	// next is a seal that has been made, and is not yet known to be in the log.
	next string
	// copied says that the store is a copy, and that the log does not say so yet.
	copied bool
	// inUse says that the store was opened with a seal, and tried is when it last tried to replace that.
	inUse bool
	tried time.Time
}

func newSeal() seal { return seal{prefix: sealPrefix + randomName()} }

func randomName() string { return strings.ToLower(rand.Text()[:8]) }

func isSeal(shelf disk.Shelf, key string) bool { return shelf == disk.Peers && key == sealKey }

// checkSeal finds out whether the log that has just been opened is a copy, and gives it a new seal. A store on a full
// disk opens without one.
func (s *Store) checkSeal() {
	s.seal.inUse = true
	if name, _, sealed := strings.Cut(s.seal.logged, " "); sealed {
		found, err := s.describeSeal(name)
		s.seal.copied = err != nil || found != s.seal.logged
	}
	s.reseal()
}

func (s *Store) describeSeal(name string) (string, error) {
	found, err := files.FingerprintOf(filepath.Join(filepath.Dir(s.path), filepath.Base(name)))
	return name + " " + found.Birth + " " + found.Changed, err
}

// reseal replaces the seal. If that fails, the log still names one that is there.
func (s *Store) reseal() {
	s.seal.tried = time.Now()
	if !s.seal.inUse || s.file == nil || !s.inPlace() {
		return
	}
	if s.seal.next == "" {
		s.seal.next, _ = s.makeSeal() // The next period tries again.
	}
	if len(s.seal.news()) > 0 {
		_ = s.Write(nil) // The next write takes the news along.
	}
}

func (s *Store) makeSeal() (string, error) {
	dir, name := filepath.Dir(s.path), s.seal.prefix+randomName()
	file, err := s.system.Open(filepath.Join(dir, name), os.O_RDWR|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return "", err
	}
	err = errors.Join(file.Sync(), file.Close(), s.system.SyncFolder(dir))
	made, unread := s.describeSeal(name)
	if err = errors.Join(err, unread); err != nil {
		_ = files.Remove(file.Name()) // The first error says more.
		return "", err
	}
	return made, nil
}

// news returns the entries that must go in the log before any other, and in one frame.
func (s *seal) news() (entries []dht.Entry) {
	if s.copied {
		// The original may have founded its community since.
		entries = append(entries, disk.Copied(true), disk.Founding(false))
	}
	if s.next != "" {
		entries = append(entries, sealEntry(s.next))
	}
	return entries
}

func sealEntry(value string) dht.Entry {
	return dht.Entry{Shelf: disk.Peers, Key: sealKey, Value: value}
}

// sealLogged takes note that the news is durable, and removes the seals that it has outdated.
func (s *Store) sealLogged() {
	s.seal.copied = false
	if s.seal.next == "" {
		return
	}
	s.seal.logged = s.seal.next
	s.seal.next = ""
	current, _, _ := strings.Cut(s.seal.logged, " ")
	s.removeSeals(current)
}

// removeSeals removes all but the one with a name.
func (s *Store) removeSeals(current string) {
	dir := filepath.Dir(s.path)
	found, _ := files.List(dir) // The next seal clears up what this one leaves.
	for _, f := range found {
		if strings.HasPrefix(f.Name(), sealPrefix) && f.Name() != current {
			_ = files.Remove(filepath.Join(dir, f.Name()))
		}
	}
}

// forCore wraps keep so that it gets the log's entries as they will be once the news is in.
func (s *seal) forCore(keep func(dht.Entry)) func(dht.Entry) {
	if s.copied {
		keep(disk.Copied(true))
	}
	return func(e dht.Entry) {
		outdated := s.copied && (e == disk.Copied(true) || e == disk.Founding(true))
		if !outdated && !isSeal(e.Shelf, e.Key) {
			keep(e)
		}
	}
}
