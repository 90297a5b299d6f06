package watching

import (
	"slices"
	"time"
)

// A watch is in doubt while its lookup has failed, or has heard too few holders. In an outage all of a peer's watches
// are, so they take turns to look again, as the budget allows. Each that comes out of doubt lets two more look at once.

// Retry returns how long a caller waits to try a lookup again that has timed out, if it last waited as long as given.
// That is for a passing failure. It is told when to look in any that lasts.
func Retry(last time.Duration) time.Duration {
	return min(max(8*last, 250*time.Millisecond), 6*time.Hour)
}

func (w *watch) isInDoubt() bool {
	return slices.ContainsFunc(w.pages, func(p *page) bool { return w.isShown(p) && (p.failed || p.unsure) })
}

// noteDoubt is for a watch whose lookup has just ended.
func (w *watch) noteDoubt() {
	was := w.leaveDoubted()
	if w.isInDoubt() {
		w.doubted = append(w.doubted, w)
	} else if was {
		w.retryDoubted()
		w.retryDoubted()
	}
}

func (w *watch) leaveDoubted() (was bool) {
	i := slices.Index(w.doubted, w)
	if i >= 0 {
		w.doubted = slices.Delete(w.doubted, i, i+1)
	}
	return i >= 0
}

// longestInDoubt returns the watch whose turn it is to look again, if any.
func (ws *Watcher) longestInDoubt() *watch {
	for _, w := range ws.doubted {
		if w.isInDoubt() { // The others have been told already.
			return w
		}
	}
	return nil
}

func (ws *Watcher) retryDoubted() {
	if w := ws.longestInDoubt(); w != nil {
		w.tellCallers()
	}
}
