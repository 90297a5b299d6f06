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
)

// A Process is a child that does not outlive this program, even if the program is killed.
type Process struct {
	cmd   *exec.Cmd
	ended chan struct{}
}

// Start starts a program and appends its output to the file log.
func Start(log, program string, args ...string) (*Process, error) {
	out, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer out.Close()
	p := &Process{cmd: exec.Command(program, args...), ended: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = out, out
	// A node cuts itself down to one processor once it has minted, but keeps the threads that it made until then.
	// These have no need to mint. With 6 threads each instead of 15, thousands fit within the system's thread IDs.
	p.cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	// The signal is sent when the starting thread ends. Go ends one early only if a goroutine is locked to it.
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	usual := getAhead()
	starting.Lock()
	defer starting.Unlock()
	if err := startAsBatch(p.cmd); err != nil {
		return nil, err
	}
	_ = unix.Setpriority(unix.PRIO_PGRP, p.cmd.Process.Pid, usual)
	go func() {
		_ = p.cmd.Wait()
		close(p.ended)
	}()
	return p, nil
}

// startAsBatch starts a child that interrupts nobody when it wakes. Whoever hands out a burst of packets can then
// finish it first. A child inherits that from the thread that starts it.
func startAsBatch(cmd *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if own, err := unix.SchedGetAttr(0, 0); err == nil {
		batch := *own
		batch.Policy = unix.SCHED_BATCH
		_ = unix.SchedSetAttr(0, &batch, 0) // A refusal costs only time.
		defer func() { _ = unix.SchedSetAttr(0, own, 0) }()
	}
	return cmd.Start()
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

// Ended is closed once the process has ended.
func (p *Process) Ended() <-chan struct{} { return p.ended }

// Fate says how a process that has ended did so.
func (p *Process) Fate() string { return p.cmd.ProcessState.String() }

// Kill ends the process without warning, and waits for that.
func (p *Process) Kill() {
	_ = p.cmd.Process.Kill() // This and the other signals fail only if it has ended already.
	<-p.ended
}

// Pause returns once every thread of the process has stopped.
func (p *Process) Pause() {
	if p.cmd.Process.Signal(syscall.SIGSTOP) != nil {
		return
	}
	for {
		err := unix.Waitid(unix.P_PID, p.cmd.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		if !errors.Is(err, unix.EINTR) {
			return
		}
	}
}

// Resume undoes Pause.
func (p *Process) Resume() { _ = p.cmd.Process.Signal(syscall.SIGCONT) }

// PID returns the ID of the process.
func (p *Process) PID() int { return p.cmd.Process.Pid }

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
