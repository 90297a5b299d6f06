// Package watching tells a reader when to look a key up again. docs/watching.md explains the design.
//
// A watch keeps the pages that its callers were given, and has them look again unless holders confirm those. For that
// the watcher probes a few holders at a time, at a fixed cost for all its watches together.
//
// Notices only make that sooner. Lookups and probes leave a token with each holder, which the holder sends back in a
// notice when the page changes. A notice only causes an ordinary lookup, so it needs no trust: a false one wastes that
// lookup, and one honest holder's is enough.
package watching

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/dht/rollcall"
	"github.com/lanternway/lanternway/internal/dht/routing"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

// MaxWatches is how many keys one peer may watch. With more, its probes would not keep up with the holders' churn.
const MaxWatches = 4096

// ErrTooMany refuses a watch beyond those.
var ErrTooMany = fmt.Errorf("it watches %d keys already", MaxWatches)

// A Watcher keeps one peer's watches.
type Watcher struct {
	// Roll tells when the peer may be on the small side of a partition, whose holders would confirm any page.
	Roll *rollcall.Roll

	env     *env.Env
	ep      *rpc.Endpoint
	members *membership.Members
	table   *routing.Table

	byKey map[record.Key]*watch
	byID  map[uint32]*watch
	// unprobed are the watches whose probes are due, and wait for the budget.
	unprobed []*watch
	// doubted are those whose last lookup has left them in doubt, in the order of those lookups.
	doubted []*watch
	// budget is spent by probes, and whole by polls too.
	budget, whole timer.Bucket
	nextTurn      timer.Timer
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
	// round counts how often the callers have been told to look. Pages of earlier rounds are no longer shown.
	round int
	// reconciling says that this round began because the callers had been given different pages.
	reconciling bool
	// noticed says that a notice has come since the last lookup began.
	noticed bool
	// readOn says that the tokens have been left for some later page.
	readOn bool
	// polled says that a poll has yet to settle. Its callers' retries are part of its cost, of which paid is left.
	polled bool
	paid   int
	// pages has the last outcome for each cursor.
	pages []*page
	// expiry tells the callers that a record on a page has expired.
	expiry timer.Timer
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
// unasked, and tries again as [Retry] says if one fails.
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
	w.leaveDoubted()
	w.env.Stop(&w.due)
	w.env.Stop(&w.expiry)
	w.env.Stop(&w.probeDue)
}

func (w *watch) ended() bool { return len(w.callers) == 0 }

// Begin makes q a lookup for the watch of its key, if there is one. It returns what to call with the answer, by when
// cost must be that of the lookup.
func (ws *Watcher) Begin(q *query.Query, cost *rpc.Traffic) (looked func(query.Answer)) {
	w := ws.byKey[q.Key]
	if w == nil || !q.Watched {
		return func(query.Answer) {}
	}
	if q.From.After == 0 {
		q.From.Salt = w.salt
		q.Noticed, w.noticed = w.noticed, false // Holders send few notices, and pace them.
		w.putHintsToTest()
		if q.Noticed {
			w.narrowTokens()
		}
	} else {
		w.readOn = true
	}
	q.Token = w.tokenFor
	w.awaitLookup()
	from, round := q.From, w.round
	return func(a query.Answer) {
		p := pageOf(from, round, a, w.env.Now())
		if w.polled {
			w.chargePoll(max(int(cost.Bytes)-w.paid, 0))
			w.polled, w.paid = p.failed, max(w.paid-int(cost.Bytes), 0)
		}
		if !w.ended() {
			w.looked(p)
		}
	}
}

// narrowTokens has the lookup that now begins leave new tokens, if the callers no longer read on. Changes to the later
// pages would use up the old ones. That lookup must go to the holders, as one does after a notice.
func (w *watch) narrowTokens() {
	if w.readOn && !slices.ContainsFunc(w.pages, func(p *page) bool { return p.After > 0 }) {
		w.secret, w.readOn = w.secret+1, false
	}
}

// awaitLookup holds back hints until a lookup has ended, or should have: its caller may leave before that.
func (w *watch) awaitLookup() {
	w.lookingUntil = w.env.Now().Add(query.Deadline)
	w.schedule()
}

func (w *watch) isLooking() bool { return w.env.Now().Before(w.lookingUntil) }

// forgetUnread drops the pages that the callers have had no need to read again.
func (w *watch) forgetUnread() {
	if !w.isLooking() {
		w.pages = slices.DeleteFunc(w.pages, func(p *page) bool { return !w.isShown(p) })
	}
}

// tellCallers has them all look again.
func (w *watch) tellCallers() {
	w.forgetUnread()
	w.round++
	w.reconciling, w.onCredit = false, false
	w.env.Stop(&w.expiry)
	w.awaitLookup()
	for _, hint := range slices.Clone(w.callers) {
		(*hint)()
	}
}

// looked takes the outcome of a lookup.
func (w *watch) looked(p *page) {
	last := &page{round: -1, failed: true}
	if i := slices.IndexFunc(w.pages, func(had *page) bool { return had.After == p.After }); i >= 0 {
		last = w.pages[i]
	}
	if last.round > p.round {
		return // Its caller has been told to look again.
	}
	w.pages = append(slices.DeleteFunc(w.pages, func(had *page) bool { return had == last }), p)
	w.lookingUntil = time.Time{}
	foretold := false
	if !p.failed && !p.same(last) {
		foretold = w.weighHints()
		clear(w.spent[:])
	}
	w.schedule()
	w.awaitExpiry()
	w.startProbes()
	w.noteDoubt()
	if w.isShown(last) && len(w.callers) > 1 {
		w.reconcile(last, p, foretold)
	}
}

// reconcile is for a page that takes the place of one which another caller may still show. If they differ, all look
// again. But the full pages of a large key may differ at every lookup. So unless a hint has foretold the difference,
// those cause that only once in a row.
func (w *watch) reconcile(last, p *page, foretold bool) {
	byChance := !foretold && !p.isLast() && !last.isLast()
	tooOften := w.pace.Owed(w.env.Now()) > burst*steadyGap
	switch {
	case p.same(last):
		p.unprovable = p.unprovable || last.unprovable
	case w.reconciling && (byChance || tooOften):
		p.unprovable = true
	default:
		w.tellCallers()
		w.reconciling = true
		w.pace.Spend(w.env.Now(), steadyGap)
	}
}

func (w *watch) awaitExpiry() {
	w.env.Stop(&w.expiry)
	for _, p := range w.pages {
		left := max(p.expires.Sub(w.env.Now()), leastGap)
		sooner := !w.expiry.Running() || left < w.env.Left(&w.expiry)
		if w.isShown(p) && len(p.live) > 0 && sooner {
			w.env.Reset(&w.expiry, left)
		}
	}
}

func (w *watch) isShown(p *page) bool { return p.round == w.round }

// knows reports whether the last lookups have seen v, or a newer version of its owner's.
func (w *watch) knows(v record.Version) bool {
	return slices.ContainsFunc(w.pages, func(p *page) bool { return p.knows(v) })
}

// shows reports whether the last lookups have returned a record of owner's.
func (w *watch) shows(owner record.Tag) bool {
	return slices.ContainsFunc(w.pages, func(p *page) bool { return p.live.have(owner) })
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
	if w := ws.byID[uint32(m.Token>>32)]; w != nil && w.tokenFor(m.Holder) == m.Token && !w.isOld(m.Version) {
		w.noticed = true
		w.takeHint(m.Holder, m.Version)
	}
}
