package watching

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// A holder keeps maxTokens, which take about 3 MB, and tokensEach for one key. Other watchers have their probes.
	maxTokens, tokensEach = 16384, 256
	// A token lasts for lease, or for so many notices. The lookup that one of those causes leaves it again.
	lease, noticesEach = 12 * time.Hour, 3
	// The first atOnce watchers of a key are told at once, and the others keyGap apart, so that the key does not turn hot.
	atOnce, keyGap = 20, 25 * time.Millisecond
	// All of a holder's notices are noticeGap apart after a burst, which takes under half of the usual upload cap.
	noticeGap, noticeBurst = 10 * time.Millisecond, 40
	// rivals is how many tokens are drawn when one has to make room.
	rivals = 4
)

// A Register keeps the tokens that watchers have left with a holder, and sends them back when their keys change.
type Register struct {
	// Answer, if set, returns what the holder says to a Get. A watcher then hears only of changes to its pages.
	Answer func(*wire.Get) *wire.Answer

	env  *env.Env
	send func(*wire.Notice)

	all     []*token
	byPoint map[keyspace.Point][]*token
	// held counts the tokens of each watcher.
	held map[identity.ID]int
	// owed are the tokens whose notices have not been sent, in order of when they are due.
	owed  []*token
	pace  timer.Bucket
	timer timer.Timer
}

type token struct {
	watcher identity.ID
	point   keyspace.Point
	value   uint64
	left    time.Time
	interest
	// index is its place in Register.all, and sent counts its notices.
	index, sent int
	// due is zero unless it is owed a notice of version.
	due     time.Time
	version record.Version
}

// NewRegister returns an empty Register, whose notices go to send.
func NewRegister(e *env.Env, send func(*wire.Notice)) *Register {
	r := &Register{env: e, send: send}
	r.timer.Fire = r.sendDue
	return r
}

// Take keeps the token that get has, if any. A watcher needs an ID with work, and can push out only tokens drawn at
// random.
func (r *Register) Take(q *rpc.Inquiry, get *wire.Get) {
	if get.Watch == 0 {
		return
	}
	watcher, others := q.From(), r.byPoint[get.Point]
	if i := slices.IndexFunc(others, func(t *token) bool { return t.watcher == watcher }); i >= 0 {
		if others[i].value != get.Watch {
			others[i].interest = interest{}
		}
		others[i].value, others[i].left, others[i].sent = get.Watch, r.env.Now(), 0
		r.noteInterest(others[i], get)
		return
	}
	if r.held[watcher] == 0 && !r.env.HasWorked(watcher) {
		return
	}
	switch {
	case r.held == nil:
		r.held, r.byPoint = map[identity.ID]int{}, map[keyspace.Point][]*token{}
	case len(others) == tokensEach:
		r.drop(others[r.env.Rand.IntN(len(others))])
	case len(r.all) == maxTokens:
		r.drop(r.leastDeserving())
	}
	t := &token{watcher: watcher, point: get.Point, value: get.Watch, left: r.env.Now(), index: len(r.all)}
	r.all, r.byPoint[t.point] = append(r.all, t), append(r.byPoint[t.point], t)
	r.held[watcher]++
	r.noteInterest(t, get)
	if old := r.all[r.env.Rand.IntN(len(r.all))]; r.env.Since(old.left) > lease {
		r.drop(old)
	}
}

// leastDeserving draws a few tokens, and returns one that has lapsed or else that of the watcher who has the most.
func (r *Register) leastDeserving() (worst *token) {
	for range rivals {
		t := r.all[r.env.Rand.IntN(len(r.all))]
		if r.env.Since(t.left) > lease {
			return t
		}
		if worst == nil || r.held[t.watcher] > r.held[worst.watcher] {
			worst = t
		}
	}
	return worst
}

func (r *Register) drop(t *token) {
	last := r.all[len(r.all)-1]
	r.all[t.index], last.index = last, t.index
	r.all = slices.Delete(r.all, len(r.all)-1, len(r.all))
	isIt := func(other *token) bool { return other == t }
	r.byPoint[t.point] = slices.DeleteFunc(r.byPoint[t.point], isIt)
	if len(r.byPoint[t.point]) == 0 {
		delete(r.byPoint, t.point)
	}
	r.held[t.watcher]--
	if r.held[t.watcher] == 0 {
		delete(r.held, t.watcher)
	}
	if !t.due.IsZero() {
		r.owed = slices.DeleteFunc(r.owed, isIt)
	}
}

// Changed takes a version that the holder has just stored at point. All holders tell a key's watchers in the same
// order, so that they come to look no faster than one holder tells them.
func (r *Register) Changed(point keyspace.Point, version record.Version) {
	tokens := slices.DeleteFunc(slices.Clone(r.byPoint[point]), func(t *token) bool { return !t.includes(version.Owner) })
	turn := func(t *token) uint64 { return keyspace.Mix(uint64(t.watcher.Position) ^ version.Seq) }
	slices.SortFunc(tokens, func(a, b *token) int { return cmp.Compare(turn(a), turn(b)) })
	for i, t := range tokens {
		t.version = version
		if !t.due.IsZero() || r.env.Since(t.left) > lease {
			continue
		}
		t.due = r.env.Now().Add(time.Duration(max(i-atOnce+1, 0)) * keyGap)
		at := sort.Search(len(r.owed), func(i int) bool { return r.owed[i].due.After(t.due) })
		r.owed = slices.Insert(r.owed, at, t)
	}
	if len(tokens) > 0 {
		r.env.Reset(&r.timer, 0)
	}
}

func (r *Register) sendDue() {
	for len(r.owed) > 0 {
		t, now := r.owed[0], r.env.Now()
		if wait := max(t.due.Sub(now), r.pace.Owed(now)-noticeBurst*noticeGap); wait > 0 {
			r.env.Reset(&r.timer, wait)
			return
		}
		r.pace.Spend(now, noticeGap)
		r.owed, t.due, t.sent = r.owed[1:], time.Time{}, t.sent+1
		if t.sent == noticesEach {
			r.drop(t)
		}
		r.send(&wire.Notice{Watcher: t.watcher, Token: t.value, Holder: r.env.Self.Position, Version: t.version})
	}
}
