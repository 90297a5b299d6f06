package tracker

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// A client checks what a peer sends by its hash, so a record that may be out of date is still worth a dial. The tracker
// gives out the peers of a lookup that has not settled, with a warning and a short interval.

// libtorrentBackOff is the longest that libtorrent stays away after a failure, with a margin.
const libtorrentBackOff = 65 * time.Minute

// errLookup is the failure of an announce whose lookup has neither settled nor found a peer.
var errLookup = errors.New("the lookup failed")

// hintsOf returns the records of a lookup whether or not it has settled, and the doubt about them, if any.
// An answer that is cut short has a doubt too, since it may have only the client's own record.
func hintsOf(answer lanternway.Answer, err error) (records []lanternway.Record, doubt error) {
	switch {
	case errors.Is(err, lanternway.ErrNotFound):
		return nil, nil
	case err != nil:
		return lanternway.Unconfirmed(err), err
	case answer.Reason != "":
		return answer.Records, &lanternway.UnsettledError{Reason: answer.Reason, Err: lanternway.ErrTimedOut}
	}
	return answer.Records, nil
}

// unconfirmedWarning marks the peers of a lookup that has a doubt.
func unconfirmedWarning(doubt error) string {
	why := doubt.Error()
	if e, ok := errors.AsType[*lanternway.UnsettledError](doubt); ok {
		why = cmp.Or(e.Reason.Sentence(), why)
	}
	return "these peers are unconfirmed, and there may be more (" + strings.TrimSuffix(why, ".") + ")"
}

// mayBeFailed reports whether a is told of a failed lookup by a failure, and not by a warning. After some failures
// Transmission and libtorrent stay away for longer than a record lives, whatever they are asked. Transmission's
// downloads would have no peer for up to two hours, and a library's seeds are too many for [Tracker.follow].
func (a announce) mayBeFailed() bool {
	return !strings.HasPrefix(a.program, transmission) && (a.downloading || !slices.Contains(onLibtorrent, a.program))
}

// failures has the announces that were last answered with a failure, by hash and client.
type failures struct {
	mu   sync.Mutex
	last map[[2]string]time.Time
}

// noteAnswer takes the outcome of an announce. A client that has had a failure takes itself for unannounced, and sends
// no stop. But it has a lease, so the node follows the torrent by handshakes until it has given another answer.
func (t *Tracker) noteAnswer(a announce, caller door.Caller, failed bool) {
	f, id := &t.failures, [2]string{a.hash, a.client}
	f.mu.Lock()
	defer f.mu.Unlock()
	_, isFollowed := f.last[id]
	if isFollowed || failed {
		t.leases.NoteUnanswered(a.key(), lease.Tracker, a.client, failed) // For [Tracker.resume].
	}
	switch {
	case isFollowed && !failed:
		f.last[id] = time.Time{}
	case isFollowed:
		f.last[id] = time.Now()
	case failed && a.isFromClient() && a.at.IsValid():
		f.last[id], a.at = time.Now(), cmp.Or(a.proofAt, a.at)
		time.AfterFunc(minInterval, func() { t.follow(a, caller) })
	}
}

// follow ends the lease of a torrent that has been stopped, and renews one whose client may be staying away.
func (t *Tracker) follow(a announce, caller door.Caller) {
	f, id := &t.failures, [2]string{a.hash, a.client}
	leases := t.leases.On(a.key(), lease.Tracker)
	at := slices.IndexFunc(leases, isClient(a.client))
	f.mu.Lock()
	failed := f.last[id]
	if at < 0 || failed.IsZero() {
		defer f.mu.Unlock()
		delete(f.last, id)
		return
	}
	f.mu.Unlock()
	a.place = leases[at].Place
	done, _ := t.room.takeLane(context.Background(), a) // It waits for as long as that takes.
	has, isAnswer := t.room.prove(context.Background(), a, caller)
	switch done(); {
	case !has && isAnswer && t.room.manners.at(a.at).hasShaken.Load():
		t.stop(a, a.place)
	case has && slices.Contains(onLibtorrent, a.program) && time.Since(failed) < libtorrentBackOff-t.lifetime/2:
		t.renew(a)
	}
	time.AfterFunc(minInterval, func() { t.follow(a, caller) })
}

// renew holds a's lease again as it is, unless it has been stopped.
func (t *Tracker) renew(a announce) {
	for _, h := range t.leases.On(a.key(), lease.Tracker) {
		if h.Client == a.client {
			h.Slack = h.Lifetime - t.lifetime/2
			_, _, _ = t.leases.Hold(h.Key, h.Lease) // It has its place already.
		}
	}
	t.heedLaterStop(a)
}
