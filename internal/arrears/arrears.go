// Package arrears remembers who was away when an owner offered its latest records.
// Those who signed instead may all be Sybils, and then nobody else will pass them on.
package arrears

import (
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
)

// MaxKeys bounds the keys that are remembered, and so what a peer gains by coming and going.
const MaxKeys = 32

// maxPeers bounds the peers that are owed one key. It is more than a home has.
const maxPeers = 64

// A Book is one owner's. The zero value owes nothing.
type Book struct {
	debts []debt // the oldest first
}

type debt struct {
	key record.Key
	to  []keyspace.Point
}

// Owe notes that the peer at a position has missed a version under key.
func (b *Book) Owe(key record.Key, to keyspace.Point) {
	i := slices.IndexFunc(b.debts, func(d debt) bool { return d.key == key })
	if i < 0 {
		b.debts = append(b.debts[max(len(b.debts)-MaxKeys+1, 0):], debt{key: key})
		i = len(b.debts) - 1
	}
	if d := &b.debts[i]; !slices.Contains(d.to, to) {
		d.to = append(d.to[max(len(d.to)-maxPeers+1, 0):], to)
	}
}

// Collect returns what the peer at a position is owed, and takes it as paid.
func (b *Book) Collect(by keyspace.Point) (owed []record.Key) {
	for i := range b.debts {
		d := &b.debts[i]
		if j := slices.Index(d.to, by); j >= 0 {
			owed, d.to = append(owed, d.key), slices.Delete(d.to, j, j+1)
		}
	}
	b.debts = slices.DeleteFunc(b.debts, func(d debt) bool { return len(d.to) == 0 })
	return owed
}
