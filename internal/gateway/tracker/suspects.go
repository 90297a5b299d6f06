package tracker

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// auditGap is the least time between two audits. Each reads every lease, and a stranger could ask for any number.
const auditGap = time.Minute

// auditWait is for how long after an audit has begun an announce waits for its first result. libtorrent would not come
// back for five minutes.
const auditWait = 8 * time.Second

// suspects are the keys on which a full tracker has found a lease that its client does not bear out.
type suspects struct {
	mu       sync.Mutex
	byClient map[string][]lanternway.Key
	// complete says that no lease has come unchecked since the last audit began.
	complete, auditing bool
	began, audited     time.Time
}

func (s *suspects) expectMore() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.complete = false
}

func (s *suspects) awaitFirst() {
	isDue := func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.auditing && len(s.byClient) == 0 && time.Since(s.began) < auditWait
	}
	for isDue() {
		time.Sleep(auditWait / 100)
	}
}

// worst returns the client that has most, and how many.
func (s *suspects) worst() (client string, most int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c, keys := range s.byClient {
		if len(keys) > most {
			client, most = c, len(keys)
		}
	}
	return client, most
}

// take returns one of a client's, or the zero key.
func (s *suspects) take(client string) (key lanternway.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	keys := s.byClient[client]
	if len(keys) > 0 {
		key, s.byClient[client] = keys[0], keys[1:]
	}
	if len(keys) == 1 {
		delete(s.byClient, client)
	}
	return key
}

// audit has the leases of a full tracker checked in the background, and reports whether any have yet to be.
func (r *room) audit() bool {
	s := &r.suspects
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.complete && !s.auditing && time.Since(s.audited) >= auditGap {
		s.byClient, s.complete, s.auditing = map[string][]lanternway.Key{}, true, true
		s.began = time.Now()
		go func() {
			r.checkAll()
			s.mu.Lock()
			defer s.mu.Unlock()
			s.auditing, s.audited = false, time.Now()
		}()
	}
	return s.auditing || !s.complete
}

func (r *room) checkAll() {
	byTurn := map[int][]lease.Held{}
	for _, on := range r.leases.ByKey(lease.Tracker) {
		for _, h := range on {
			turn := int(h.At.Port()) % len(r.turns)
			byTurn[turn] = append(byTurn[turn], h)
		}
	}
	var turns sync.WaitGroup
	for _, leases := range byTurn {
		turns.Go(func() {
			for _, h := range leases {
				if h.Standing == lease.Unchecked {
					h.Standing = r.check(context.Background(), h)
				}
				r.note(h, h.Standing)
			}
		})
	}
	turns.Wait()
}

func (r *room) note(h lease.Held, standing lease.Standing) {
	r.leases.Note(h, standing)
	s := &r.suspects
	s.mu.Lock()
	defer s.mu.Unlock()
	switch standing {
	case lease.Unchecked:
		s.complete = false
	case lease.Doubted:
		s.byClient[h.Client] = append(s.byClient[h.Client], h.Key)
	}
}

// dropSuspect ends the leases on one key, all of which are doubted, from the client that has most such. It reports
// whether there was one.
func (r *room) dropSuspect() bool {
	for {
		client, doubted := r.suspects.worst()
		if doubted == 0 {
			return false
		}
		leases := r.leases.On(r.suspects.take(client), lease.Tracker)
		if len(leases) > 0 && !slices.ContainsFunc(leases, func(h lease.Held) bool { return h.Standing != lease.Doubted }) {
			for _, h := range leases {
				r.leases.End(h)
			}
			return true
		}
	}
}
