package share

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

const (
	// LockName is the file in a share's own directory that is locked while it runs.
	LockName = "lock"
	// aliasName is the file there that has its alias.
	aliasName = "alias"
)

// An Alias is what the user knows a share by: a path that may have links, and a base URL. The node knows the folder
// that those lead to. When a link leads to another, as at a new release, that takes the former one's place.
type Alias struct {
	// own is the share's own directory. Its name ends in the folder's ID, and those of the node's others are beside it.
	own, text string
	noted     time.Time
}

// NoteAlias writes one down, so that a later run can end this folder if the path then leads elsewhere.
func NoteAlias(own, path, baseURL string) (*Alias, error) {
	a := &Alias{own, baseURL + "\n" + path, time.Now()}
	if a.isIn(own) {
		return a, nil
	}
	return a, files.Replace(filepath.Join(own, aliasName), 0o600, func(f *os.File) error {
		_, err := f.WriteString(a.text)
		return err
	})
}

func (a *Alias) isIn(own string) bool {
	text, err := os.ReadFile(filepath.Join(own, aliasName))
	return err == nil && string(text) == a.text
}

// endFormer withdraws the other folders that were last shared under the alias.
func (s *Share) endFormer(ctx context.Context) error {
	if s.Alias == nil {
		return nil
	}
	all, name := filepath.Split(s.Alias.own)
	shares, err := os.ReadDir(filepath.Clean(all))
	if err != nil {
		return err
	}
	for _, other := range shares {
		id, isNodes := strings.CutPrefix(other.Name(), strings.TrimSuffix(name, s.ID))
		if own := filepath.Join(all, other.Name()); isNodes && id != s.ID && s.Alias.isIn(own) {
			if err := s.endOther(ctx, id, own); err != nil {
				return err
			}
		}
	}
	s.Alias = nil
	return nil
}

func (s *Share) endOther(ctx context.Context, id, own string) error {
	lock := flock.New(filepath.Join(own, LockName))
	defer lock.Close()
	if locked, err := lock.TryLock(); !locked {
		return err // A command that is running would only publish it again.
	}
	listing, err := s.Node.SharedFiles(ctx, id)
	if err != nil {
		return err
	}
	for some := range slices.Chunk(listing.Files, api.MaxBatch) {
		var keys api.Keys
		for _, f := range some {
			keys, s.pending[f.Key] = append(keys, f.Key), struct{}{}
		}
		if _, err := s.Node.Share(ctx, id, api.ShareChange{Remove: keys}); err != nil {
			return err
		}
	}
	label, err := os.ReadFile(filepath.Join(own, labelName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if isTaken := s.Catalog != nil && s.Catalog.label == string(label); len(label) > 0 && !isTaken {
		if err := (&Catalog{label: string(label)}).unpoint(ctx, s.Node, id); err != nil {
			return err
		}
	}
	return os.Remove(filepath.Join(own, aliasName))
}
