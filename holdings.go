package lanternway

import (
	"iter"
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
	// Own is the part of that which [Node.Provide] was given, or nil. Providing it again changes nothing.
	// Announced says that a program on the node's machine has a part, such as a BitTorrent client.
	Own       *Offer
	Announced bool
	// ForVisitors says that only the visitors of the node's public tracker have it.
	ForVisitors bool
	// Record is the last version, or zero if none has been signed yet.
	Record Record
	// Saved reports whether that version is saved, and live unless it is a withdrawal. After a start it is
	// false until the holders have confirmed the version, since the data folder may have come from a backup.
	Saved bool
	// Owed says that the offer has yet to reach its holders. Record may be of an earlier one.
	Owed bool
	// Withdrawn marks a key that the node no longer provides. Only Progress and Withdrawing have those.
	Withdrawn bool
	// Attacked says that the key was under attack at its last publish, and Err why that failed, if it did.
	Attacked bool
	Err      error
}

// Published returns what n provides, in an order that does not change.
func (n *Node) Published() []Publication {
	published, _ := n.Progress(slices.Collect(n.provided))
	return published
}

// PublishedSoonest returns at most limit of what n provides, and how many there
// are in all. First come those under attack, then those that are not saved, then
// the soonest to expire. In a library of over 1,000 keys, that is to within a minute.
func (n *Node) PublishedSoonest(limit int) (published []Publication, total int) {
	var first []dht.Owned
	n.driver.Inspect(func(p *dht.Peer, _ time.Time) { first, total = p.Soonest(limit) })
	return n.publicationsFrom(first), total
}

// Withdrawing returns at most limit of the keys whose withdrawals n has yet to save, and how many there are in all.
// Others may still find those.
func (n *Node) Withdrawing(limit int) (leaving []Publication, total int) {
	var first []dht.Owned
	n.driver.Inspect(func(p *dht.Peer, _ time.Time) { first, total = p.Withdrawing(limit) })
	return n.publicationsFrom(first), total
}

// provided yields the keys that n provides. The core waits only while a stride is gathered.
func (n *Node) provided(yield func(Key) bool) {
	const stride = 8 * publish.Stride
	var keys []Key
	for from, more := keyspace.Point(0), true; more; runtime.Gosched() {
		more, keys = false, keys[:0]
		n.driver.Inspect(func(p *dht.Peer, _ time.Time) {
			seen := 0
			for point, label := range p.Provided(from) {
				seen++
				if seen > stride {
					from, more = point, true
					return
				}
				if len(label) > 0 {
					keys = append(keys, Key{string(label)})
				}
			}
		})
		for _, key := range keys {
			if !yield(key) {
				return
			}
		}
	}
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

func (n *Node) publicationsFrom(owned []dht.Owned) []Publication {
	published := n.namelessFrom(owned)
	for i, p := range published {
		published[i].Name = n.names.Of(p.Key.String())
	}
	return published
}

func (n *Node) namelessFrom(owned []dht.Owned) (published []Publication) {
	now := n.Now() // After a sleep that is later than the core knows.
	for _, o := range owned {
		o = o.At(now)
		pub := Publication{
			Key: Key{string(o.Label)}, Offer: Offer{Addresses: multiaddrsFrom(o.Addresses), Lifetime: o.Lifetime, Once: !o.Renew},
			Saved: o.Saved, Owed: o.Owed, Withdrawn: o.Withdraw, Attacked: o.Attacked, Err: o.Err, Announced: o.Leased,
			ForVisitors: o.ForVisitors,
		}
		if own := o.Own; own != nil {
			pub.Own = &Offer{Addresses: multiaddrsFrom(own.Addresses), Lifetime: own.Lifetime, Once: !own.Renew}
		}
		if !o.Record.IsZero() {
			pub.Record = recordFrom(o.Record)
		}
		published = append(published, pub)
	}
	return published
}

func (n *Node) recordsFrom(signed []record.Record) (records []Record) {
	for _, r := range signed {
		records = append(records, n.foundRecord(r))
	}
	return records
}
