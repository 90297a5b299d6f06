// Package alarm wakes a node at its next deadline.
package alarm

import "time"

// An Alarm rings once for each time that it is set for and that passes. It may also ring for nothing.
type Alarm interface {
	// Set replaces any earlier setting. If d is not positive, it rings at once.
	Set(d time.Duration)
	// Serve calls ring whenever it rings, until Close. It keeps to one goroutine, since a new one for each
	// deadline would have to grow its stack again.
	Serve(ring func())
	// Close may wait for a ring that is under way, which therefore must not call it.
	Close()
}

// Portable returns an Alarm that is one of Go's timers, and so goes by virtual time in a test that has it.
func Portable() Alarm {
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	return portable{timer, make(chan struct{})}
}

type portable struct {
	timer  *time.Timer
	closed chan struct{}
}

func (a portable) Set(d time.Duration) { a.timer.Reset(d) }

func (a portable) Serve(ring func()) {
	for {
		select {
		case <-a.closed:
			return
		case <-a.timer.C:
			ring()
		}
	}
}

func (a portable) Close() { close(a.closed) }
