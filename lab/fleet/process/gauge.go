//go:build linux

package process

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"sync"

	"github.com/lanternway/lanternway/lab/history"
)

// A Gauge tells how much of the machine this program and its children take. It is safe for concurrent use.
type Gauge struct {
	mu sync.Mutex
	// At the last reading so many ticks had passed on all cores together, and so many had been used.
	passed int64
	used   history.Use
}

// Read returns the use of the cores since the last call, and of memory now, in the units of [history.Strain].
func (g *Gauge) Read(children []*Process) (cpu, memory history.Use) {
	g.mu.Lock()
	defer g.mu.Unlock()
	var used history.Use
	used.Lab, used.Nodes, memory.Lab = useOf(os.Getpid())
	for _, child := range children {
		ticks, _, kib := useOf(child.Pid)
		used.Nodes, memory.Nodes = used.Nodes+ticks, memory.Nodes+kib
	}
	// A child that is being killed is counted in neither way for a moment.
	used.Nodes = max(used.Nodes, g.used.Nodes)

	const system, idle, waitingForDisk, hardInterrupts, softInterrupts, stolen, kinds = 2, 3, 4, 5, 6, 7, 8
	var passed int64
	ticks := numbersAfter("/proc/stat", "cpu ")
	for _, n := range ticks[:kinds] {
		passed += n
	}
	used.All, used.Stolen = passed-ticks[idle]-ticks[waitingForDisk], ticks[stolen]
	used.Kernel, used.Disk = ticks[system], ticks[waitingForDisk]
	used.Interrupts = ticks[hardInterrupts] + ticks[softInterrupts]
	share := func(now, before int64) int64 { return 1000 * (now - before) / max(passed-g.passed, 1) }
	cpu = history.Use{Nodes: share(used.Nodes, g.used.Nodes), Lab: share(used.Lab, g.used.Lab), All: share(used.All, g.used.All)}
	cpu.Stolen = share(used.Stolen, g.used.Stolen)
	cpu.Kernel, cpu.Disk = share(used.Kernel, g.used.Kernel), share(used.Disk, g.used.Disk)
	cpu.Interrupts = share(used.Interrupts, g.used.Interrupts)
	g.passed, g.used = passed, used

	memory.All = numbersAfter("/proc/meminfo", "MemTotal:")[0] - numbersAfter("/proc/meminfo", "MemAvailable:")[0]
	return cpu, history.Use{Nodes: memory.Nodes >> 10, Lab: memory.Lab >> 10, All: memory.All >> 10}
}

// useOf returns the ticks that a process has used, those of its children that have ended, and the KiB that it has in
// memory apart from files.
func useOf(pid int) (own, ended, kib int64) {
	const user, system, childrenUser, childrenSystem = 11, 12, 13, 14
	const resident, files = 1, 2
	stat, pages := numbersAfter(fmt.Sprintf("/proc/%d/stat", pid), ") "), numbersAfter(fmt.Sprintf("/proc/%d/statm", pid), "")
	return stat[user] + stat[system], stat[childrenUser] + stat[childrenSystem], (pages[resident] - pages[files]) * int64(os.Getpagesize()) >> 10
}

// numbersAfter returns the first numbers after a label in one of the kernel's files, and zeros for any that are missing.
func numbersAfter(path, label string) (numbers [16]int64) {
	text, _ := os.ReadFile(path)
	_, text, _ = bytes.Cut(text, []byte(label))
	fields := bytes.Fields(text)
	for i := range min(len(numbers), len(fields)) {
		numbers[i], _ = strconv.ParseInt(string(fields[i]), 10, 64)
	}
	return numbers
}
