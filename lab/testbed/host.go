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
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/host/child"
	"github.com/lanternway/lanternway/lab/fleet/netns"
)

// patience is long, so that only what is broken fails on a busy machine.
const patience = 3 * time.Minute

// A Host is a machine with a loopback interface, and whatever is plugged into it.
type Host struct {
	// Dir is the home and the working folder of the host's programs.
	Dir string
	// Env is added to their environment.
	Env []string

	t      *testing.T
	thread *netns.Thread
}

// NewHost makes a host. Without root it skips the test, unless CI is set.
func NewHost(t *testing.T) *Host {
	t.Helper()
	if os.Geteuid() != 0 && os.Getenv("CI") == "" {
		t.Skip("making network namespaces takes root")
	}
	dir, ended := t.TempDir(), make(chan struct{})
	t.Cleanup(func() { close(ended) })
	thread, err := netns.NewThread(ended)
	if err != nil {
		t.Fatal(err)
	}
	return &Host{Dir: dir, t: t, thread: thread}
}

// Do calls f inside h, as [netns.Thread.Do] does. It must not fail the test.
func (h *Host) Do(f func()) { h.thread.Do(f) }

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
	err = h.start(cmd, "").Wait()
	return strings.TrimSpace(b.String()), err
}

// Start runs a program until stop is called or the test ends, and then kills
// it. If the test has failed by its end, it shows the program's last words.
func (h *Host) Start(program string, args ...string) (p *child.Process, stop func()) {
	h.t.Helper()
	log, err := os.CreateTemp(h.Dir, filepath.Base(program)+"-*.log")
	if err != nil {
		h.t.Fatal(err)
	}
	defer log.Close()
	cmd := exec.Command(program, args...)
	started := h.start(cmd, log.Name())
	h.t.Cleanup(func() {
		started.Kill()
		if h.t.Failed() {
			text, _ := os.ReadFile(log.Name())
			h.t.Logf("%v:\n%s", cmd, text[max(len(text)-2000, 0):])
		}
	})
	return started, started.Kill
}

func (h *Host) start(cmd *exec.Cmd, log string) (p *child.Process) {
	h.t.Helper()
	// Nothing else is inherited, lest a proxy or the user's settings come along.
	cmd.Dir, cmd.Env = h.Dir, append([]string{"HOME=" + h.Dir, "PATH=" + os.Getenv("PATH")}, h.Env...)
	var err error
	h.Do(func() { p, err = child.Start(cmd, log) })
	if err != nil {
		h.t.Fatalf(`%v; "make packages" installs what tests need`, err)
	}
	return p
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
	h.Run("ip", "link", "add", "name", name, "type", "veth", "peer", "name", port, "netns", strconv.Itoa(s.box.thread.ID))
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
