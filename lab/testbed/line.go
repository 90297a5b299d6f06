//go:build linux

package testbed

import (
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// PlugFar is like Plug, with a line on which each frame takes a given time in either direction.
func (h *Host) PlugFar(s *Switch, name string, delay time.Duration) {
	h.t.Helper()
	port := "port" + strconv.Itoa(int(s.ports.Add(1)))
	near, far := h.tapIn(h, name), h.tapIn(s.box, port)
	if output, err := s.box.Try("ip", "link", "set", port, "master", "switch", "up"); err != nil {
		h.t.Fatalf("%v: %s", err, output)
	}
	h.Run("ip", "link", "set", name, "up")
	go carry(near, far, delay)
	go carry(far, near, delay)
}

// tapIn gives a host an interface whose other end is the file, for as long as h lasts. Not every kernel has netem.
func (h *Host) tapIn(host *Host, name string) *os.File {
	h.t.Helper()
	request, err := unix.NewIfreq(name)
	if err != nil {
		h.t.Fatal(err)
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
	var fd int
	host.Do(func() {
		fd, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
		if err == nil {
			err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
		}
	})
	if err != nil {
		h.t.Fatalf("cannot make a TAP device: %v", err)
	}
	tap := os.NewFile(uintptr(fd), name)
	h.t.Cleanup(func() { tap.Close() })
	return tap
}

// carry copies frames until from is closed.
func carry(from, to *os.File, delay time.Duration) {
	type frame struct {
		data []byte
		due  time.Time
	}
	line := make(chan frame, 1024)
	defer close(line)
	go func() {
		for f := range line {
			time.Sleep(time.Until(f.due))
			_, _ = to.Write(f.data) // An interface that is down loses it.
		}
	}()
	for buffer := make([]byte, 2048); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		line <- frame{slices.Clone(buffer[:n]), time.Now().Add(delay)}
	}
}
