package share

import (
	"context"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternway/lanternway/internal/gateway/api"
)

// Unsaved is what is left of a Share's changes.
type Unsaved struct {
	// Keys counts them. Readers get the Findable among them, in a network that is too small to save anything.
	Keys, Findable int
	// Queued and SecondsLeft are for all that the node has to do.
	Queued, SecondsLeft int
	// Setback is why a publish has failed, if one has.
	Setback string
}

// Unsaved asks the node which changes it has yet to save.
func (s *Share) Unsaved(ctx context.Context) (u Unsaved, err error) {
	if err := s.adoptWithdrawals(ctx); err != nil {
		return u, err
	}
	for keys := range slices.Chunk(slices.Collect(maps.Keys(s.pending)), api.MaxBatch) {
		progress, err := s.Node.Progress(ctx, keys)
		if err != nil {
			return u, err
		}
		// The node forgets a withdrawal once that is saved. A file that it does not know is not published.
		for _, key := range keys {
			sum, _ := key.SHA256()
			if _, isWanted := s.published[sum]; !isWanted {
				delete(s.pending, key)
			}
		}
		u.Queued, u.SecondsLeft = progress.Queued, progress.SecondsLeft
		for _, p := range progress.Publications {
			sum, _ := p.Key.SHA256()
			if _, isWanted := s.published[sum]; p.Saved && !(isWanted && p.Withdrawn) {
				delete(s.pending, p.Key)
				continue
			}
			s.pending[p.Key] = struct{}{}
			if p.Findable {
				u.Findable++
			}
			u.Setback = max(u.Setback, p.Error)
		}
	}
	u.Keys = len(s.pending)
	return u, nil
}

// adoptWithdrawals counts as pending those that an earlier run may have left unsaved. The folder's listing lacks them,
// and the node knows only by their names whose they were.
func (s *Share) adoptWithdrawals(ctx context.Context) error {
	if s.hasAdopted {
		return nil
	}
	leaving, err := s.Node.Withdrawing(ctx)
	if err != nil {
		return err
	}
	folderName := strings.ToValidUTF8(filepath.Base(s.Folder.Path), "\uFFFD") // So the node has it.
	for _, p := range leaving.Publications {
		_, isFile := p.Key.SHA256()
		if isFile && (p.Name == "" || strings.HasPrefix(p.Name, folderName+"/")) {
			s.pending[p.Key] = struct{}{}
		}
	}
	s.hasAdopted = len(leaving.Publications) >= leaving.Total
	return nil
}
