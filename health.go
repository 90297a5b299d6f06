package lanternway

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/record"
)

const (
	// The outcome of a test lookup stands for anyLasts, and a success that nothing has put in doubt for successLasts.
	// However often a healthy node is asked how it is, it thus makes two more lookups a minute at most.
	successLasts, anyLasts = 30 * time.Second, 2 * time.Second
	// A caller waits until a test lookup is briefWait old if the last outcome may stand in for it, and otherwise fullWait.
	briefWait, fullWait = 250 * time.Millisecond, 3 * time.Second
)

var errTestPending = fmt.Errorf("%w: a test lookup has had no answer for %v", ErrTimedOut, fullWait)

// CheckLookups returns nil if n's lookups work. It looks up a key that nobody provides, which is the hardest
// answer to be sure of. Otherwise the error is [ErrTimedOut], and an [*UnsettledError] once the cause is known.
//
// It takes three seconds at most. A success is reused for half a minute, unless another lookup times out meanwhile.
func (n *Node) CheckLookups(ctx context.Context) error { return n.health.check(ctx, n.testLookup) }

// LastCheck returns the last outcome of [Node.CheckLookups] if that still stands, or else nil. It sends nothing.
func (n *Node) LastCheck() error {
	n.health.mu.Lock()
	defer n.health.mu.Unlock()
	if time.Since(n.health.ended) > successLasts {
		return nil
	}
	return n.health.outcome
}

func (n *Node) testLookup() error {
	result := n.driver.Lookup(context.Background(), dht.Query{Key: record.ProvidersOf([]byte(rand.Text()))}, nil)
	if errors.Is(result.Err, ErrTimedOut) {
		return unsettled(result.Err, cmp.Or(result.Reason, lookup.HoldersSilent))
	}
	if errors.Is(result.Err, ErrBusy) {
		return ErrBusy
	}
	return nil
}

// A healthCheck shares test lookups among its callers. The zero value is ready for use.
type healthCheck struct {
	mu sync.Mutex
	// outcome is that of the last test to have ended. trouble is any sign since then that lookups may fail.
	outcome error
	ended   time.Time
	trouble error
	// running is closed at the end of the test that is under way, and is nil if there is none.
	running chan struct{}
	began   time.Time
}

// doubt keeps the last success from being reused. Its cause is reported if the next test is slow to end.
func (h *healthCheck) doubt(cause dht.Reason) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.trouble = unsettled(ErrTimedOut, cause)
}

func (h *healthCheck) check(ctx context.Context, test func() error) error {
	running, until, meanwhile := h.begin(test)
	if running == nil {
		return meanwhile
	}
	select {
	case <-running:
		h.mu.Lock()
		defer h.mu.Unlock()
		return h.outcome
	case <-time.After(time.Until(until)):
	case <-ctx.Done():
	}
	return meanwhile
}

// begin returns the test to wait for, if the last outcome does not stand, and what to say unless that ends in time.
func (h *healthCheck) begin(test func() error) (running <-chan struct{}, until time.Time, meanwhile error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	age, trusted := time.Since(h.ended), h.outcome == nil && h.trouble == nil
	if age < anyLasts || (trusted && age < successLasts) {
		return nil, time.Time{}, h.outcome
	}
	if h.running == nil {
		h.running, h.began = make(chan struct{}), time.Now()
		go func() { h.end(test()) }()
	}
	standsIn := h.outcome != nil || (trusted && time.Since(h.began) < fullWait)
	if standsIn && age < 3*successLasts {
		return h.running, h.began.Add(briefWait), h.outcome
	}
	return h.running, h.began.Add(fullWait), cmp.Or(h.trouble, errTestPending)
}

func (h *healthCheck) end(outcome error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	close(h.running)
	if errors.Is(outcome, ErrBusy) {
		// The node may be answering all that it can, or be full of lookups that will fail. Only the others show which.
		outcome = cmp.Or(h.trouble, h.outcome)
	}
	h.outcome, h.ended, h.trouble, h.running = outcome, time.Now(), nil, nil
}
