package door

import (
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/timer"
)

const (
	// Once its readings have taken surveyBurst, a survey may take one part in surveyShare of the time.
	surveyShare, surveyBurst = 20, 5 * time.Millisecond
	// maxOwed bounds the wait for that to 100 ms.
	maxOwed = surveyShare*surveyBurst + 100*time.Millisecond
)

// A survey is a costly question to the system, such as for all of its sockets. Callers share a reading that begins
// after they have asked, so each gets an answer that is as fresh as its own would be. The zero value is ready for use.
type survey[T any] struct {
	mu sync.Mutex
	// next is the reading that has yet to begin.
	next  func() T
	spent timer.Bucket
}

func (s *survey[T]) take(read func() T) T {
	s.mu.Lock()
	if s.next == nil {
		s.next = sync.OnceValue(func() T { return s.run(read) })
	}
	next, owed := s.next, s.spent.Owed(time.Now())
	s.mu.Unlock()
	if owed <= maxOwed { // More is a debt by another clock, as in a test on virtual time.
		time.Sleep(owed - surveyShare*surveyBurst)
	}
	return next()
}

func (s *survey[T]) run(read func() T) T {
	s.mu.Lock()
	s.next = nil
	s.mu.Unlock()
	began := time.Now()
	answer := read()
	s.mu.Lock()
	defer s.mu.Unlock()
	if took := time.Since(began); took > 0 {
		s.spent.Spend(time.Now(), surveyShare*took)
		s.spent.Forgive(time.Now(), maxOwed)
	}
	return answer
}
