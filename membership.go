package lanternway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"reflect"
	"sync"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/host/store"
)

// membership returns the network that cfg's data folder is to join and its
// identity there, and leaves both in the folder for the next start.
func membership(ctx context.Context, cfg Config, disk *store.Store) (*Network, files.Identity, error) {
	path := filepath.Join(cfg.Dir, files.NetworkName)
	network := cfg.Network
	last, err := LoadNetwork(path)
	switch unread := new(fs.PathError); {
	case errors.As(err, &unread) && !errors.Is(err, fs.ErrNotExist):
		// It may have a raise or a name that a given link lacks.
		err = withFolderAdvice(err)
	case network != nil:
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			cfg.Logger.Warn("the last network file is damaged, so any raise that this link lacks is lost", "error", err)
		}
		err = invalid(network.file().Check())
	case errors.Is(err, fs.ErrNotExist):
		err = fmt.Errorf("%w: %s has joined none yet; give it a community's link or network file, or found a new network", ErrNoNetwork, cfg.Dir)
	default:
		network = last
	}
	if err != nil {
		return nil, files.Identity{}, err
	}
	for _, setting := range network.Ignored() {
		cfg.Logger.Warn("ignoring a setting of the network; it is from a later release, or misspelt", "setting", setting)
	}
	if last != nil && last.ID() == network.ID() && last.Difficulty() > network.Difficulty() {
		// The link in a config file or in a container's command is given again at every start, and must not undo a newer one.
		cfg.Logger.Warn("this link or network file lacks a raise of the difficulty that the last one had, so the raise is kept; is it an old one?",
			"difficulty", network.Difficulty(), "before", last.Difficulty())
		raised := *network
		raised.Raises = last.Raises
		network = &raised
	}
	if last != nil && last.ID() == network.ID() {
		network = keepingPeers(network, last, cfg.givenAgain())
	}
	keep := sync.OnceValue(func() error { return cfg.keepNetwork(network, last) })
	self, err := identityIn(ctx, cfg, network, disk, keep)
	if err != nil {
		return nil, self, err
	}
	// Only now, so that whoever gives up on the work that a new file asks for still has the old one.
	return network, self, keep()
}

// keepNetwork makes network that of cfg's data folder, which had last. A file of the same network that cannot be
// changed, such as one that is linked from /etc, stops no start.
func (cfg Config) keepNetwork(network, last *Network) (err error) {
	if !reflect.DeepEqual(network, last) {
		err = network.Write(filepath.Join(cfg.Dir, files.NetworkName))
	}
	if err == nil {
		cfg.noteGiven()
	} else if last != nil && last.ID() == network.ID() {
		cfg.Logger.Warn("the new link cannot be written to the data folder, so give it again at the next start", "error", err)
		return nil
	}
	return err
}

// identityIn returns the identity in cfg's data folder, once that has done all the work that the network asks.
// keep writes the network there.
func identityIn(
	ctx context.Context, cfg Config, joined *Network, disk *store.Store, keep func() error,
) (files.Identity, error) {
	path, network := filepath.Join(cfg.Dir, files.IdentityName), joined.file()
	if cfg.light {
		if !files.Absent(path) {
			return files.Identity{}, invalid(dht.ErrNotLight)
		}
		return throwawayIdentity(joined), checkStore(disk, network)
	}
	self, err := files.ReadIdentity(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if err := checkStore(disk, network); err != nil {
			return files.Identity{}, err
		}
		// The link is kept first, since a mint is long enough to be interrupted.
		if err := keep(); err != nil {
			return files.Identity{}, err
		}
		return cfg.newIdentity(ctx, joined, disk)
	case err != nil:
		err = withFolderAdvice(err)
	case self.Network != network.ID():
		err = otherNetwork(cfg.Dir, self, network)
	case !network.Puzzle.Check(self.ID()):
		err = &FileError{Path: path, Err: errors.New("it does not solve the network's puzzle; remove it to become a new peer")}
	case network.Puzzle.Work(self.ID().Key, self.Stamp) < network.FinalDifficulty():
		cfg.Logger.Info("the network's difficulty has been raised, so this identity needs more work; it keeps its key and its records",
			"difficulty", network.FinalDifficulty())
		if self, err = stamp(ctx, network, cfg.Minting, self); err != nil {
			break
		}
		if err := self.Write(path); err != nil {
			cfg.Logger.Warn("that work cannot be written to the data folder, so the next start will do it again", "error", err)
		}
		return self, nil
	default:
		return self, nil
	}
	return files.Identity{}, err
}

// newIdentity mints the first identity of a data folder. It gives up as soon as the folder changes, since a disk that
// has just been mounted may have the real one.
func (cfg Config) newIdentity(ctx context.Context, joined *Network, disk *store.Store) (files.Identity, error) {
	network, folder := joined.file(), disk.Folder()
	defer cfg.lookUpMeanwhile(joined, disk)()
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var changed error
	self, err := mint(ctx, network, func(tried, expected uint64) {
		changed = cmp.Or(changed, folder.Check())
		if changed != nil {
			giveUp()
		} else if cfg.Minting != nil {
			cfg.Minting(tried, expected)
		}
	})
	if err != nil {
		return files.Identity{}, cmp.Or(changed, err)
	}
	self.Unused = len(cfg.Bootstrap)+len(network.Bootstrap)+len(network.Peers) == 0
	return self, folder.KeepNew(self)
}

// checkStore refuses another network's store before anything in its folder has been changed.
func checkStore(disk *store.Store, network files.Network) error {
	var unread error
	err := dht.CheckNetwork(network.Rules, func(yield func(dht.Entry) bool) {
		wanted := true
		unread = disk.Read(func(e dht.Entry) { wanted = wanted && yield(e) })
	})
	return cmp.Or(unread, withFolderAdvice(err))
}

func withFolderAdvice(err error) error {
	if errors.Is(err, ErrOtherNetwork) {
		return fmt.Errorf("%w; use another folder, or the network file that it was made with", err)
	}
	// systemd hands a service its files only if the folder itself has another owner.
	if denied := new(fs.PathError); errors.As(err, &denied) && errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf(`%w; if it was copied there, run "sudo chown --reference %s/ %s"`, err, filepath.Dir(denied.Path), denied.Path)
	}
	return err
}

// otherNetwork explains why self cannot join network, and recognises a file whose difficulty was changed by hand.
func otherNetwork(dir string, self files.Identity, network files.Network) error {
	for unedited := network; unedited.Puzzle.Difficulty > 0; {
		if unedited.Puzzle.Difficulty--; unedited.ID() == self.Network {
			return fmt.Errorf(`%w: the file's difficulty has been edited; set it back to %d, and run "lanternway network raise FILE %d"`,
				ErrOtherNetwork, unedited.Puzzle.Difficulty, network.Puzzle.Difficulty)
		}
	}
	return fmt.Errorf("%w: %s was made for network %.8s, and %q is %.8s; use another folder, or the network file that it was made with",
		ErrOtherNetwork, dir, self.Network, network.Name, network.ID())
}
