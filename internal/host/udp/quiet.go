//go:build linux && (amd64 || arm64 || arm)

package udp

// An ordinary system call wakes the runtime's monitor thread, in case the call should block. These never do, and a
// node that sleeps between datagrams would pay for that thread at each of them. See journal/speed.md.

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lanternway/internal/dht"
)

// A sockaddr is the kernel's sockaddr_in6, or in its first bytes a sockaddr_in.
type sockaddr [syscall.SizeofSockaddrInet6]byte

const portAt, ip4At, ip6At, scopeAt = 2, 4, 8, 24

const (
	// sendBatch covers the requests of a lookup.
	sendBatch = 32
	readBatch = 16
)

// A message is the kernel's mmsghdr.
type message struct {
	syscall.Msghdr
	length uint32
}

// An envelope is what a message points to.
type envelope struct {
	control
	data syscall.Iovec
	peer sockaddr
}

func (e *envelope) message(data, control []byte) message {
	e.data.Base = unsafe.SliceData(data)
	e.data.SetLen(len(data))
	m := syscall.Msghdr{
		Name: &e.peer[0], Namelen: uint32(len(e.peer)), Iov: &e.data, Iovlen: 1, Control: unsafe.SliceData(control),
	}
	m.SetControllen(len(control))
	return message{Msghdr: m}
}

// outgoing is the room for one batch. It is kept, since clearing it would cost more than a short batch does.
type outgoing struct {
	sync.Mutex
	envelopes [sendBatch]envelope
	messages  [sendBatch]message
}

// sendAtOnce sends the first of datagrams in one system call, and returns how many. It stops
// at any that fails, would have to wait, or needs another socket or a zone, which package net knows.
func (s *Socket) sendAtOnce(datagrams []dht.Datagram) (sent int) {
	s.outgoing.Lock()
	defer s.outgoing.Unlock()
	envelopes, messages := &s.outgoing.envelopes, &s.outgoing.messages
	_ = s.raw.Control(func(fd uintptr) { // If the socket is closed, the ordinary way says so.
		n := 0
		for i, d := range datagrams[:min(len(datagrams), sendBatch)] {
			if d.Aside || !d.To.IsValid() || d.To.Addr().Zone() != "" {
				break
			}
			envelopes[i].peer = sockaddrOf(d.To)
			messages[i] = envelopes[i].message(d.Data, envelopes[i].from(d.From))
			n++
		}
		first := unsafe.Pointer(messages)
		count, _, errno := syscall.RawSyscall6(unix.SYS_SENDMMSG, fd, uintptr(first), uintptr(n), 0, 0, 0)
		if errno == 0 {
			sent = int(count)
		}
	})
	return sent
}

// stampArrivals has the kernel note when each datagram arrives. Without that, a node knows only how late its timers are.
func (s *Socket) stampArrivals() {
	_ = s.raw.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_TIMESTAMP, 1)
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, unix.SO_RXQ_OVFL, 1) // And how many it has dropped by then.
	})
}

// quietReader returns a function that waits for datagrams, and hands them to receive until it has had quietReads.
func (s *Socket) quietReader(receive func(from netip.AddrPort, datagram []byte)) func() error {
	var (
		envelopes [readBatch]envelope
		messages  [readBatch]message
		buffers   [readBatch][bufferSize]byte
		zones     = zones{0: ""}
		left      int
	)
	reset := func(i int) { messages[i] = envelopes[i].message(buffers[i][:], envelopes[i].bytes[:]) }
	for i := range messages {
		reset(i)
	}
	// Package net forgets that the socket is ready whenever a Read begins. Within one it does not, so after
	// a batch that was not full there is no need to ask again before waiting.
	drain := func(fd uintptr) (done bool) {
		for left > 0 {
			first := unsafe.Pointer(&messages)
			n, _, errno := syscall.RawSyscall6(unix.SYS_RECVMMSG, fd, uintptr(first), readBatch, 0, 0, 0)
			if errno != 0 {
				return errno != syscall.EAGAIN
			}
			for i := range int(n) {
				s.readControl(envelopes[i].bytes[:messages[i].Controllen])
				receive(unmap(envelopes[i].peer.addrPort(zones)), buffers[i][:messages[i].length])
				reset(i)
			}
			left -= int(n)
			if n < readBatch {
				break
			}
		}
		return left <= 0
	}
	return func() error {
		left = quietReads
		return s.raw.Read(drain)
	}
}

func sockaddrOf(addr netip.AddrPort) (a sockaddr) {
	family, at := uint16(syscall.AF_INET6), ip6At
	if addr.Addr().Is4() {
		family, at = syscall.AF_INET, ip4At // Linux takes it on a socket for both versions too.
	}
	binary.NativeEndian.PutUint16(a[:], family)
	binary.BigEndian.PutUint16(a[portAt:], addr.Port())
	copy(a[at:], addr.Addr().AsSlice())
	return a
}

func (a *sockaddr) addrPort(z zones) netip.AddrPort {
	ip := netip.AddrFrom4([4]byte(a[ip4At:]))
	if binary.NativeEndian.Uint16(a[:]) == syscall.AF_INET6 {
		ip = netip.AddrFrom16([16]byte(a[ip6At:])).WithZone(z.name(binary.NativeEndian.Uint32(a[scopeAt:])))
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(a[portAt:]))
}

// zones remembers the names of this machine's interfaces, by index.
type zones map[uint32]string

func (z zones) name(index uint32) string {
	if _, known := z[index]; !known {
		z[index] = fmt.Sprint(index)
		if i, err := net.InterfaceByIndex(int(index)); err == nil {
			z[index] = i.Name
		}
	}
	return z[index]
}
