// Package watching tells a reader when to look a key up again. docs/watching.md explains the design.
//
// A watcher's lookups leave a token with each holder, which the holder sends back in a notice when it takes a new
// version. A notice only causes an ordinary lookup, so it needs no trust: a false one wastes that lookup, and one
// honest holder's is enough. Between lookups the watcher probes a few holders at a time, at a fixed cost for all its
// watches together. That leaves tokens with new holders, and shows the changes whose notices were lost.
package watching

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// MaxWatches is how many keys one peer may watch. With more, its probes would not keep up with the holders' churn.
const MaxWatches = 4096

// maxKnown is several pages, since those of a large key differ a little from lookup to lookup.
const maxKnown = 5 * wire.MaxLimit

// ErrTooMany refuses a watch beyond those.
var ErrTooMany = fmt.Errorf("it watches %d keys already", MaxWatches)

// A Watcher keeps one peer's watches.
type Watcher struct {
	env     *env.Env
	ep      *rpc.Endpoint
	members *membership.Members
	table   *routing.Table

	byKey map[record.Key]*watch
	byID  map[uint32]*watch
	// unprobed are the watches whose probes are due, and wait for the budget.
	unprobed []*watch
	budget   timer.Bucket
	nextTurn timer.Timer
	// waste limits the lookups that false hints cause.
	waste timer.Bucket
}

// A watch is of one key, for any number of callers.
type watch struct {
	*Watcher
	key record.Key
	// id names the watch in its tokens, and secret makes those. salt keeps the page the same from lookup to lookup.
	id, salt uint32
	secret   uint64
	callers  []*func()
	// known has the newest version of each of the last maxKnown owners that its lookups have seen.
	known []record.Version
	// live is how many records the last page had.
	live int
	hints
	probes
}

// NewWatcher returns a Watcher without watches, which costs nothing.
func NewWatcher(e *env.Env, ep *rpc.Endpoint, members *membership.Members, table *routing.Table) *Watcher {
	w := &Watcher{env: e, ep: ep, members: members, table: table}
	w.nextTurn.Fire = w.probeInTurn
	return w
}

// Watch calls hint whenever key should be looked up again, until stop is called. The caller makes the first lookup
// unasked, and tries again if one fails.
func (ws *Watcher) Watch(key record.Key, hint func()) (stop func(), err error) {
	w := ws.byKey[key]
	if w == nil {
		if len(ws.byKey) == MaxWatches {
			return nil, ErrTooMany
		}
		w = ws.add(key)
	}
	w.callers = append(w.callers, &hint)
	return func() {
		w.callers = slices.DeleteFunc(w.callers, func(caller *func()) bool { return caller == &hint })
		if len(w.callers) == 0 {
			w.end()
		}
	}, nil
}

func (ws *Watcher) add(key record.Key) *watch {
	if ws.byKey == nil {
		ws.byKey, ws.byID = map[record.Key]*watch{}, map[uint32]*watch{}
	}
	w := &watch{Watcher: ws, key: key, salt: ws.env.Rand.Uint32(), secret: ws.env.Rand.Uint64()}
	for w.id == 0 || ws.byID[w.id] != nil {
		w.id = ws.env.Rand.Uint32()
	}
	w.due.Fire, w.expiry.Fire, w.probeDue.Fire = w.heed, w.tellCallers, w.queueProbe
	ws.byKey[key], ws.byID[w.id] = w, w
	return w
}

func (w *watch) end() {
	delete(w.byKey, w.key)
	delete(w.byID, w.id)
	w.unprobed = slices.DeleteFunc(w.unprobed, func(other *watch) bool { return other == w })
	w.env.Stop(&w.due)
	w.env.Stop(&w.expiry)
	w.env.Stop(&w.probeDue)
}

func (w *watch) ended() bool { return len(w.callers) == 0 }

// Begin makes q a lookup for the watch of its key, if there is one. It returns what to call with the answer.
func (ws *Watcher) Begin(q *query.Query) (looked func(query.Answer)) {
	w := ws.byKey[q.Key]
	if w == nil || !q.Watched || q.From.After > 0 {
		return func(query.Answer) {}
	}
	began := ws.env.Now()
	q.From.Salt, q.Token = w.salt, w.tokenFor
	w.lookingUntil = began.Add(query.Deadline)
	w.schedule() // Its caller may leave before it ends, and the others must still be told.
	return func(a query.Answer) {
		w.lookingUntil = time.Time{}
		settled := a.Err == nil || errors.Is(a.Err, query.ErrNotFound)
		if settled && !w.ended() {
			w.looked(began, a)
		}
	}
}

// looked takes the answer of a lookup that has settled.
func (w *watch) looked(began time.Time, a query.Answer) {
	news := w.learn(slices.Concat(a.Dead, a.Records))
	w.live = len(a.Records)
	w.weighHints(began, news)
	if news && len(w.callers) > 1 {
		w.tellCallers() // The others' lookups may have come just too soon, and no hint will now be news.
	}
	w.schedule()
	w.env.Stop(&w.expiry)
	if len(a.Records) > 0 {
		first := slices.MinFunc(a.Records, func(a, b record.Record) int { return a.Expires().Compare(b.Expires()) })
		w.env.Reset(&w.expiry, max(first.Expires().Sub(w.env.Now()), leastGap))
	}
	w.startProbes()
}

// learn takes the versions that a lookup has seen, and reports whether any was news.
func (w *watch) learn(seen []record.Record) (news bool) {
	for _, r := range seen[max(len(seen)-maxKnown, 0):] {
		v := r.Version()
		news = news || !w.knows(v)
		w.known = append(slices.DeleteFunc(w.known, func(had record.Version) bool { return had.Owner == v.Owner }), v)
	}
	w.known = slices.Delete(w.known, 0, max(len(w.known)-maxKnown, 0))
	return news
}

// knows reports whether a lookup has seen v, or a newer version of its owner's.
func (w *watch) knows(v record.Version) bool {
	return slices.ContainsFunc(w.known, func(had record.Version) bool { return had.Owner == v.Owner && had.Seq >= v.Seq })
}

// tokenFor returns the token to leave with a holder. Each has its own, so that none can speak for another.
func (w *watch) tokenFor(holder keyspace.Point) uint64 {
	var input [16]byte
	binary.BigEndian.PutUint64(input[:], w.secret)
	binary.BigEndian.PutUint64(input[8:], uint64(holder))
	sum := sha256.Sum256(input[:])
	return uint64(w.id)<<32 | uint64(binary.BigEndian.Uint32(sum[:]))
}

// Noticed takes a notice that has reached this peer.
func (ws *Watcher) Noticed(m *wire.Notice) {
	if w := ws.byID[uint32(m.Token>>32)]; w != nil && w.tokenFor(m.Holder) == m.Token {
		w.takeHint(m.Holder, m.Version)
	}
}
