package lease

import (
	"cmp"
	"context"
	"encoding/json"
	"math/bits"
	"strings"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/ledger"
	"github.com/lanternway/lanternway/internal/record"
)

// A BitTorrent client announces each torrent every quarter of an hour. A record that is to run out soon after the last
// announce must be published about as often, which a home's line cannot do for a library. So a library's leases are
// long, an announce is only noted in memory, and the node withdraws the leases that are no longer asked for.

const (
	// LibraryKeys is how many keys a door may have before they count as a library.
	LibraryKeys = 1000
	// A long lease lasts longLifetime, and is published anew by an announce in its last longMargin.
	longLifetime, longMargin = 24 * time.Hour, 2 * time.Hour
	// Silence ends a long lease. It lets a client miss one announce, and leaves the rest of AnnounceLifetime for the
	// withdrawals.
	Silence = 32 * time.Minute
	// restartTime is how long a client that has stopped a whole library is given to start again.
	restartTime = 5 * time.Minute
	// roundTime is the time between two looks for such leases. Silence is counted in rounds, so a sleep adds nothing.
	roundTime = 30 * time.Second
)

// HasLibrary reports whether a door has more than LibraryKeys.
func (t *Table) HasLibrary(d Door) bool { return t.keys(d) > LibraryKeys }

// IsFull reports whether a door takes no more keys.
func (t *Table) IsFull(d Door) bool { return t.keys(d) >= t.MaxKeys[d] }

func (t *Table) keys(d Door) (count int) {
	t.use(func(b ledger.Book, _ time.Time) { count = b.LeasedKeys(d.writer()) })
	return count
}

// Long returns l as a lease that ends after a Silence, while [Table.EndSilent] runs. It is for the tracker.
func (l Lease) Long() Lease {
	l.Lifetime, l.Slack = longLifetime, longLifetime-longMargin
	return l
}

func (l Lease) isLong() bool { return l.Door == Tracker && l.Lifetime == longLifetime }

// ReleaseSoon is like [Table.ReleaseBefore] for a seed's long lease, but leaves its client some minutes to ask again.
// It reports whether there was one. Call Sync before telling the client.
func (t *Table) ReleaseSoon(key lanternway.Key, client string, place uint64) (found bool) {
	t.use(func(b ledger.Book, now time.Time) {
		t.noteEnd(holder{key, Tracker, client}, place)
		for _, h := range leasesIn(b.Row(recordKey(key)), Tracker) {
			isMeant := h.Client == client && h.Place <= place
			if isMeant && h.isLong() && !h.Partial {
				h.Key, found = key, true
				amend(b, h, func(h *Held) { h.stopped = cmp.Or(h.stopped, now.UnixMilli()) })
			}
		}
	})
	return found
}

// EndSilent ends the long leases that have not been asked for in a Silence, or have stayed stopped, until ctx ends.
// An announce is noted only in memory, so a start begins the Silence anew, but for what keepSilence has written.
func (t *Table) EndSilent(ctx context.Context) {
	for rounds := time.Tick(roundTime); ; {
		select {
		case <-ctx.Done():
			return
		case <-rounds:
		}
		round := t.round.Add(1)
		isSilent := func(o ledger.Offer, now time.Time) bool {
			m, _ := o.Memo.(memo)
			n := endingIn(o)
			hasStayedStopped := n.Stopped != 0 && now.Sub(time.UnixMilli(n.Stopped)).Abs() > restartTime
			isOver := time.Duration(round-m.round+n.Quiet)*roundTime > Silence || hasStayedStopped
			return o.Lifetime > AnnounceLifetime && o.Live(now) && isOver
		}
		if t.keys(Tracker) > 0 {
			t.visit(Tracker, isSilent, func(b ledger.Book, key record.Key, _ time.Time) {
				endOffers(b, key, Tracker, isSilent)
			})
			t.keepSilence(round)
		}
	}
}

// keepSilence writes down for how long the clients have been silent that have not been heard since the start. It does
// so each time that the rounds have doubled, so that at least half of a run counts after the next start.
func (t *Table) keepSilence(round int32) {
	if round < 2 || bits.OnesCount32(uint32(round)) > 1 {
		return
	}
	isUnheard := func(o ledger.Offer, now time.Time) bool {
		_, isHeard := t.heard.Load(o.Client)
		return o.Lifetime > AnnounceLifetime && o.Live(now) && !isHeard
	}
	t.visit(Tracker, isUnheard, func(b ledger.Book, key record.Key, now time.Time) {
		leases := leasesIn(b.Row(key), Tracker)
		for i, o := range offersOf(leases) {
			if h := &leases[i]; isUnheard(o, now) {
				h.quiet, h.round = h.quiet+round-h.round, round
			}
		}
		if len(leases) > 0 {
			_ = b.Change(key, func(row *ledger.Row, _ ledger.Date) { row.Amend(record.Tracker, offersOf(leases)) })
		}
	})
}

// endingIn returns a lease's note if that has a stop or a silence. Few do, and to decode all of a library's would hold
// the node up.
func endingIn(o ledger.Offer) (n note) {
	if strings.Contains(o.Note, `"stopped":`) || strings.Contains(o.Note, `"quiet":`) {
		_ = json.Unmarshal([]byte(o.Note), &n) // A damaged note says nothing.
	}
	return n
}
