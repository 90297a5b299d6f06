package heap

import (
	"math"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

func physicalMemory() int64 {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return math.MaxInt64
	}
	return int64(uint64(info.Totalram) * uint64(info.Unit)) //nolint:unconvert // Totalram has 32 bits on some machines.
}

// useHugePages asks for huge pages for the next size bytes of heap, since many
// kernels give them only on request and the runtime makes none. It reserves the
// addresses without touching them, marks them, and hands them back for reuse.
func useHugePages(size int64) {
	_ = unix.Madvise(make([]byte, min(size, math.MaxInt/2)), unix.MADV_HUGEPAGE) // Without them it is only slower.
	debug.FreeOSMemory()
}

// mostResident returns the most bytes that the process has had in memory.
func mostResident() float64 {
	var usage unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &usage) != nil {
		return mapped()
	}
	return float64(usage.Maxrss) * 1024
}
