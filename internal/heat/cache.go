package heat

import (
	"math"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/keeper"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// Refresh is how often a hot key is looked up, and MaxAge how old an answer
	// may be, counted from when the first cache in a chain asked the holders. It
	// leaves a third of the promised minute for an update to reach those.
	Refresh, MaxAge = 8 * time.Second, 35 * time.Second
	// cachedPages bounds the pages read in search of one page of live records.
	cachedPages = 4
)

// A Cache is our own answer to a lookup of a hot key. A reader needs as many
// paths to caches as it would to holders, so a stale one convinces nobody.
type Cache struct {
	keeper *keeper.Keeper
	dated  time.Time
	// end is the first tag that it cannot speak for, or 0 if it has every owner.
	end record.Tag

	// since is when the rush for its key began, and by the source whose request began it.
	since time.Time
	by    netip.AddrPort
	// next is when it may be filled again.
	next time.Time
	// While it is filling, read are the records so far, which are as of readAt.
	filling bool
	read    []record.Record
	readAt  time.Time
}

// A Page is what a lookup of one page found.
type Page struct {
	Point   keyspace.Point
	Records []record.Record
	// Next is where the following page starts, or 0.
	Next record.Tag
	// AsOf is when the holders were asked.
	AsOf time.Time
}

// Turn returns how long after the rush for a key began a peer at distance d from it may fill
// its cache. Caches fill from the key outwards, each from those closer than itself, and all
// at once would crush those.
func Turn(d, radius keyspace.Distance, patience time.Duration) time.Duration {
	rings := float64(d) / float64(radius) / innerHomes
	if rings < 1 {
		return 0
	}
	return time.Duration((2 + math.Log2(rings)) * float64(patience) * 3 / 4)
}

// Begin starts a filling, and returns when to read the first page: at once, or in its
// turn if c is new. A peer far out is seldom asked, and by when it finds the key hot its turn
// may be past. The filling after it is due refresh later.
func (c *Cache) Begin(now time.Time, turn, refresh time.Duration) (wait time.Duration) {
	if c.next.IsZero() {
		wait = max(c.since.Add(turn).Sub(now), 0)
	}
	c.filling, c.next = true, now.Add(wait+refresh)
	return wait
}

// Filling reports whether a filling has begun and not ended.
func (c *Cache) Filling() bool { return c.filling }

// Add takes a page, and reports whether the next is wanted. If not, c is filled.
func (c *Cache) Add(now time.Time, page Page) (more bool) {
	if len(c.read) == 0 || page.AsOf.Before(c.readAt) {
		c.readAt = page.AsOf
	}
	c.read = append(c.read, page.Records...)
	lasting := 0
	for _, r := range c.read {
		if r.Live(now.Add(MaxAge)) {
			lasting++
		}
	}
	if page.Next != 0 && lasting < wire.MaxLimit && len(c.read) < cachedPages*wire.MaxLimit {
		return true
	}
	copies := make([]keeper.Copy, len(c.read))
	for i, r := range c.read {
		copies[i] = keeper.Copy{Record: r, Point: page.Point}
	}
	c.keeper, c.dated, c.end = &keeper.Keeper{Cache: true}, c.readAt, page.Next
	c.keeper.Restore(copies)
	c.Stop()
	return false
}

// Stop ends a filling, and leaves c with what it had.
func (c *Cache) Stop() { c.filling, c.read = false, nil }

// Records yields what c has, however old.
func (c *Cache) Records(yield func(record.Record) bool) {
	if c.keeper == nil {
		return
	}
	for held := range c.keeper.All() {
		if !yield(held.Record) {
			return
		}
	}
}

// Answer returns an answer to r that fits in room, or nil if c has none. It does
// not call leads if c is empty or too old.
func (c *Cache) Answer(now time.Time, r Request, leads func() []wire.Lead, room int) *wire.Answer {
	age, wantsOnlyLeads := now.Sub(c.dated), r.Limit == 0 && r.Want > 0
	if c.keeper == nil || age > MaxAge-time.Second || wantsOnlyLeads {
		return nil
	}
	answer, partial := c.keeper.Answer(now, r.Get, r.Point, leads(), room), c.end != 0
	if !answer.Home || partial && len(answer.Page) < r.Limit {
		return nil
	}
	answer.Home, answer.Cached, answer.Age = false, true, int(age/time.Second)+1
	answer.Abridge(r.Get)
	if partial {
		answer.Whole, answer.More = false, true
	}
	return answer
}
