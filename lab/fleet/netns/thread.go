//go:build linux

package netns

import (
	"fmt"
	"runtime"

	"golang.org/x/sys/unix"
)

// A Thread is alone in a network namespace, for a program that needs several. The sockets and processes that it makes
// are born inside.
type Thread struct {
	// ID names the namespace to commands such as "ip link".
	ID   int
	work chan func()
}

// NewThread makes a namespace with its loopback interface up, which takes root. The thread ends when end is closed.
func NewThread(end <-chan struct{}) (*Thread, error) {
	t, entered := &Thread{work: make(chan func())}, make(chan error)
	go func() {
		runtime.LockOSThread() // It stays locked, so no other goroutine ever runs inside.
		t.ID = unix.Gettid()
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			entered <- fmt.Errorf("cannot make a network namespace: %w", err)
			return
		}
		entered <- raiseLoopback()
		for {
			select {
			case f := <-t.work:
				f()
			case <-end:
				return
			}
		}
	}()
	return t, <-entered
}

// Do calls f inside the namespace. Goroutines that f starts are outside, but the sockets that it opens stay inside
// wherever they are used.
func (t *Thread) Do(f func()) {
	done := make(chan struct{})
	t.work <- func() {
		defer close(done)
		f()
	}
	<-done
}
