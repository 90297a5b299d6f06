package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/lanternway/lanternway/internal/devnet"
)

// cpuTime returns the user and system time that all nodes have used.
func cpuTime(nodes []devnet.Node) (total time.Duration, err error) {
	const tick = 10 * time.Millisecond
	for _, n := range nodes {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", n.PID))
		if err != nil {
			return 0, err
		}
		// The times are the 12th and 13th fields after the name, which may have spaces.
		for _, field := range strings.Fields(string(stat[strings.LastIndexByte(string(stat), ')')+1:]))[11:13] {
			ticks, err := strconv.Atoi(field)
			if err != nil {
				return 0, err
			}
			total += time.Duration(ticks) * tick
		}
	}
	return total, nil
}

// runTime is cpuTime for one process, to the nanosecond. Go never ends a thread, so none is left out.
func runTime(pid int) (total time.Duration) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", pid)) // Only a bad pattern fails.
	for _, path := range threads {
		var ran time.Duration
		text, _ := os.ReadFile(path) // If the node has died, its calls show that.
		_, _ = fmt.Sscan(string(text), &ran)
		total += ran
	}
	return total
}

// privateMiB returns the memory that a process shares with no other.
func privateMiB(pid int) (float64, error) { return sumMiB(pid, "smaps_rollup", "Private_") }

// anonymousMiB is privateMiB for a process that is the only one to run its program. It
// leaves out the program's text, which nodes would otherwise share.
func anonymousMiB(pid int) (float64, error) { return sumMiB(pid, "smaps_rollup", "Anonymous") }

// peakMiB returns the most memory that a process has ever had, its program's text included.
func peakMiB(pid int) (float64, error) { return sumMiB(pid, "status", "VmHWM") }

// writtenBytes returns how much a process has caused to be written to disks.
func writtenBytes(pid int) (float64, error) { return sumOf(pid, "io", "write_bytes") }

func sumMiB(pid int, file, prefix string) (float64, error) {
	kib, err := sumOf(pid, file, prefix)
	return kib / 1024, err
}

func sumOf(pid int, file, prefix string) (sum float64, err error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	for line := range strings.Lines(string(text)) {
		var name string
		var number float64
		if _, err := fmt.Sscan(line, &name, &number); err == nil && strings.HasPrefix(name, prefix) {
			sum += number
		}
	}
	return sum, err
}
