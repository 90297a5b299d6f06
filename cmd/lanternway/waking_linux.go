package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// relaxTimers lets the kernel wake the node a little late. Each datagram rouses the runtime's monitor, which then naps
// 20 µs at a time, and on a virtual machine those naps cost a third of all that a node uses. See journal/threads.md.
func relaxTimers() {
	const slack = 2 * time.Millisecond
	// It is refused in a build with cgo, which costs only time.
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0)
}

// mapInHugePages asks the kernel to map the program's code and constants in huge pages. A node that has just woken
// must look up the address of each page that it touches. All nodes on a machine share those pages. The heap would
// gain as much, but would take a third more memory. See journal/waking.md.
func mapInHugePages() {
	program, err := os.Executable()
	if err != nil {
		return
	}
	mappings, _ := os.ReadFile("/proc/self/maps") // Any failure here costs only time.
	for line := range strings.Lines(string(mappings)) {
		var start, end uintptr
		var access string
		_, _ = fmt.Sscanf(line, "%x-%x %s", &start, &end, &access)
		if strings.HasPrefix(access, "r-") && strings.HasSuffix(line, " "+program+"\n") {
			_, _, _ = syscall.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_COLLAPSE)
		}
	}
}
