package tracker

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/recent"
)

// This file takes a client's stops.
//
// If a torrent is resumed before libtorrent has read the answer to its stop, it sends no start. After a failure it
// announces within seconds, but turns to any other tracker of the tier for good. After a success it keeps this tracker,
// and stays away for five minutes. So a stop fails only if its torrent is seen to run. That cannot rule out a resume a
// moment later, so the client is asked again once it has read a success, and the lease is restored if the torrent runs.

const (
	// Stops that come faster than stopRate a second, after a burst, are taken for those of a client that quits.
	stopRate, stopBurst = 1, 100
	// maxKeysKept is for how many leases the key of their start is remembered.
	maxKeysKept = 1024
	// restoredLifetime lasts until libtorrent announces by itself, as it does if the torrent still has this tracker.
	restoredLifetime = libtorrentInterval + time.Minute
)

type stops struct {
	mu   sync.Mutex
	pace *rate.Limiter
	// keys has those with which the latest leases were begun.
	keys recent.Map[[2]string, string]
	// ended has the leases that may yet be restored, each with the place of the last stop. libtorrent sends one from each
	// of its addresses, and only the first finds the lease.
	ended map[[2]string]lease.Held
}

func (s *stops) noteStart(a announce) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keys.Put([2]string{a.hash, a.client}, a.torrent)
}

func (s *stops) noteStop(a announce) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keys.Delete([2]string{a.hash, a.client})
}

func (s *stops) hasKeyOfStart(a announce) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	key, _ := s.keys.Get([2]string{a.hash, a.client})
	return key == a.torrent
}

// keep returns the lease that a stop ends, or that one just before it has ended. drop must follow.
func (s *stops) keep(a announce, current func(announce) (lease.Held, bool)) (lease.Held, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	id := [2]string{a.hash, a.client}
	h, ok := current(a)
	if !ok {
		h, ok = s.ended[id]
	}
	if !ok || !h.At.IsValid() {
		return h, false
	}
	h.Place = max(h.Place, a.place)
	if h.Place == a.place && s.ended[id].Place <= a.place {
		s.ended[id] = h
	}
	return h, true
}

// drop reports whether a's lease was still kept for a, and for no later stop.
func (s *stops) drop(a announce) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	id := [2]string{a.hash, a.client}
	h, ok := s.ended[id]
	if ok && h.Place == a.place {
		delete(s.ended, id)
	}
	return ok && h.Place == a.place
}

// forget is for torrents that have had the tracker taken off.
func (s *stops) forget(keys []lanternway.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.ended, isAmong[lease.Held](keys))
}

// takeStop ends a's lease, unless its client goes on with the torrent, and returns the error to answer with, if any.
func (t *Tracker) takeStop(request timed, a announce, hasHungUp func() bool) error {
	if !slices.Contains(onLibtorrent, a.program) {
		return t.heedStop(request, a)
	}
	h, had := t.stops.keep(a, t.leaseOf)
	runs := make(chan bool, 1)
	if !had {
		h = lease.Held{Key: a.key(), Lease: t.leaseFor(a)}
	}
	go func() { runs <- h.At.IsValid() && t.isSeenToRun(request, h) }()
	err := t.heedStop(request, a)
	switch {
	case err != nil:
		err = fmt.Errorf("%w; %w", err, errStopped)
	case <-runs:
		err = errStopped
	}
	// After a failure the client speaks for itself. The stop from another of its addresses may still be on its way.
	mayBeSilent := had && err == nil && !hasHungUp()
	time.AfterFunc(readTime, func() {
		if mayBeSilent {
			t.restore(a, h)
		}
		t.stops.drop(a)
	})
	return err
}

// heedStop fails if the end of the lease is not on disk in time.
//
// A stop that still waits for its check does not fail. Transmission would repeat it for minutes, and hold back the
// start of a torrent that has been resumed. That start has a later place, and so stands whatever the check finds.
func (t *Tracker) heedStop(request timed, a announce) error {
	var isBelieved atomic.Bool
	stop := beginChange(request, func(ctx context.Context) (time.Duration, error) {
		if t.disprovesStop(ctx, a) {
			t.reviewLater(inquiry{announce: a}, minInterval) // It may have been true, and not yet have taken effect.
			return 0, nil
		}
		isBelieved.Store(true)
		t.stops.noteStop(a)
		t.unproven.take(a, nil)
		t.stop(a.key(), a.client, a.place)
		t.Refusals.Note(nil, a.key())
		return 0, t.leases.Sync(ctx)
	})
	_, err := stop.await(request, answerBy)
	if wasPaused := time.Since(request.arrived) > answerBy+time.Second; wasPaused {
		_, err = stop.await(timed{request, time.Now()}, turnWait) // The disk has yet to have its chance.
	}
	if isBelieved.Load() {
		return err
	}
	return nil
}

// expectStop keeps a lease that the node has ended or has not begun, since libtorrent may yet send a stop that hides a
// resume.
func (t *Tracker) expectStop(h lease.Held) {
	if a, _ := announceOf(h); slices.Contains(onLibtorrent, a.program) {
		t.stops.keep(a, func(announce) (lease.Held, bool) { return h, true })
		time.AfterFunc(changeTime, func() { t.stops.drop(a) })
	}
}

// isSeenToRun makes one try at a handshake, and does not wait for its turn.
func (t *Tracker) isSeenToRun(request timed, h lease.Held) bool {
	ctx, cancel := request.by(turnWait)
	defer cancel()
	h.At = whereToAsk(h)
	a, _ := announceOf(h)
	has, _ := t.room.prove(ctx, a, door.Caller{}, 1)
	return has
}

// restore gives back the lease that a stop has ended, if the torrent runs and its client has said nothing since.
// A magnet link may meanwhile have turned out to be private.
func (t *Tracker) restore(stop announce, h lease.Held) {
	if !h.Public || t.room.ask(h, false) != running || !t.stops.drop(stop) {
		return
	}
	h.Lifetime, h.Slack = restoredLifetime, 0
	h.Shaken = h.Shaken || t.room.manners.at(whereToAsk(h)).hasShakenByTCP.Load()
	if _, _, err := t.leases.Hold(h.Key, h.Lease); err == nil {
		stop.event, stop.isUnanswered = "", true // The client takes itself for unannounced, and would send no other stop.
		t.followUp(stop, true)
	}
}

// stop ends what a client has announced up to the given place.
func (t *Tracker) stop(key lanternway.Key, client string, place uint64) {
	// A client that quits stops every torrent. To withdraw a library and publish it again takes longer than a restart.
	if t.stops.pace.Allow() || !t.leases.ReleaseSoon(key, client, place) {
		t.end(key, client, place)
	}
}
