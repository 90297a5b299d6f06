//go:build linux

// Package process does to a node's process and its folder what accidents do to a home machine.
package process

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lanternway/internal/host/child"
)

// A Process is one of many nodes on this machine.
type Process struct{ *child.Process }

// Start starts a program and appends its output to the file log.
func Start(log, program string, args ...string) (*Process, error) {
	cmd := exec.Command(program, args...)
	// A node cuts itself down to one processor once it has minted, but keeps the threads that it made until then.
	// These have no need to mint. With 6 threads each instead of 15, thousands fit within the system's thread IDs.
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	usual := getAhead()
	starting.Lock()
	defer starting.Unlock()
	p, err := startAsBatch(cmd, log)
	if err != nil {
		return nil, err
	}
	_ = unix.Setpriority(unix.PRIO_PGRP, p.Pid, usual)
	return &Process{p}, nil
}

// startAsBatch starts a child that interrupts nobody when it wakes. Whoever hands out a burst of packets can then
// finish it first. A child inherits that from the thread that starts it.
func startAsBatch(cmd *exec.Cmd, log string) (*child.Process, error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if own, err := unix.SchedGetAttr(0, 0); err == nil {
		batch := *own
		batch.Policy = unix.SCHED_BATCH
		_ = unix.SchedSetAttr(0, &batch, 0) // A refusal costs only time.
		defer func() { _ = unix.SchedSetAttr(0, own, 0) }()
	}
	return child.Start(cmd, log)
}

// starting lets one child start at a time. Each start holds one of Go's processors until the child has had a turn on a
// core, and a crowd of them would leave none for the rest of the program.
var starting sync.Mutex

// getAhead lets this program run before its children, if it may, so that it keeps time when they fill the cores. It
// returns the niceness that the program had.
var getAhead = sync.OnceValue(func() int {
	const highest = -20
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
	usual := 20 - priority
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if id, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, id, highest)
		}
	}
	return usual
})

// Pause returns once every thread of the process has stopped.
func (p *Process) Pause() {
	if p.Signal(syscall.SIGSTOP) != nil {
		return
	}
	for {
		err := unix.Waitid(unix.P_PID, p.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		if !errors.Is(err, unix.EINTR) {
			return
		}
	}
}

// Resume undoes Pause.
func (p *Process) Resume() { _ = p.Signal(syscall.SIGCONT) }

// PrivateBytes returns the memory that a process shares with no other.
func PrivateBytes(pid int) (total int64, err error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", pid))
	for line := range bytes.Lines(text) {
		if fields := bytes.Fields(line); bytes.HasPrefix(line, []byte("Private_")) {
			kib, _ := strconv.ParseInt(string(fields[1]), 10, 64)
			total += kib << 10
		}
	}
	return total, err
}
