package routes

import (
	"sync"
	"time"
)

const (
	// settleTime is how long after a change the Table is read once more. The kernel tells of a link that has gone before
	// it has removed that link's routes.
	settleTime = 500 * time.Millisecond
	// changeGap is the least time between two reports of a change, since a VPN may add thousands of routes.
	changeGap = 50 * time.Millisecond
)

// A Watcher keeps a Table up to date, and reads it only when the system says that it has changed. It is safe for
// concurrent use. The zero Watcher reads it each time.
type Watcher struct {
	// events is nil where the system does not tell of changes.
	events   *subscription
	onChange func()

	mu    sync.Mutex
	table *Table
}

// Watch returns a Watcher that calls onChange, which must not block, when its Table may have changed. Systems other
// than Linux do not tell of that, so there it is never called.
func Watch(onChange func()) *Watcher {
	w := &Watcher{onChange: onChange}
	if events, err := subscribe(); err == nil {
		w.events = events
		go func() {
			for events.await() == nil {
				onChange()
				time.Sleep(changeGap)
			}
		}()
	}
	return w
}

// Table returns the machine's, with every change that was made before the call.
func (w *Watcher) Table() (*Table, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.events == nil {
		return Read()
	}
	hasChanged := w.events.drain()
	if hasChanged {
		w.onChange() // This call has taken the news from whoever waits for it.
	} else if w.table != nil {
		return w.table, nil
	}
	t, err := Read()
	w.table = t
	if err != nil {
		w.table = nil
	} else if hasChanged {
		time.AfterFunc(settleTime, func() { w.expire(t) })
	}
	return t, err
}

func (w *Watcher) expire(t *Table) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.table == t {
		w.table = nil
		w.onChange()
	}
}

// Close ends w's work.
func (w *Watcher) Close() {
	if w.events != nil {
		w.events.close()
	}
}
