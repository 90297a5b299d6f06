package main

import (
	"syscall"
	"time"
)

// relaxTimers lets the kernel wake the node a little late. Each datagram rouses the runtime's monitor, which then naps
// 20 µs at a time, and on a virtual machine those naps cost a third of all that a node uses. See journal/threads.md.
func relaxTimers() {
	const slack = 2 * time.Millisecond
	// It is refused in a build with cgo, which costs only time.
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0)
}
