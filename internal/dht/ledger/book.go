package ledger

import (
	"iter"
	"net/netip"

	"github.com/lanternway/lanternway/internal/record"
)

// A Book is a ledger as a gateway sees it. Its rows must be changed only through Change, and not during a loop.
type Book interface {
	Setting() Setting
	// Row returns the row under key, or an empty one.
	Row(key record.Key) *Row
	// Leased yields the rows that have leases, and Mixed those that are [Row.Mixed].
	Leased() iter.Seq2[record.Key, *Row]
	Mixed() iter.Seq[*Row]
	// LeasedKeys counts the rows in which a gateway has a lease that has not run out.
	LeasedKeys(gateway record.Writer) int
	// Settled reports whether the version under key says what it should, and readers get it.
	Settled(key record.Key) bool
	// Change has the row under key changed, written down and published. date is for a new word.
	// It fails if the row is new and the ledger is full.
	Change(key record.Key, change func(row *Row, date Date)) error
	// Permit lets the leases of a source be published for as long as the node has no public IP but those given.
	// With none they are suspended. Until it is first called after a start, they are undecided.
	Permit(source string, ips []netip.Addr)
}
