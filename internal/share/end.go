package share

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// IDOf returns what the node knows a folder by. dir must have no links.
func IDOf(dir string) string { return fmt.Sprintf("%.8x", sha256.Sum256([]byte(dir))) }

// ErrLibrary means that a folder is left to run out, since withdrawing it and publishing it again could take hours.
var ErrLibrary = errors.New("the records run out by themselves, unless this command is started again")

// WithdrawAll ends all that the node publishes for the folder and any whose place that has taken, or fails with
// [ErrLibrary]. It does not wait until that is saved.
func (s *Share) WithdrawAll(ctx context.Context) error {
	if len(s.published) <= lease.LibraryKeys {
		// The node may have more, from an earlier run or from a call that was interrupted.
		if err := s.list(ctx); err != nil && !errors.Is(err, ErrNewInterface) {
			return err
		}
	}
	if len(s.published) > lease.LibraryKeys {
		return ErrLibrary
	}
	if err := s.remove(ctx, slices.Collect(maps.Keys(s.published))); err != nil {
		return err
	}
	if err := s.endFormer(ctx); err != nil {
		return err
	}
	// The pointer comes last, since that call waits for the network. The node goes on with it by itself.
	if err := s.Catalog.unpoint(ctx, s.Node, s.ID); ctx.Err() == nil {
		return err
	}
	return nil
}

// An Ended is a key that a folder had.
type Ended struct {
	Key  lanternway.Key
	Name string
	// Stays says that the node still publishes it, and Provided that the user has an offer of its own for it.
	Stays, Provided bool
}

// End takes all files and any catalogue from a folder at the node, whether or not the folder is still there.
// It does not wait until that is saved.
func End(ctx context.Context, node *api.Client, id string) (all []Ended, err error) {
	listing, err := node.SharedFiles(ctx, id)
	if err != nil {
		return nil, err
	}
	for files := range slices.Chunk(listing.Files, api.MaxBatch) {
		var keys api.Keys
		for _, f := range files {
			keys = append(keys, f.Key)
		}
		ended, err := end(ctx, node, id, keys)
		if err != nil {
			return nil, err
		}
		all = append(all, ended...)
	}
	return all, nil
}

func end(ctx context.Context, node *api.Client, id string, keys api.Keys) (ended []Ended, err error) {
	before, err := node.Progress(ctx, keys)
	if err != nil {
		return nil, err
	}
	if _, err := node.Share(ctx, id, api.ShareChange{Remove: keys}); err != nil {
		return nil, err
	}
	after, err := node.Progress(ctx, keys)
	if err != nil {
		return nil, err
	}
	names, stays := map[lanternway.Key]string{}, map[lanternway.Key]bool{}
	provided := map[lanternway.Key]bool{}
	for _, p := range before.Publications {
		names[p.Key] = p.Name
	}
	for _, p := range after.Publications {
		stays[p.Key], provided[p.Key] = !p.Withdrawn, p.Offer != nil
	}
	for _, key := range keys {
		e := Ended{key, names[key], stays[key], provided[key]}
		if err := e.unpoint(ctx, node); err != nil {
			return nil, err
		}
		ended = append(ended, e)
	}
	return ended, nil
}

// unpoint withdraws the pointer to a catalogue, unless another folder is known to have taken the label.
func (e Ended) unpoint(ctx context.Context, node *api.Client) error {
	escaped, hasPrefix := strings.CutPrefix(path.Base(e.Name), catalogPrefix)
	escaped, hasSuffix := strings.CutSuffix(escaped, catalogSuffix)
	label, notALabel := url.QueryUnescape(escaped)
	if isCatalog := hasPrefix && hasSuffix && notALabel == nil; e.Stays || !isCatalog {
		return nil
	}
	if value, has, err := valueAt(ctx, node, label); err != nil || (has && value != e.Key.String()) {
		return err
	}
	status, err := node.Status(ctx)
	if err != nil {
		return err
	}
	// A node that has been put back on a backup may not know of the other folder.
	if p, unread := node.FindPointer(ctx, status.Peer, label); unread == nil && p.Value != e.Key.String() {
		return nil
	}
	// The node keeps trying by itself, and the files' withdrawals show whether anything can be saved.
	if _, err := node.WithdrawPointer(ctx, label); !errors.Is(err, lanternway.ErrNotSaved) {
		return err
	}
	return nil
}
