package replication

import (
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/record"
)

// That a home lacks a copy is a reason to warn its members only if the copy may have been saved. A holder knows that of its own records.
// Of any other it must assume so, though a stranger may have stored it there alone: the owner may have been cut off from most of
// a home that the holder reached all along.

// promised returns the version that the home of a copy must have, if the copy or one that it has replaced may have been saved.
func (c *courier) promised(held *storage.Copy) (record.Version, bool) {
	v := held.Record.Version()
	if held.Record.Owner() == c.env.Self.Key {
		v.Seq = c.Promised(held.Record)
	}
	return v, v.Seq > 0
}

// stranded reports whether a copy may have been saved without its home.
func (c *courier) stranded(held *storage.Copy) bool {
	if held.Record.IsZero() {
		return false
	}
	_, ok := c.promised(held)
	return ok
}
