package lanternway

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/host/store"
)

// A community is new only by an explicit marker. A node that merely knows nobody may have lost its members.

// markFounding tells the store if the operator has declared the community new, by a file in the data folder. The other
// marker is an unused identity, which the core weighs against what the store remembers.
func (cfg Config) markFounding(saved *store.Store) error {
	path := filepath.Join(cfg.Dir, files.FoundingName)
	if _, err := os.Stat(path); err != nil || cfg.light {
		return nil
	}
	if err := saved.Write([]dht.Entry{disk.Founding(true)}); err != nil {
		return err
	}
	return errors.Join(files.Remove(path), files.SyncFolder(cfg.Dir))
}

// useUp returns what a node is to do when it first meets another peer, or nil. From then on there may be records that
// its identity alone knows nothing of.
func (cfg Config) useUp(self files.Identity) func() {
	if !self.Unused {
		return nil
	}
	self.Unused = false
	return func() {
		if err := self.Write(filepath.Join(cfg.Dir, files.IdentityName)); err != nil {
			cfg.Logger.Warn("the identity file cannot be updated, so never start this node without its store", "error", err)
		}
	}
}
