package share

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/folder"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

// add sends the changed and stale files that the node lacks or has otherwise, and returns those that the folder no
// longer has.
func (s *Share) add(ctx context.Context, changed []folder.Sum) (gone []folder.Sum, err error) {
	for _, sum := range changed {
		s.stale[sum] = struct{}{}
	}
	var batch []api.SharedFile
	entries, now := map[folder.Sum]entry{}, time.Now()
	for sum := range s.stale {
		file, tag, exists := s.wanted(sum)
		has, published := s.published[sum]
		lasts := s.Place.renewed() || now.UnixMilli() < has.due
		switch current := published && has.tag == tag && lasts; {
		case !exists && published:
			gone = append(gone, sum)
		case !exists, current:
			delete(s.stale, sum)
		default:
			batch = append(batch, file)
			entries[sum] = entry{tag, s.dueOf(now, s.terms.TTLSeconds)}
		}
		if len(batch) == api.MaxBatch {
			if err := s.offer(ctx, batch, entries); err != nil {
				return nil, err
			}
			batch = nil
			clear(entries)
		}
	}
	return gone, s.offer(ctx, batch, entries)
}

// offer sends some files. If the node declines them, it halves them until only those that are to blame are left out.
// Those are offered again after the next listing.
func (s *Share) offer(ctx context.Context, batch []api.SharedFile, entries map[folder.Sum]entry) error {
	if len(batch) == 0 {
		return nil
	}
	change := api.ShareChange{Files: batch}
	isFirst := func(f api.SharedFile) bool {
		sum, has := s.Catalog.present()
		return has && f.Key == keyOf(sum)
	}
	if i := slices.IndexFunc(batch, isFirst); i >= 0 {
		change.First = batch[i].Key // Followers see no change until the pointer can be set to it.
	}
	switch err := s.send(ctx, change); {
	case errors.Is(err, lanternway.ErrInvalid) && len(batch) > 1:
		if err := s.offer(ctx, batch[:len(batch)/2], entries); err != nil {
			return err
		}
		return s.offer(ctx, batch[len(batch)/2:], entries)
	case errors.Is(err, lanternway.ErrInvalid):
		sum, _ := batch[0].Key.SHA256()
		if _, warned := s.declined[sum]; !warned {
			s.Warn(fmt.Errorf("%q is left out: %w", batch[0].Name, err))
		}
		s.declined[sum] = struct{}{}
		delete(s.stale, sum)
		return nil
	case err != nil:
		return err
	}
	for _, f := range batch {
		sum, _ := f.Key.SHA256()
		if _, had := s.published[sum]; !had {
			s.totals.Added++
		}
		s.published[sum], s.pending[f.Key] = entries[sum], struct{}{}
		delete(s.stale, sum)
		delete(s.declined, sum)
		s.Catalog.sent(sum)
	}
	return nil
}

// wanted returns how a sum should be published, and a tag that changes with any part of that.
func (s *Share) wanted(sum folder.Sum) (file api.SharedFile, tag uint64, exists bool) {
	within, exists := s.Folder.PathOf(sum)
	if !exists {
		within, exists = s.Catalog.pathOf(sum)
	}
	if !exists {
		delete(s.refused, sum)
		delete(s.declined, sum)
		return file, 0, false
	}
	addresses, err := s.Place.addressesOf(sum, within)
	if err != nil {
		if _, warned := s.refused[sum]; !warned {
			s.Warn(fmt.Errorf("%q is left out: %w", within, err))
		}
		s.refused[sum] = struct{}{}
		return file, 0, false
	}
	delete(s.refused, sum)
	file = api.SharedFile{Key: keyOf(sum), Name: path.Join(filepath.Base(s.Folder.Path), within), Addresses: addresses}
	file.Path = path.Join(filepath.ToSlash(s.Folder.Path), within)
	tag = xxh3.Hash(fmt.Append(nil, file.Name, addresses, tagged(s.terms), s.Place.renewed()))
	file.Tag = strconv.FormatUint(tag, 36)
	return file, tag, true
}

func (s *Share) remove(ctx context.Context, gone []folder.Sum) error {
	for sums := range slices.Chunk(gone, api.MaxBatch) {
		var keys api.Keys
		for _, sum := range sums {
			keys = append(keys, keyOf(sum))
		}
		if _, err := s.Node.Share(ctx, s.ID, api.ShareChange{Remove: keys}); err != nil {
			return err
		}
		for i, sum := range sums {
			delete(s.published, sum)
			delete(s.stale, sum)
			s.pending[keys[i]] = struct{}{}
		}
		s.totals.Removed += len(sums)
	}
	return nil
}

// surelyGone returns those of some missing files that no file which has yet to be read can stand for, or that have
// waited long enough for that.
func (s *Share) surelyGone(missing []folder.Sum) (gone []folder.Sum) {
	// The progress comes first. A file that is read after it either counts in it, or has its path.
	progress, now, since := s.Folder.Progress(), time.Now(), s.missing
	mayReturn := progress.Busy() || progress.Waiting > 0
	s.missing = map[folder.Sum]time.Time{}
	for _, sum := range missing {
		if _, _, isBack := s.wanted(sum); isBack {
			continue
		}
		began := cmp.Or(since[sum], now)
		// Until the first scan has ended, a file that has not been found may still be there.
		if progress.Scanned && (!mayReturn || now.Sub(began) > removalWait) {
			gone = append(gone, sum)
		} else {
			s.missing[sum] = began
		}
	}
	return gone
}
