package share

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/folder"
	"github.com/lanternway/lanternway/internal/keylist"
)

const (
	// These are around the label in a catalogue's name, so that in its folder it takes the place of no user's file.
	catalogPrefix, catalogSuffix = "catalog-", ".lanternway-catalog"
	// labelName is the file that has the label of a share's catalogue, so that a later run can withdraw it.
	labelName = "catalog-label"
	// Writing the catalogue takes at most one part in catalogShare of the time.
	catalogShare = 10
	// catalogWait is how long a new version waits for a folder that stays busy.
	catalogWait = 30 * time.Second
)

// A Catalog is a list of a folder's sums and names in the form of sha256sum. It is published as any other file, and a
// pointer has its sum. A nil Catalog does nothing.
type Catalog struct {
	label string
	// dir is where its file is written. inFolder says that this is the folder itself, since another server has that.
	dir      string
	inFolder bool
	warn     func(error)

	// mu guards versions, which has the present one last. The one before is served too, for those who have just read
	// the pointer.
	mu       sync.Mutex
	versions []folder.Sum
	// outdated is since when the folder has differed from it, and nextWrite when it may be written again.
	outdated, nextWrite time.Time
	// pointed is the sum that the pointer has, and nextPoint when to set it again.
	pointed   folder.Sum
	nextPoint time.Time
	// failure is why the last version could not be written.
	failure error
}

// OpenCatalog returns the catalogue for a label, or nil for none. own is the share's own directory. It first withdraws
// any catalogue that an earlier run has published under another label.
func OpenCatalog(ctx context.Context, cfg Config, label, own string) (*Catalog, error) {
	labelFile := filepath.Join(own, labelName)
	earlier, err := os.ReadFile(labelFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	_, servedHere := cfg.Place.(*Server)
	if old := (&Catalog{label: string(earlier)}); old.label != "" {
		if old.label != label || servedHere {
			_ = os.Remove(filepath.Join(cfg.Folder.Path, old.name())) // It need not be there.
		}
		if old.label != label {
			if err := old.unpoint(ctx, cfg.Node, cfg.ID); err != nil {
				return nil, err
			}
		}
	}
	if string(earlier) != label {
		err := files.Replace(labelFile, 0o600, func(f *os.File) error {
			_, err := f.WriteString(label)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if label == "" {
		return nil, nil
	}
	c := &Catalog{label: label, dir: cfg.Folder.Path, inFolder: true, warn: cfg.Warn, outdated: time.Now()}
	if servedHere {
		c.dir, c.inFolder = filepath.Join(own, "catalogs"), false
		return c, errors.Join(os.RemoveAll(c.dir), os.Mkdir(c.dir, 0o700))
	}
	return c, nil
}

func (c *Catalog) name() string { return catalogPrefix + url.QueryEscape(c.label) + catalogSuffix }

func (c *Catalog) sums() []folder.Sum {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.versions)
}

// present returns the latest version, if there is one.
func (c *Catalog) present() (sum folder.Sum, has bool) {
	if versions := c.sums(); len(versions) > 0 {
		return versions[len(versions)-1], true
	}
	return sum, false
}

func (c *Catalog) pathOf(sum folder.Sum) (string, bool) {
	if !slices.Contains(c.sums(), sum) {
		return "", false
	}
	return c.name(), true
}

// Open opens a version of the catalogue for this process's server.
func (c *Catalog) Open(sum folder.Sum) (*os.File, error) {
	if _, has := c.pathOf(sum); !has {
		return nil, fs.ErrNotExist
	}
	return os.Open(filepath.Join(c.dir, sum.String()))
}

// outdate notes that the folder has changed.
func (c *Catalog) outdate() {
	if c != nil && c.outdated.IsZero() {
		c.outdated = time.Now()
	}
}

// isMissingFrom reports whether the present version has left its folder. That is no change to f if it was never read.
func (c *Catalog) isMissingFrom(f *folder.Folder) bool {
	sum, has := c.present()
	if !has || !c.inFolder {
		return false
	}
	_, isRead := f.PathOf(sum)
	return !isRead && !slices.Contains(f.Unfinished(), c.name()) && !f.Progress().Busy()
}

// update writes a new version if one is due, and returns the sums that have come or gone with it.
func (c *Catalog) update(entries func() []folder.Entry, busy bool) (changed []folder.Sum, wrote bool) {
	if c == nil {
		return nil, false
	}
	now := time.Now()
	// The first version of a run waits for all files, since it would otherwise lack some that the last one had.
	waits := busy && (len(c.versions) == 0 || now.Sub(c.outdated) < catalogWait)
	if c.outdated.IsZero() || waits || now.Before(c.nextWrite) {
		return nil, false
	}
	before := c.sums()
	versions, err := c.write(entries(), before)
	if err != nil && c.failure == nil {
		c.warn(fmt.Errorf("the catalogue cannot be written: %w", err))
	}
	c.failure = err
	c.nextWrite = time.Now().Add(catalogShare * time.Since(now))
	if err != nil {
		c.nextWrite = now.Add(catalogWait)
		return nil, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.outdated = time.Time{}
	c.versions = versions
	return slices.Concat(before, versions), true
}

// Failure returns why the catalogue could not be written, if that is so.
func (c *Catalog) Failure() error {
	if c == nil {
		return nil
	}
	return c.failure
}

// write returns the versions that there are afterwards.
func (c *Catalog) write(entries []folder.Entry, versions []folder.Sum) ([]folder.Sum, error) {
	entries = slices.DeleteFunc(entries, func(e folder.Entry) bool { return e.Path == c.name() })
	slices.SortFunc(entries, func(a, b folder.Entry) int { return cmp.Compare(a.Path, b.Path) })
	hash := sha256.New()
	_ = writeEntries(hash, entries) // A hash takes all.
	sum := folder.Sum(hash.Sum(nil))
	write := func(f *os.File) error { return writeEntries(f, entries) }
	if c.inFolder {
		path := filepath.Join(c.dir, c.name())
		if len(entries) == 0 {
			_ = os.Remove(path) // Nothing is written, since the folder may be the bare mount point of a disk.
			return nil, nil
		}
		if has, err := sumOfFile(path); err == nil && has == sum {
			return []folder.Sum{sum}, nil
		}
		return []folder.Sum{sum}, replaceHidden(path, write)
	}
	if err := files.Replace(filepath.Join(c.dir, sum.String()), 0o600, write); err != nil {
		return nil, err
	}
	var kept []folder.Sum
	for _, old := range versions {
		if old == c.pointed && old != sum {
			kept = append(kept, old)
		} else if old != sum {
			_ = os.Remove(filepath.Join(c.dir, old.String())) // The next start clears what is left.
		}
	}
	return append(kept, sum), nil
}

// replaceHidden writes under a hidden name first, so that the folder never shows half of a file.
func replaceHidden(path string, write func(*os.File) error) error {
	hidden := filepath.Join(filepath.Dir(path), "."+filepath.Base(path))
	_ = os.Remove(hidden) // A link of that name must not be followed out of the folder.
	if err := files.Replace(hidden, 0o644, write); err != nil {
		return err
	}
	return os.Rename(hidden, path)
}

func sumOfFile(path string) (folder.Sum, error) {
	f, err := os.Open(path)
	if err != nil {
		return folder.Sum{}, err
	}
	defer f.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, f)
	return folder.Sum(hash.Sum(nil)), err
}

func writeEntries(w io.Writer, entries []folder.Entry) error {
	out := bufio.NewWriter(w)
	for _, e := range entries {
		_, _ = out.WriteString(keylist.SumLine(e.Sum.String(), e.Path)) // Flush returns the first error.
	}
	return out.Flush()
}
