package public

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/record"
)

const (
	// maxAge is how long after its lookup began an answer may be given, by the gateway and any caches together.
	maxAge = 10 * time.Second
	// renewAge is the age at which an answer that is asked for is looked up again, so that the visitors of a
	// popular key neither wait nor all begin lookups at once.
	renewAge = 8 * time.Second
	// keptBytes is about the most memory that answers take.
	keptBytes = 128 << 20
)

// A result is the outcome of one lookup. It is shared, so nothing changes it.
type result struct {
	lanternway.Answer
	err error
	// began is when the lookup did, and generation was that of its keys then.
	began      time.Time
	generation uint64
	// expires is when it or the first of its records or addresses ends, by the node's clock.
	expires time.Time

	renewing atomic.Bool
	bodies   [forms]struct {
		sync.Once
		text []byte
	}
}

// reusable reports whether r has records, and nothing about it is in doubt.
func (r *result) reusable() bool { return r.err == nil && len(r.Records) > 0 && r.Reason == "" }

// left returns for how much longer r may be given. now is by the node's clock.
func (r *result) left(now time.Time) time.Duration {
	if !r.reusable() {
		return 0
	}
	return min(maxAge-time.Since(r.began), r.expires.Sub(now))
}

// size estimates the memory that r takes, with its encodings.
func (r *result) size() int {
	size := 1000 + 600*len(r.Ended)
	for _, each := range r.Records {
		size += 800 + 4*len(each.Signed)
		for _, a := range each.Addresses {
			for _, part := range a {
				size += 80 + 4*len(part.Bytes())
			}
		}
	}
	return size
}

// firstEnd returns when the first of records ends, or one of their offers that has yet to at the given time.
// That is maxAge later at most, by the time of day, which unlike the timers goes on while the machine sleeps.
func firstEnd(records []lanternway.Record, now time.Time) time.Time {
	first := now.Round(0).Add(maxAge)
	for _, r := range records {
		if r.Expires.Before(first) {
			first = r.Expires
		}
		signed, err := record.Parse(string(r.Signed))
		if err != nil {
			continue
		}
		for _, c := range signed.Claims() {
			if c.Until.After(now) && c.Until.Before(first) {
				first = c.Until
			}
		}
	}
	return first
}

// kept has the results that may be given again.
type kept struct {
	seed   maphash.Seed
	shards [shards]shelf
}

// A shelf has two generations, and drops the older one whole.
type shelf struct {
	sync.RWMutex
	young, old map[question]*result
	// size is that of young, which was begun at since.
	size  int
	since time.Time
}

func (k *kept) init() { k.seed = maphash.MakeSeed() }

func (k *kept) shelfOf(q question) *shelf { return &k.shards[maphash.Comparable(k.seed, q)%shards] }

func (k *kept) get(q question) *result {
	s := k.shelfOf(q)
	s.RLock()
	defer s.RUnlock()
	return s.get(q)
}

func (s *shelf) get(q question) *result {
	if r := s.young[q]; r != nil {
		return r
	}
	return s.old[q]
}

// put has r take the place of any result that began before it. If r is not reusable, none is left.
func (k *kept) put(q question, r *result) {
	s, size := k.shelfOf(q), r.size()
	s.Lock()
	defer s.Unlock()
	if had := s.get(q); had != nil && had.began.After(r.began) {
		return
	}
	delete(s.young, q)
	delete(s.old, q)
	if !r.reusable() {
		return
	}
	if s.size+size > keptBytes/shards/2 || time.Since(s.since) > maxAge {
		s.young, s.old, s.size, s.since = map[question]*result{}, s.young, 0, time.Now()
	}
	s.young[q] = r
	s.size += size
}
