// Package refusal remembers what a node was asked to publish and did not.
//
// A program that is refused seldom tells its user: a BitTorrent client keeps the warning in a column that is hidden by
// default, and Kubo only logs it. So each gateway notes its refusals in a [Log], and the status, the page and the
// metrics show them.
package refusal

import (
	"fmt"
	"maps"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/zeebo/xxh3"

	"github.com/lanternway/lanternway"
)

const (
	// maxKeys is how many refused keys a Log tells apart, in about 2 MB. Further refusals count only in the totals.
	maxKeys = 1 << 16
	// briefly is how long a refusal is shown if its cause passes by itself, or if it names no key.
	briefly = 10 * time.Minute
)

// A Log has the refusals of one gateway. It is safe for concurrent use.
type Log struct {
	gateway  string
	lifetime time.Duration
	began    time.Time

	mu sync.Mutex
	// standing has the last refusal of each key, by the key's hash.
	standing map[uint64]refusal
	// swept is when those that were over were last dropped, since began.
	swept time.Duration
	// history has an entry for each of the reasons.
	history []history
	// changed says that standing is not as it was saved, at savedAt.
	changed bool
	savedAt time.Duration
}

type refusal struct {
	reason int
	// until is the time since the Log began at which it is over.
	until time.Duration
}

type history struct {
	total uint64
	last  string
}

// A Tally counts a gateway's refusals for one reason.
type Tally struct {
	Gateway string
	Reason
	// Keys is how many keys are still unpublished for that reason. All requests that named none count as one.
	Keys int
	// Total is how many refusals there have been since the node started.
	Total uint64
	// Last is what the last caller was told.
	Last string
}

// NewLog returns an empty Log. A refusal is shown until its key is accepted, or else for lifetime. That should be
// longer than the gateway's programs wait before they ask again.
func NewLog(gateway string, lifetime time.Duration) *Log {
	return &Log{
		gateway: gateway, lifetime: lifetime, began: time.Now(),
		standing: map[uint64]refusal{}, history: make([]history, len(reasons)),
	}
}

// Note takes the outcome of a request to publish keys. If err is nil they were accepted or are no longer wanted, and
// their earlier refusals are over. A request that could not be read has no keys.
func (l *Log) Note(err error, keys ...lanternway.Key) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		for _, key := range keys {
			if _, refused := l.standing[hashOf(key)]; refused {
				delete(l.standing, hashOf(key))
				l.changed = true
			}
		}
		return
	}
	reason, now := reasonOf(err), time.Since(l.began)
	until := now + l.lifetime
	if reasons[reason].passes || len(keys) == 0 {
		until = now + min(briefly, l.lifetime)
	}
	if len(keys) == 0 {
		keys = []lanternway.Key{{}}
	}
	l.history[reason].total += uint64(len(keys))
	l.history[reason].last = plain(err)
	if now-l.swept > briefly {
		l.sweep(now)
	}
	for _, key := range keys {
		l.put(hashOf(key), refusal{reason, until})
	}
}

func (l *Log) put(hash uint64, r refusal) {
	old, known := l.standing[hash]
	if !known && len(l.standing) >= maxKeys {
		return
	}
	l.standing[hash] = r
	// A program that only asks again is not worth a write each time.
	stale := time.Since(l.began)-l.savedAt > l.lifetime/4
	l.changed = l.changed || !known || old.reason != r.reason || stale
}

func hashOf(key lanternway.Key) uint64 { return xxh3.Hash(key.Multihash()) }

// plain makes an error safe to show, since it may quote a stranger whose words could steer a terminal.
func plain(err error) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, fmt.Sprintf("%.300s", err))
}

// Tallies returns a Tally for each reason for which there has been a refusal, in an order that does not change.
func (l *Log) Tallies() (tallies []Tally) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sweep(time.Since(l.began))
	keys := make([]int, len(reasons))
	for _, r := range l.standing {
		keys[r.reason]++
	}
	for i, h := range l.history {
		if h.total > 0 || keys[i] > 0 {
			tallies = append(tallies, Tally{l.gateway, reasons[i].Reason, keys[i], h.total, h.last})
		}
	}
	return tallies
}

func (l *Log) sweep(now time.Duration) {
	l.swept = now
	maps.DeleteFunc(l.standing, func(_ uint64, r refusal) bool { return r.until <= now })
}
