//go:build linux

// Package testbed gives a test several machines and the wires between them.
// Each machine is a network namespace with no name and no route out, which the
// kernel removes when the test ends, however it ends.
package testbed

import (
	"context"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// patience is long, so that only what is broken fails on a busy machine.
const patience = 3 * time.Minute

// A Host is a machine with a loopback interface, and whatever is plugged into it.
//
// It is a thread that has left the test's namespace: the sockets and processes
// which that thread makes are born inside.
type Host struct {
	// Dir is the home and the working folder of the host's programs.
	Dir string
	// Env is added to their environment.
	Env []string

	t      *testing.T
	thread int
	work   chan func()
}

// NewHost makes a host. Without root it skips the test, unless CI is set.
func NewHost(t *testing.T) *Host {
	t.Helper()
	if os.Geteuid() != 0 && os.Getenv("CI") == "" {
		t.Skip("making network namespaces takes root")
	}
	h := &Host{Dir: t.TempDir(), t: t, work: make(chan func())}
	entered, ended := make(chan error), make(chan struct{})
	t.Cleanup(func() { close(ended) })
	go func() {
		runtime.LockOSThread() // It stays locked, so no other goroutine ever runs inside.
		h.thread = unix.Gettid()
		entered <- unix.Unshare(unix.CLONE_NEWNET)
		for {
			select {
			case f := <-h.work:
				f()
			case <-ended:
				return
			}
		}
	}()
	if err := <-entered; err != nil {
		t.Fatalf("cannot make a network namespace: %v", err)
	}
	h.Run("ip", "link", "set", "lo", "up")
	return h
}

// Do calls f inside h. Goroutines that f starts are outside, but the sockets
// that it opens stay inside wherever they are used. It must not fail the test.
func (h *Host) Do(f func()) {
	done := make(chan struct{})
	h.work <- func() {
		defer close(done)
		f()
	}
	<-done
}

// HTTP returns a client that dials from h, to IP addresses only.
func (h *Host) HTTP() *http.Client {
	dial := func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		h.Do(func() { conn, err = new(net.Dialer).DialContext(ctx, network, address) })
		return conn, err
	}
	return &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
}

// Run runs a program to its end, which must be a good one, and returns its output.
func (h *Host) Run(program string, args ...string) string {
	h.t.Helper()
	output, err := h.Try(program, args...)
	if err != nil {
		h.t.Fatalf("%s %s: %v\n%s", program, strings.Join(args, " "), err, output)
	}
	return output
}

// Try is like Run for a program that may fail.
func (h *Host) Try(program string, args ...string) (output string, err error) {
	h.t.Helper()
	ctx, cancel := context.WithTimeout(h.t.Context(), patience)
	defer cancel()
	var b strings.Builder
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stdout, cmd.Stderr = &b, &b
	h.start(cmd)
	err = cmd.Wait()
	return strings.TrimSpace(b.String()), err
}

// Start runs a program until stop is called or the test ends, and then kills
// it. If the test has failed by its end, it shows the program's last words.
func (h *Host) Start(program string, args ...string) (p *os.Process, stop func()) {
	h.t.Helper()
	log, err := os.CreateTemp(h.Dir, filepath.Base(program)+"-*.log")
	if err != nil {
		h.t.Fatal(err)
	}
	defer log.Close()
	cmd := exec.Command(program, args...)
	cmd.Stdout, cmd.Stderr = log, log
	h.start(cmd)
	stop = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	h.t.Cleanup(func() {
		if stop(); h.t.Failed() {
			text, _ := os.ReadFile(log.Name())
			h.t.Logf("%v:\n%s", cmd, text[max(len(text)-2000, 0):])
		}
	})
	return cmd.Process, stop
}

func (h *Host) start(cmd *exec.Cmd) {
	h.t.Helper()
	// Nothing else is inherited, lest a proxy or the user's settings come along.
	cmd.Dir, cmd.Env = h.Dir, append([]string{"HOME=" + h.Dir, "PATH=" + os.Getenv("PATH")}, h.Env...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var err error
	if h.Do(func() { err = cmd.Start() }); err != nil {
		h.t.Fatalf(`%v; "make packages" installs what tests need`, err)
	}
}

// A Switch joins hosts on one link.
type Switch struct {
	box   *Host
	ports atomic.Int32
}

// NewSwitch makes a switch with nothing plugged in.
func NewSwitch(t *testing.T) *Switch {
	t.Helper()
	s := &Switch{box: NewHost(t)}
	s.box.Run("ip", "link", "add", "name", "switch", "up", "type", "bridge", "mcast_snooping", "0")
	return s
}

// Plug gives h an interface on s, with addresses such as 192.168.1.2/24.
func (h *Host) Plug(s *Switch, name string, addresses ...string) {
	h.t.Helper()
	port := "port" + strconv.Itoa(int(s.ports.Add(1)))
	h.Run("ip", "link", "add", "name", name, "type", "veth", "peer", "name", port, "netns", strconv.Itoa(s.box.thread))
	if output, err := s.box.Try("ip", "link", "set", port, "master", "switch", "up"); err != nil {
		h.t.Fatalf("%v: %s", err, output)
	}
	for _, a := range addresses {
		h.Run("ip", "address", "add", a, "dev", name, "nodad")
	}
	h.Run("ip", "link", "set", name, "up")
}

// Eventually waits until a condition holds.
func Eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until " + what)
		}
	}
}
