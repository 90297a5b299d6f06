package tracker

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/recent"
)

// Requests that have waited together are handled in any order, so a stop and an announce go by their places, as from [door.PlaceOf].

// Stops that come faster than stopRate a second, after a burst, are taken for those of a client that quits.
const stopRate, stopBurst = 1, 100

// stops has the places of the latest stops.
type stops struct {
	mu     sync.Mutex
	places recent.Map[[2]string, uint64]
	pace   *rate.Limiter
	// keys has those with which the latest leases were begun.
	keys recent.Map[[2]string, string]
}

func (s *stops) noteStart(a announce) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keys.Put([2]string{a.hash, a.client}, a.torrent)
}

func (s *stops) hasKeyOfStart(a announce) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	key, _ := s.keys.Get([2]string{a.hash, a.client})
	return key == a.torrent
}

// note takes a request, and returns the place of the last stop for its torrent and client.
func (s *stops) note(a announce) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	whose := [2]string{a.hash, a.client}
	last, _ := s.places.Get(whose)
	if a.event == "stopped" && a.place > last {
		last = a.place
		s.places.Put(whose, last)
	}
	return last
}

// takeStop ends a's lease, unless its client goes on with the torrent. It fails if the end is not on disk in time.
//
// A stop that still waits for its check does not fail. Transmission would repeat it for minutes, and hold back the
// start of a torrent that has been resumed. That start has a later place, and so stands whatever the check finds.
func (t *Tracker) takeStop(request timed, a announce) error {
	var isBelieved atomic.Bool
	stop := beginChange(request, func(ctx context.Context) (time.Duration, error) {
		if t.disprovesStop(ctx, a) {
			return 0, nil
		}
		isBelieved.Store(true)
		t.unproven.take(a, nil)
		t.stop(a, t.stops.note(a))
		t.Refusals.Note(nil, a.key())
		return 0, t.leases.Sync(ctx)
	})
	if _, err := stop.await(request, answerBy); isBelieved.Load() {
		return err
	}
	return nil
}

// heedLaterStop ends the lease that a has just taken, if a stop has overtaken it.
func (t *Tracker) heedLaterStop(a announce) {
	if stopped := t.stops.note(a); stopped > a.place {
		t.stop(a, stopped)
	}
}

// stop ends what a's client has announced before the given place.
func (t *Tracker) stop(a announce, place uint64) {
	// A client that quits stops every torrent. To withdraw a library and publish it again takes longer than a restart.
	if !t.stops.pace.Allow() && t.leases.ReleaseSoon(a.key(), a.client, place) {
		return
	}
	t.leases.ReleaseBefore(a.key(), lease.Tracker, a.client, place)
	if !t.hasLease(a) {
		t.starved.end(a.hash, a.client)
	}
}
