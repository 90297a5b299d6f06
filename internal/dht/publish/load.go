package publish

import "time"

// A load is what the calls in progress ask of the upload cap. The scheduler judges its queue by how quickly that has
// moved, and so knows nothing of a burst that has only just come.
type load struct {
	calls int
	// extra is about how much more than usualCall the latest saved calls have each sent.
	extra int
}

const (
	// usualCall is about what a call sends, in bytes.
	usualCall = 2 * offerBytes
	// loadMemory is over about how many calls that is measured.
	loadMemory = 32
)

// ended takes the end of a call, and what it has sent.
func (l *load) ended(saved bool, sent int) {
	l.calls--
	if saved {
		l.extra += (sent - usualCall - l.extra) / loadMemory
	}
}

// Delay returns how long the upload cap needs for the calls in progress.
func (p *Publisher) Delay() time.Duration {
	return time.Duration(p.load.calls) * p.Finder.Endpoint.Takes(usualCall+p.load.extra)
}
