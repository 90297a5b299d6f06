package lanternway

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/publish"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// A Publication is something that a node provides.
type Publication struct {
	Key Key
	// Name is what [Node.SetNames] was told that it is called, if anything.
	Name  string
	Offer Offer
	// Record is the last version, or zero if none has been signed yet.
	Record Record
	// Saved reports whether that version is saved, and live unless it is a withdrawal. After a start it is
	// false until the holders have confirmed the version, since the data folder may have come from a backup.
	Saved bool
	// Owed says that the offer has yet to reach its holders. Record may be of an earlier one.
	Owed bool
	// Withdrawn marks a key that the node no longer provides. Only Progress has those.
	Withdrawn bool
	// Attacked says that the key was under attack at its last publish, and Err why that failed, if it did.
	Attacked bool
	Err      error
}

// Published returns what n provides, in an order that does not change.
func (n *Node) Published() []Publication { return n.publicationsFrom(slices.Collect(n.standing)) }

// PublishedSoonest returns at most limit of what n provides, and how many there
// are in all. First come those under attack, then those that are not saved, then
// the soonest to expire.
func (n *Node) PublishedSoonest(limit int) (published []Publication, total int) {
	savedUntil := func(o dht.Owned) int64 {
		switch {
		case o.Attacked:
			return -1
		case !o.Saved || o.Record.IsZero():
			return 0
		}
		return o.Record.Expires().UnixMilli()
	}
	first, total := least(n.standing, limit, func(a, b dht.Owned) int { return cmp.Compare(savedUntil(a), savedUntil(b)) })
	return n.publicationsFrom(first), total
}

// Held returns the live records that n holds for others, but for blocked owners. A holder is not told
// what content they are about, but can test a guess with [Record.Provides].
func (n *Node) Held() []Record { return recordsFrom(slices.Collect(n.live)) }

// Holdings are a page of the records that a node holds for others.
type Holdings struct {
	Records []Record
	// Total is how many there are on all pages.
	Total int
	// Next is the cursor for the next page, or empty if there is none.
	Next string
}

// HeldSoonest returns at most limit of the records that n holds for others, the
// soonest to expire first. The cursor is empty, or the Next of the page before.
// A record that is renewed meanwhile may come twice.
func (n *Node) HeldSoonest(limit int, cursor string) (h Holdings, err error) {
	if limit < 1 {
		return h, invalid(errors.New("a limit must be at least 1"))
	}
	var from expiry
	if _, err := fmt.Sscanf(cursor, expiryFormat, &from.millis, &from.digest); err != nil && cursor != "" {
		return h, invalid(errors.New("the cursor is not one that a list of held records returned"))
	}
	rest := func(yield func(record.Record) bool) {
		for r := range n.live {
			if h.Total++; expiryOf(r).compare(from) > 0 && !yield(r) {
				return
			}
		}
	}
	first, _ := least(rest, min(limit, math.MaxInt-1)+1, func(a, b record.Record) int { return expiryOf(a).compare(expiryOf(b)) })
	if len(first) > limit {
		last := expiryOf(first[limit-1])
		first, h.Next = first[:limit], fmt.Sprintf(expiryFormat, last.millis, last.digest)
	}
	h.Records = recordsFrom(first)
	return h, nil
}

// An expiry is a record's place in the order of HeldSoonest.
type expiry struct {
	millis int64
	digest uint64
}

const expiryFormat = "%x.%x"

func expiryOf(r record.Record) expiry { return expiry{r.Expires().UnixMilli(), r.Digest()} }

func (e expiry) compare(other expiry) int {
	return cmp.Or(cmp.Compare(e.millis, other.millis), cmp.Compare(e.digest, other.digest))
}

// standing yields what n provides.
func (n *Node) standing(yield func(dht.Owned) bool) { n.standingOf(record.Provider, yield) }

// standingOf yields what n says under keys of one kind. The core goes on between strides.
func (n *Node) standingOf(kind record.Kind, yield func(dht.Owned) bool) {
	for from, more := keyspace.Point(0), true; more; runtime.Gosched() {
		more = false
		n.driver.Inspect(func(p *dht.Peer, now time.Time) {
			seen := 0
			for point, o := range p.Owned(from) {
				if seen++; seen > publish.Stride {
					from, more = point, true
					return
				}
				if o.Key.Kind == kind && o.Stands(now) && !yield(o) {
					return
				}
			}
		})
	}
}

// live yields what n holds for others. The core waits meanwhile.
func (n *Node) live(yield func(record.Record) bool) {
	n.driver.Inspect(func(p *dht.Peer, now time.Time) {
		for c := range p.Held() {
			if c.Record.Live(now) && !n.blocked.Has(c.Record.Owner()) && !yield(c.Record) {
				return
			}
		}
	})
}

// least returns the limit values of all that come first, in order, and how many
// values there were. It never holds more than twice the limit.
func least[T any](all iter.Seq[T], limit int, compare func(a, b T) int) (kept []T, total int) {
	trimmed := false
	trim := func() {
		slices.SortStableFunc(kept, compare)
		kept, trimmed = kept[:min(len(kept), max(limit, 0))], true
	}
	for v := range all {
		if total++; limit < 1 || trimmed && compare(v, kept[limit-1]) >= 0 {
			continue
		}
		if kept = append(kept, v); len(kept)/2 == limit {
			trim()
		}
	}
	trim()
	return kept, total
}

func (n *Node) publicationsFrom(owned []dht.Owned) (published []Publication) {
	now := n.Now() // After a sleep that is later than the core knows.
	for _, o := range owned {
		o = o.At(now)
		pub := Publication{
			Key: Key{string(o.Label)}, Offer: Offer{Addresses: multiaddrsFrom(o.Addresses), Lifetime: o.Lifetime, Once: !o.Renew},
			Saved: o.Saved, Owed: o.Owed, Withdrawn: o.Withdraw, Attacked: o.Attacked, Err: o.Err,
		}
		if pub.Name = n.names.Of(pub.Key.String()); !o.Record.IsZero() {
			pub.Record = recordFrom(o.Record)
		}
		published = append(published, pub)
	}
	return published
}

func recordsFrom(signed []record.Record) (records []Record) {
	for _, r := range signed {
		records = append(records, recordFrom(r))
	}
	return records
}
