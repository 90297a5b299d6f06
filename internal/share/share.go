// Package share keeps a node's records in step with a folder, as a client of the node's API.
//
// The node says which files it publishes for the folder, and the folder which there are. A Share sends the difference,
// and keeps no list of its own on disk. So a kill at any moment leaves nothing that the next run cannot put right.
package share

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/folder"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/egress"
)

const (
	// listPeriod is the least time between two listings by the node. They take at most one part in listShare of the time.
	listPeriod, listShare = 30 * time.Second, 100
	// termsPeriod is how soon a quiet share learns that the rule for VPNs has withheld its files, or let them pass.
	termsPeriod = 3 * time.Second
	// removalWait is how long a withdrawal waits for files that have yet to be read, since it may only have moved.
	removalWait = 10 * time.Second
)

// ErrNewInterface means that the node no longer has the network interface that a [Server] was opened for.
var ErrNewInterface = errors.New("the node's --interface has changed")

// A Config says what to share, and how.
type Config struct {
	Node   *api.Client
	Folder *folder.Folder
	// ID names the folder at the node.
	ID    string
	Place Place
	// Alias is nil if no other folder can have had this one's name.
	Alias *Alias
	// Catalog is nil if none is to be published.
	Catalog *Catalog
	// TTL is how long a record lasts, or zero for the node's default.
	TTL time.Duration
	// Warn is told of a file that cannot be published as it should be.
	Warn func(error)
}

// A Share is for one goroutine.
type Share struct {
	Config
	// terms is the node's last word on how the files are published, and route how they are reached.
	terms api.Shared
	route string
	// published is what the node has, or nil if that must be asked. stale has the sums that may differ from the folder.
	published map[folder.Sum]entry
	stale     map[folder.Sum]struct{}
	// pending has the keys whose change has not been seen to be saved.
	pending map[lanternway.Key]struct{}
	// missing has since when each withdrawal has waited.
	missing map[folder.Sum]time.Time
	// nextList is when to list again, and asked when the terms came.
	nextList, asked time.Time
	// refused has the files that can have no record, and declined those that the node has not taken.
	refused, declined map[folder.Sum]struct{}
	totals            Totals
	// wasPassed says that the rule for VPNs has let the files pass at some time. Until then nobody has heard of them.
	wasPassed bool
	// hasAdopted says that pending has been given the withdrawals of earlier runs.
	hasAdopted bool
}

// Totals count keys. Added and Removed are since the start.
type Totals struct{ Published, Added, Removed, Refused int }

// An entry is how the node publishes one file.
type entry struct {
	tag uint64
	// due is when to ask for it again, in Unix milliseconds, unless the node renews it.
	due int64
}

// New returns a Share that has yet to take its first step.
func New(cfg Config) *Share {
	return &Share{
		Config: cfg, stale: map[folder.Sum]struct{}{},
		pending: map[lanternway.Key]struct{}{}, refused: map[folder.Sum]struct{}{}, declined: map[folder.Sum]struct{}{},
	}
}

// Succeed has s remember what an earlier Share of its folder has had published, if there was one.
func (s *Share) Succeed(earlier *Share) {
	if earlier != nil {
		s.published, s.wasPassed = earlier.published, earlier.wasPassed
	}
}

// Totals returns the counts so far.
func (s *Share) Totals() Totals {
	t := s.totals
	t.Published, t.Refused = len(s.published), len(s.refused)+len(s.declined)
	return t
}

// Program returns what the rule for VPNs says of the share, or nil if that does not apply.
func (s *Share) Program() *egress.Program { return s.terms.Program }

// Relist has the next step ask the node what it has.
func (s *Share) Relist() { s.nextList = time.Time{} }

// Step tells the node what has changed. It reports whether the node then has all that the folder is known to have.
// After an error it may be called again.
func (s *Share) Step(ctx context.Context) (inStep bool, err error) {
	inStep, err = s.step(ctx)
	if err != nil {
		s.Relist() // The node may have taken a change whose answer was lost.
	}
	return inStep, err
}

func (s *Share) step(ctx context.Context) (bool, error) {
	if time.Since(s.asked) > termsPeriod {
		if err := s.send(ctx, api.ShareChange{}); err != nil {
			return false, err
		}
	}
	if route := s.Place.route(); route != s.route || time.Now().After(s.nextList) {
		s.route = route
		if err := s.list(ctx); err != nil {
			return false, err
		}
	}
	progress := s.Folder.Progress()
	changes := s.Folder.Changes()
	if len(changes) > 0 || s.Catalog.isMissingFrom(s.Folder) {
		s.Catalog.outdate()
	}
	gone, err := s.add(ctx, changes)
	if err != nil {
		return false, err
	}
	if versions, wrote := s.Catalog.update(s.entries, progress.Busy()); wrote {
		if s.Catalog.inFolder {
			s.Folder.Reread() // It still has the version before.
			progress.Scanning = true
		}
		gone, err = s.add(ctx, versions)
		if err != nil {
			return false, err
		}
	}
	if err := s.remove(ctx, s.surelyGone(gone)); err != nil {
		return false, err
	}
	pointed, err := s.Catalog.point(ctx, s)
	isPassed := standingIn(s.terms) != egress.Checking || len(s.published) == 0
	inStep := pointed && isPassed && len(s.stale) == 0
	if !inStep || progress.Busy() || err != nil {
		return false, err
	}
	// This comes last, so that the files which both folders have stay published. Like any withdrawal, it first waits for
	// those that have only just been written.
	if s.Alias != nil && progress.Waiting > 0 && time.Since(s.Alias.noted) < removalWait {
		return true, nil
	}
	err = s.endFormer(ctx)
	return err == nil, err
}

// entries returns the folder's files but for those that cannot be published, which no follower could fetch.
func (s *Share) entries() []folder.Entry {
	return slices.DeleteFunc(s.Folder.Entries(), func(e folder.Entry) bool {
		_, isRefused := s.refused[e.Sum]
		return isRefused
	})
}

// list asks the node what it has, and has every file compared with that.
func (s *Share) list(ctx context.Context) error {
	began := time.Now()
	if err := s.send(ctx, api.ShareChange{}); err != nil {
		return err
	}
	listing, err := s.Node.SharedFiles(ctx, s.ID)
	if err != nil {
		return err
	}
	if err := s.Catalog.checkPointer(ctx, s.Node); err != nil {
		return err
	}
	had := s.published
	s.published = make(map[folder.Sum]entry, len(listing.Files))
	// Readers may still get a file that the node has forgotten, as with its store. It is added again, or else withdrawn.
	for sum := range had {
		if s.wasPassed {
			s.published[sum], s.stale[sum] = entry{}, struct{}{}
		}
	}
	clear(s.pending)
	for _, f := range listing.Files {
		sum, _ := f.Key.SHA256()
		tag, _ := strconv.ParseUint(f.Tag, 36, 64) // Any other differs from the one that it should have.
		s.published[sum], s.stale[sum] = entry{tag, s.dueOf(began, f.SecondsLeft)}, struct{}{}
		if f.Pending {
			s.pending[f.Key] = struct{}{}
		}
	}
	for _, sum := range slices.Concat(s.Folder.Sums(), s.Catalog.sums()) {
		s.stale[sum] = struct{}{}
	}
	wait := max(listPeriod, listShare*time.Since(began))
	if !s.Place.renewed() {
		wait = min(wait, s.lifetime()/6) // Leases are asked for again after a listing.
	}
	s.nextList = time.Now().Add(wait)
	return nil
}

func (s *Share) lifetime() time.Duration { return seconds(s.terms.TTLSeconds) }

func seconds(n float64) time.Duration { return time.Duration(n * float64(time.Second)) }

// dueOf returns when a lease is a third of the way through its life.
func (s *Share) dueOf(asked time.Time, secondsLeft float64) int64 {
	return asked.Add(seconds(secondsLeft) - s.lifetime()*2/3).UnixMilli()
}

func (s *Share) send(ctx context.Context, change api.ShareChange) error {
	change.TTLSeconds, change.Renew = s.ttlSeconds(), new(s.Place.renewed())
	change.Local, change.Port = s.Place.local()
	terms, err := s.Node.Share(ctx, s.ID, change)
	if err != nil {
		return err
	}
	if server, serves := s.Place.(*Server); serves && server.device != terms.Interface {
		return ErrNewInterface
	}
	if tagged(terms) != tagged(s.terms) || standingIn(terms) != standingIn(s.terms) {
		s.Relist()
	}
	s.terms, s.asked = terms, time.Now()
	s.wasPassed = s.wasPassed || standingIn(terms) == egress.Published
	return nil
}

// tagged returns those of the terms that every file's tag stands for. A node may forget the names of what it withholds.
func tagged(terms api.Shared) string {
	return fmt.Sprint(terms.TTLSeconds, " ", terms.Source, standingIn(terms) == egress.Withheld)
}

func standingIn(terms api.Shared) egress.Standing {
	if terms.Program == nil {
		return egress.Published
	}
	return terms.Program.Standing
}

func (s *Share) ttlSeconds() *float64 {
	if s.TTL == 0 {
		return nil
	}
	return new(s.TTL.Seconds())
}

func keyOf(sum folder.Sum) lanternway.Key { return lanternway.KeyFromSHA256(sum) }
