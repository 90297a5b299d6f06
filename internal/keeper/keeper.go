// Package keeper holds records for their owners: the newest version of each,
// until it and all before it have expired.
//
// It trusts its caller to have verified what it is given.
package keeper

import (
	"errors"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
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
	// Tended says that this version needed copying to somewhere that repair does
	// not reach, and that the peer has seen to it.
	Tended bool
	// Source stands for the subnet that first sent it, and Host for the machine there.
	Host   uint8
	Source uint32

	owner  record.Tag
	digest uint64
}

// Place returns where c comes in the order of copies.
func (c *Copy) Place() wire.Place { return wire.Place{Point: c.Point, Owner: c.owner} }

// A Keeper is the set of copies that one peer holds.
type Keeper struct {
	// Full makes Put act as if the quota were used up.
	Full bool
	// Cache marks a keeper that has only the first owners of a key, by tag. It
	// cannot tell who is long held, so its first page goes by tag too.
	Cache bool

	// copies is sorted by point, then owner, so a key and a stretch of the key
	// space are both slices of it.
	copies []Copy
	lifted int // of them
	bytes  int
	quota  int
	// shares counts the bytes held for each owner, host and source, once that matters.
	shares  map[uint64]int
	glances uint64
}

// ErrFull is Put's error for a new owner, or a longer version, that there is no room for.
var ErrFull = errors.New("the quota is used up")

// New returns a Keeper that takes new owners until it holds quota bytes.
func New(quota int) *Keeper { return &Keeper{quota: quota} }

// Restore replaces what k holds with copies, whatever the quota: they were
// signed for.
func (k *Keeper) Restore(copies []Copy) {
	k.copies, k.lifted, k.bytes, k.shares = copies, 0, 0, nil
	for i := range copies {
		copies[i].owner, copies[i].digest = copies[i].Record.Version().Owner, copies[i].Record.Digest()
		k.count(&copies[i], +1)
	}
	slices.SortFunc(copies, compare)
}

// Put holds c, of which the record, point, home and source must be set. It
// returns the copy now held and whether that changed. The copy may be of a
// newer version than c.
func (k *Keeper) Put(now time.Time, c Copy) (Copy, bool, error) {
	r := c.Record
	// A reader's clock may be behind ours, and it must still be contradicted.
	c.Since, c.Until = now.UnixMilli(), r.Keep().Add(network.Skew).UnixMilli()
	c.owner, c.digest = r.Version().Owner, r.Digest()
	i, found := slices.BinarySearchFunc(k.copies, c, compare)
	if !found {
		if k.Full || !k.admit(&c) {
			return Copy{}, false, ErrFull
		}
		if n := len(k.copies); n == cap(k.copies) {
			// A store's size is steady, so the usual doubling would mostly stay empty.
			k.copies = append(make([]Copy, 0, n+n/16+4), k.copies...)
		}
		k.copies = slices.Insert(k.copies, i, c)
		k.count(&c, +1)
		return c, true, nil
	}

	held := &k.copies[i]
	switch {
	case held.Record.Key() != r.Key() || held.Record.Owner() != r.Owner():
		// Only someone colliding with itself gets here. The place is taken.
		return Copy{}, false, ErrFull
	case !r.Supersedes(held.Record):
		return *held, false, nil
	case !k.admitGrowth(held, len(r.Signed())-len(held.Record.Signed())):
		return Copy{}, false, ErrFull
	}
	k.bytes += len(r.Signed()) - len(held.Record.Signed())
	held.Record, held.digest, held.Until, held.Tended = r, c.digest, max(held.Until, c.Until), false
	return *held, true, nil
}

// Expire forgets the copies whose time is over, and returns them.
func (k *Keeper) Expire(now time.Time) (gone []Copy) {
	k.copies = slices.DeleteFunc(k.copies, func(c Copy) bool {
		if c.Until > now.UnixMilli() {
			return false
		}
		gone, k.shares = append(gone, c), nil
		k.count(&c, -1)
		return true
	})
	return gone
}

// All yields every copy, in order of point.
func (k *Keeper) All() iter.Seq[Copy] { return slices.Values(k.copies) }

// Lifted yields the copies that are held for a salted home.
func (k *Keeper) Lifted() iter.Seq[Copy] {
	return func(yield func(Copy) bool) {
		for i := 0; k.lifted > 0 && i < len(k.copies); i++ {
			if k.copies[i].Home > 0 && !yield(k.copies[i]) {
				return
			}
		}
	}
}

// At returns the copies that live at point, in order of owner. The slice is
// valid until k next changes.
func (k *Keeper) At(point keyspace.Point) []Copy {
	return k.in(wire.Span{First: wire.Place{Point: point}, Last: wire.Place{Point: point, Owner: wire.Everything.Last.Owner}})
}

// Has reports whether k holds exactly r at point.
func (k *Keeper) Has(r record.Record, point keyspace.Point) bool {
	i, found := slices.BinarySearchFunc(k.copies, Copy{Point: point, owner: r.Version().Owner}, compare)
	return found && k.copies[i].Record == r
}

// Untended returns up to n copies of one key that need tending and have had
// none, the longest held first, and takes it that they get it. It looks from a
// given point onwards, so that neighbours need not all begin with the same key.
func (k *Keeper) Untended(from keyspace.Point, n int, needs func(*Copy) bool) (copies []Copy) {
	start := len(k.copies) - len(k.in(wire.Span{First: wire.Place{Point: from}, Last: wire.Everything.Last}))
	for i := range k.copies {
		c := &k.copies[(start+i)%len(k.copies)]
		if c.Tended || !needs(c) {
			continue
		}
		var oldest []ranked
		key := k.At(c.Point)
		for j := range key {
			if !key[j].Tended && needs(&key[j]) {
				oldest = rank(oldest, ranked{&key[j], key[j].Since}, n)
			}
		}
		for _, c := range oldest {
			copies = append(copies, *c.Copy)
			c.Tended = true
		}
		break
	}
	return copies
}

// HasStrays reports whether any copy outside b has had no tending.
func (k *Keeper) HasStrays(b Ball) bool { return hasStrays(k.copies, b) }

// hasStrays passes over whole subtrees that lie in b, so it looks at few copies.
func hasStrays(copies []Copy, b Ball) bool {
	n := len(copies)
	if n == 0 || b.Centre.To(copies[0].Point)|keyspace.Everywhere>>copies[0].Point.Depth(copies[n-1].Point) < b.Radius {
		return false
	}
	if n == 1 {
		return !copies[0].Tended
	}
	return hasStrays(copies[:n/2], b) || hasStrays(copies[n/2:], b)
}

// Bytes returns the size of all records held.
func (k *Keeper) Bytes() int { return k.bytes }

// Glances measures the work of all answers and views so far, in copies gone through.
func (k *Keeper) Glances() uint64 { return k.glances }

// count adds c to the totals, or with -1 takes it out of them.
func (k *Keeper) count(c *Copy, sign int) {
	k.bytes += sign * len(c.Record.Signed())
	if c.Home > 0 {
		k.lifted += sign
	}
}

func (k *Keeper) in(span wire.Span) []Copy {
	from := sort.Search(len(k.copies), func(i int) bool { return k.copies[i].Place().Compare(span.First) >= 0 })
	rest := k.copies[from:]
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].Place().Compare(span.Last) > 0 })]
}

func compare(a, b Copy) int { return a.Place().Compare(b.Place()) }
