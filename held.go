package lanternway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/wire"
)

// Held returns the live records that n holds for others, but for blocked owners and any that its disk cannot give.
// A holder is not told what content they are about, but can test a guess with [Record.Provides].
// There may be a million, which [Node.HeldSoonest] gives a page at a time.
func (n *Node) Held() []Record {
	records, _ := n.readHeld(slices.Collect(n.live))
	return records
}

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
	_, err = fmt.Sscanf(cursor, expiryFormat, &from.millis, (*uint64)(&from.place.Point), &from.place.Owner)
	if err != nil && cursor != "" {
		return h, invalid(errors.New("the cursor is not one that a list of held records returned"))
	}
	rest := func(yield func(expiry) bool) {
		for e := range n.live {
			h.Total++
			if e.compare(from) > 0 && !yield(e) {
				return
			}
		}
	}
	first, _ := least(rest, min(limit, math.MaxInt-1)+1, expiry.compare)
	if len(first) > limit {
		last := first[limit-1]
		first, h.Next = first[:limit], fmt.Sprintf(expiryFormat, last.millis, uint64(last.place.Point), last.place.Owner)
	}
	h.Records, err = n.readHeld(first)
	return h, err
}

// An expiry is a record's place in the order of HeldSoonest.
type expiry struct {
	millis int64
	place  wire.Place
}

const expiryFormat = "%x.%x.%x"

func (e expiry) compare(other expiry) int {
	return cmp.Or(cmp.Compare(e.millis, other.millis), e.place.Compare(other.place))
}

// The core waits while heldStride copies are gone through, and is asked for readStride records at a time.
const heldStride, readStride = 16_384, 64

// live yields what n holds for others.
func (n *Node) live(yield func(expiry) bool) {
	blocked := n.BlockedTags()
	for rest, more := wire.Everything, true; more; runtime.Gosched() {
		more = false
		n.driver.Inspect(func(p *dht.Peer, now time.Time) {
			seen := 0
			for c := range p.Held(rest) {
				seen++
				if seen > heldStride {
					rest.First, more = c.Place(), true
					return
				}
				shown := c.Live(now) && !blocked[c.Place().Owner]
				if shown && !yield(expiry{c.Expires().UnixMilli(), c.Place()}) {
					return
				}
			}
		})
	}
}

// readHeld returns the records at some places that can be read, and why any cannot.
func (n *Node) readHeld(held []expiry) (records []Record, err error) {
	for some := range slices.Chunk(held, readStride) {
		places := make([]wire.Place, len(some))
		for i, e := range some {
			places[i] = e.place
		}
		read, readErr := n.driver.ReadHeld(context.Background(), places)
		records, err = append(records, n.recordsFrom(read)...), cmp.Or(err, readErr)
	}
	return records, err
}
