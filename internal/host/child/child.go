// Package child starts and stops the processes of the devnet and of the lab. On Linux none outlives this program, even
// if it is killed.
package child

import (
	"os"
	"os/exec"
	"time"
)

// A Process is a child that has been started.
type Process struct {
	*os.Process
	ended chan struct{}
	state *os.ProcessState
	err   error
}

// Start starts cmd. Unless log is empty, the child appends its output to the file of that name.
//
// The child inherits the calling thread's namespaces and scheduling policy, and is killed when that thread ends. Go
// ends a thread early only if a goroutine ends that is locked to it.
func Start(cmd *exec.Cmd, log string) (*Process, error) {
	if log != "" {
		out, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return nil, err
		}
		defer out.Close()
		cmd.Stdout, cmd.Stderr = out, out
	}
	dieWithParent(cmd)
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Process{Process: cmd.Process, ended: make(chan struct{})}
	go func() {
		p.err = cmd.Wait()
		p.state = cmd.ProcessState
		close(p.ended)
	}()
	return p, nil
}

// Ended is closed once the process has ended.
func (p *Process) Ended() <-chan struct{} { return p.ended }

// Wait waits for the process to end, and returns what exec.Cmd.Wait does. It may be called more than once.
func (p *Process) Wait() error {
	<-p.ended
	return p.err
}

// Fate says how a process that has ended did so.
func (p *Process) Fate() string { return p.state.String() }

// Kill ends the process without warning, and waits for that.
func (p *Process) Kill() { p.Stop(os.Kill) }

// Stop sends the process a signal, and waits for it to end.
func (p *Process) Stop(how os.Signal) {
	_ = p.Signal(how) // It may have ended already.
	<-p.ended
}

// StopWithin is like Stop, but kills the process if it cannot be sent the signal or takes too long. A paused one
// would never end.
func (p *Process) StopWithin(how os.Signal, limit time.Duration) {
	if p.Signal(how) == nil {
		select {
		case <-p.ended:
		case <-time.After(limit):
		}
	}
	p.Kill()
}
