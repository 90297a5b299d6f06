// Package heat keeps a popular key from drowning its holders. A peer watches the keys
// that it is asked for most, caches those that are hot, and rations the bytes that
// any one of them takes. Looking a key up to fill its cache is left to the caller.
package heat

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/limit"
	"github.com/lanternway/lanternway/internal/lookup"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// MaxKeys is how many keys are watched at once.
	MaxKeys = 8
	// A key is hot once it is asked for more than once in each coolDown, and has
	// got hotBy ahead of that. Then one lookup of ours saves more than it costs.
	coolDown, hotBy = 500 * time.Millisecond, 3 * time.Second
	// It is warm by the same measure at these. A peer far out sees about a hundredth
	// of a key's lookups, so by then those near it have caches.
	warmDown, warmBy = 4 * time.Second, 12 * time.Second
	// A holder spends rationRate bytes a second on one key, and up to rationBurst
	// ahead of that. It is most of a slow home uplink.
	rationRate, rationBurst = 90_000, 100 * time.Millisecond
	// The tiers around a key, in homes' worth of peers.
	innerHomes, outerHomes = lookup.Ring, 128
	// bare is the size of an answer that corrects a few versions, and sends no record.
	corrections = 4
	bare        = wire.EmptyAnswerSize + corrections*wire.VersionSize
)

// A Tier is how far from a key an asker stands. The closer, the more others
// lean on it, and the sooner it is served.
type Tier int

// The tiers.
const (
	Distant Tier = iota + 1
	Outer        // close enough to be a cache
	Inner        // a cache that reads from the holders themselves
)

// TierAt returns the tier at distance d from a key whose home has the given radius.
func TierAt(d, radius keyspace.Distance) Tier {
	switch {
	case d/innerHomes < radius:
		return Inner
	case d/outerHomes < radius:
		return Outer
	}
	return Distant
}

// A Request is a Get, and who sent it.
type Request struct {
	*wire.Get
	Point  keyspace.Point
	Asker  record.Tag
	Source netip.AddrPort
	// Tier is the asker's, and Ours our own.
	Tier, Ours Tier
	// Further says that the asker stands further from the key than we do.
	Further bool
}

// MayUseCache reports whether our cache may answer r. Caches lean only on peers
// that are closer, so no two wait for each other.
func (r Request) MayUseCache() bool { return r.Further && r.Tier != Inner }

// A Watch follows the keys that a peer is asked for most often. The zero value is ready.
type Watch struct{ keys [MaxKeys]warmth }

type warmth struct {
	point keyspace.Point
	// debt and interest are run up by requests, and sent by the bytes of answers.
	debt, interest, sent limit.Debt
	// asker is the last, since one who polls is no crowd.
	asker record.Tag
	// since is when the debt began.
	since time.Time
	cache *Cache
}

// Note takes a request for a key whose home is elsewhere. It returns the key's cache
// if it has one. If that is due to be filled, the caller must Begin to.
func (h *Watch) Note(now time.Time, r Request) (c *Cache, due bool) {
	w := h.of(now, r.Point)
	if w.debt.Owed(now) == 0 {
		w.since = now
	}
	if r.Limit > 0 && r.Asker != w.asker && w.debt.Owed(now) < 2*hotBy {
		w.asker = r.Asker
		w.debt.Spend(now, coolDown)
		w.interest.Spend(now, min(warmDown, 2*warmBy-w.interest.Owed(now)))
	}
	// Every peer on a reader's way would be far more caches than there are readers.
	hot := w.debt.Owed(now) > hotBy || r.Hot && r.MayUseCache() && r.Ours == Inner
	switch {
	case !hot || w.point != r.Point:
		return w.cache, false
	case w.cache != nil:
		return w.cache, !w.cache.filling && now.After(w.cache.next)
	case h.kindledBy(now, r.Source):
		return nil, false
	}
	w.cache = &Cache{since: w.since, by: r.Source}
	return w.cache, true
}

// Diverts reports whether r is to be sent to the peers around the key's home before
// its holders. The key is then too warm for those.
func (h *Watch) Diverts(now time.Time, r Request) bool {
	return r.Limit > 0 && r.Tier != Inner && h.Spares(now, r.Point, r.Ours)
}

// Spares reports whether a peer in the given tier should spare the holders at point.
func (h *Watch) Spares(now time.Time, point keyspace.Point, ours Tier) bool {
	return ours != Inner && slices.ContainsFunc(h.keys[:], func(w warmth) bool { return w.point == point && w.interest.Owed(now) > warmBy })
}

// Ration returns as much of answer as r's key can afford. It keeps one key from
// filling a home's uplink, as it would until its caches are filled.
func (h *Watch) Ration(now time.Time, r Request, answer *wire.Answer) *wire.Answer {
	w := h.of(now, r.Point)
	owed := w.sent.Owed(now)
	if owed > rationBurst/2 {
		answer.Leads = nil
	}
	// A bare confirmation is no longer than a refusal.
	if r.Limit > 0 && answer.Size() > bare && owed > time.Duration(r.Tier)*rationBurst {
		// It still tells of news, or a flood would leave only replayers to be heard.
		news := answer.Records[:min(len(answer.Records), corrections)]
		answer = &wire.Answer{Hot: true}
		for _, latest := range news {
			answer.Others = append(answer.Others, latest.Version())
		}
	}
	cost := time.Duration(wire.PingSize+answer.Size()) * time.Second / rationRate
	w.sent.Spend(now, min(cost, 4*rationBurst-owed))
	return answer
}

// Caches returns how many keys have one.
func (h *Watch) Caches() (n int) {
	for _, w := range h.keys {
		if w.cache != nil {
			n++
		}
	}
	return n
}

// of returns the warmth of point, in place of the coldest if it is new.
func (h *Watch) of(now time.Time, point keyspace.Point) *warmth {
	coldest := &h.keys[0]
	for i := range h.keys {
		w := &h.keys[i]
		if w.point == point {
			return w
		}
		if w.owed(now) < coldest.owed(now) {
			coldest = w
		}
	}
	if coldest.inUse(now) {
		return new(warmth) // Or strangers could have us look up key after key.
	}
	*coldest = warmth{point: point}
	return coldest
}

// kindledBy reports whether source began a cache that is still in use. It may begin
// no other meanwhile, or one host could take every place.
func (h *Watch) kindledBy(now time.Time, source netip.AddrPort) bool {
	return slices.ContainsFunc(h.keys[:], func(w warmth) bool { return w.inUse(now) && w.cache.by == source })
}

func (w *warmth) inUse(now time.Time) bool { return w.cache != nil && now.Before(w.cache.next) }

func (w *warmth) owed(now time.Time) time.Duration { return w.interest.Owed(now) + w.sent.Owed(now) }
