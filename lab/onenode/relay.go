//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"
)

// relayRoom is how many packets can be on their way.
const relayRoom = 1 << 16

// delayDatagrams routes all traffic between the nodes through a TUN device, which gives it back after half of the round
// trip. That needs no netem, which many kernels lack.
func (r *rig) delayDatagrams() error {
	err := errors.Join(
		ip("route add local 11.0.0.0/8 dev lo"),
		sysctl("ip_local_port_range", "22000 65000"), sysctl("tcp_tw_reuse", "1"),
	)
	if err != nil || r.roundTrip == 0 {
		return err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("cannot open a TUN device: %w", err)
	}
	request, _ := unix.NewIfreq("wan") // The name is short enough.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return fmt.Errorf("cannot make a TUN device: %w", err)
	}
	cmd := exec.Command("/proc/self/exe", "-relay", "-rtt", r.roundTrip.String())
	cmd.ExtraFiles = []*os.File{os.NewFile(uintptr(fd), "wan")}
	if _, err := r.spawn(cmd); err != nil {
		return err
	}
	return errors.Join(
		ip("link set wan up txqueuelen 30000"),
		sysctl("conf/all/rp_filter", "0"), sysctl("conf/wan/rp_filter", "0"),
		sysctl("conf/all/accept_local", "1"), sysctl("conf/wan/accept_local", "1"),
		ip("route add 11.0.0.0/8 dev wan table 100"), ip("rule add pref 30 lookup local"),
		ip("rule add pref 20 iif lo to 11.0.0.0/8 lookup 100"), ip("rule del pref 0"),
	)
}

func ip(args string) error {
	return command("sh", "-c", "PATH=$PATH:/usr/sbin ip "+args)
}

func sysctl(name, value string) error {
	return os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0)
}

// relay runs in a process of its own, so that it does not queue behind the load's goroutines.
func relay(delay time.Duration) {
	const fd = 3
	_ = unix.SetNonblock(fd, true) // It cannot fail on an open file.
	const nap = 500 * time.Microsecond
	type packet struct {
		due  time.Duration
		size int
		data [1500]byte
	}
	queue, began := make([]packet, relayRoom), time.Now()
	for head, tail := 0, 0; ; _ = unix.Nanosleep(new(unix.NsecToTimespec(int64(nap))), nil) {
		now := time.Since(began)
		for ; tail-head < relayRoom; tail++ {
			p := &queue[tail%relayRoom]
			n, err := unix.Read(fd, p.data[:])
			if err != nil {
				break
			}
			p.size, p.due = n, now+delay-2*nap
		}
		for ; head < tail && queue[head%relayRoom].due <= now; head++ {
			p := &queue[head%relayRoom]
			_, _ = unix.Write(fd, p.data[:p.size]) // A failure is a lost packet.
		}
	}
}
