package driver

import (
	"fmt"
	"runtime/debug"
)

// unlockOrDie must be deferred by whoever runs the core. A panic may have left that half changed, and the goroutine may
// be one whose panics are recovered, as those of net/http are. So it keeps the lock, and ends the process from another
// goroutine. All that has been confirmed is on disk, as after a power cut.
func (d *Driver) unlockOrDie() {
	cause := recover()
	if cause == nil {
		d.mu.Unlock()
		return
	}
	report := fmt.Sprintf("%v\n\nunder the core's lock, in %s", cause, debug.Stack())
	go func() { panic(report) }()
	select {}
}
