// Package keeper holds records for their owners: the newest version of each,
// until it and all before it have expired.
//
// It trusts its caller to have verified what it is given.
package keeper

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// A Copy is a record as one peer holds it.
type Copy struct {
	Record record.Record
	// Point is where Home of the record's key lies.
	Point keyspace.Point
	// Since is when this owner was first held under this key, and Until is when
	// the copy may be forgotten, in Unix milliseconds.
	Since, Until int64
	Home         record.Home

	owner record.Tag
}

// A Keeper is the set of copies that one peer holds.
type Keeper struct {
	// Full makes Put act as if the quota were used up.
	Full bool

	// copies is sorted by point, then owner, so a key and a stretch of the key
	// space are both slices of it.
	copies []Copy
	bytes  int
	quota  int
}

// The reasons for which Put declines a record.
var (
	ErrOlder = errors.New("a newer version is held")
	ErrFull  = errors.New("the quota is used up")
)

// New returns a Keeper that takes new owners until it holds quota bytes.
func New(quota int) *Keeper { return &Keeper{quota: quota} }

// Restore replaces what k holds with copies, whatever the quota: they were
// signed for.
func (k *Keeper) Restore(copies []Copy) {
	k.copies, k.bytes = copies, 0
	for i := range copies {
		copies[i].owner = copies[i].Record.Version().Owner
		k.bytes += len(copies[i].Record.Signed())
	}
	slices.SortFunc(copies, compare)
}

// Put holds r, and returns the copy now held and whether that changed. With
// ErrOlder it is the copy that stands in r's way.
func (k *Keeper) Put(now time.Time, r record.Record, home record.Home, point keyspace.Point) (Copy, bool, error) {
	// A reader's clock may be behind ours, and it must still be contradicted.
	until := r.Keep().Add(network.Skew).UnixMilli()
	c := Copy{Record: r, Point: point, Since: now.UnixMilli(), Until: until, Home: home, owner: r.Version().Owner}
	i, found := slices.BinarySearchFunc(k.copies, c, compare)
	if !found {
		if k.Full || k.bytes+len(r.Signed()) > k.quota {
			return Copy{}, false, ErrFull
		}
		k.copies = slices.Insert(k.copies, i, c)
		k.bytes += len(r.Signed())
		return c, true, nil
	}

	held := &k.copies[i]
	switch {
	case held.Record == r:
		return *held, false, nil
	case held.Record.Key() != r.Key() || held.Record.Owner() != r.Owner():
		// Only someone colliding with itself gets here. The place is taken.
		return Copy{}, false, ErrFull
	case !r.Supersedes(held.Record):
		return *held, false, ErrOlder
	}
	// An update is taken even over the quota, or a full peer would go stale.
	k.bytes += len(r.Signed()) - len(held.Record.Signed())
	held.Record, held.Until = r, max(held.Until, until)
	return *held, true, nil
}

// Expire forgets the copies whose time is over, and returns them.
func (k *Keeper) Expire(now time.Time) (gone []Copy) {
	k.copies = slices.DeleteFunc(k.copies, func(c Copy) bool {
		if c.Until > now.UnixMilli() {
			return false
		}
		gone = append(gone, c)
		k.bytes -= len(c.Record.Signed())
		return true
	})
	return gone
}

// All yields every copy, in order of point.
func (k *Keeper) All() iter.Seq[Copy] { return slices.Values(k.copies) }

// At returns the copies that live at point, in order of owner. The slice is
// valid until k next changes.
func (k *Keeper) At(point keyspace.Point) []Copy { return k.between(point, point) }

// Bytes returns the size of all records held.
func (k *Keeper) Bytes() int { return k.bytes }

func (k *Keeper) between(first, last keyspace.Point) []Copy {
	from := sort.Search(len(k.copies), func(i int) bool { return k.copies[i].Point >= first })
	rest := k.copies[from:]
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].Point > last })]
}

func compare(a, b Copy) int {
	if a.Point != b.Point {
		return cmp.Compare(a.Point, b.Point)
	}
	return cmp.Compare(a.owner, b.owner)
}
