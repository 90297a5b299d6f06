package alarm

// Each of Go's timers wakes the runtime's monitor thread as well, which then naps a few times before it sleeps again.
// A timer of the kernel's wakes only the thread that has the work to do. See journal/waking.md.

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Quiet returns the Alarm that takes the least processor time on this system.
func Quiet() Alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return Portable()
	}
	file := os.NewFile(uintptr(fd), "alarm")
	// This fails if the runtime has not been able to watch the file, which would then never ring.
	if err := file.SetReadDeadline(time.Time{}); err != nil {
		file.Close()
		return Portable()
	}
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	return &quiet{file, raw}
}

type quiet struct {
	file *os.File
	raw  syscall.RawConn
}

func (a *quiet) Set(d time.Duration) {
	_ = a.raw.Control(func(fd uintptr) { // It fails only after Close.
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(d, 1)))} // Zero would stop it.
		// An ordinary call would wake the monitor too. This one cannot block, nor fail with a valid time.
		_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// Serve never reads the file. The runtime is told each time that it becomes readable, and Set empties it.
func (a *quiet) Serve(ring func()) {
	_ = a.raw.Read(func(uintptr) (done bool) { // It fails only after Close.
		ring()
		return false
	})
}

func (a *quiet) Close() { a.file.Close() }
