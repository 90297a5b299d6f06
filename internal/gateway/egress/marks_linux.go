package egress

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/recent"
)

// A VPN that takes the whole machine leaves a program out by having the firewall mark its packets. Only root may read
// the firewall, so this file reads the marks from packets on loopback.

const (
	// markWait is ample for a packet on loopback, which arrives at once unless the firewall drops it.
	markWait = 10 * time.Millisecond
	// The marks of so many listeners are remembered at least, each for so long, since a library calls thousands of times.
	maxProbed, probedFor = 64, 10 * time.Second
	// markOffset is where a socket filter finds a packet's mark: SKF_AD_OFF + SKF_AD_MARK in linux/filter.h.
	markOffset = 1<<32 - 0x1000 + 20
)

// ownMark returns the mark that the firewall gives this process's packets, as when a VPN has been told to leave the
// node out. Since Linux 5.19 anyone may see the mark of a datagram sent to itself.
func (h *hostSystem) ownMark() uint32 {
	loopback := &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if h.failed(err) {
		return 0
	}
	defer unix.Close(fd)
	wait := unix.NsecToTimeval(int64(markWait))
	err = errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVMARK, 1),
		unix.SetsockoptTimeval(fd, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &wait), unix.Bind(fd, loopback))
	self, unnamed := unix.Getsockname(fd)
	if errors.Join(err, unnamed) != nil || unix.Sendto(fd, nil, 0, self) != nil {
		return 0
	}
	control := make([]byte, unix.CmsgSpace(4))
	if _, size, _, _, err := unix.Recvmsg(fd, nil, control, 0); err != nil || size < unix.CmsgLen(4) {
		return 0
	}
	return binary.NativeEndian.Uint32(control[unix.CmsgLen(0):])
}

type probe struct {
	listener door.Socket
	markMatch
}

type probeResult struct {
	matches bool
	at      time.Time
}

var probed = struct {
	sync.Mutex
	recent.Map[probe, probeResult]
}{Map: recent.New[probe, probeResult](maxProbed)}

// mark dials the source's listener, so that it follows a firewall that has changed since the program last called.
// While nothing listens there, the mark is that of the call.
func (h *hostSystem) mark(s source, matches []markMatch) (uint32, bool) {
	if len(matches) == 0 {
		return 0, true
	}
	fd, err := hearingOnly(unix.AF_INET, matches[0])
	if errors.Is(err, unix.EPERM) || errors.Is(err, unix.EACCES) || h.failed(err) {
		return 0, false // Some kernels let only root filter TCP.
	}
	unix.Close(fd)
	listeners, mark := door.Listeners(), s.Mark
	for _, is4 := range []bool{true, false} { // A firewall may mark only one IP version.
		at := slices.IndexFunc(listeners, func(l door.Socket) bool {
			fits := l.At.Addr().Is4() == is4 && !l.At.Addr().IsLinkLocalUnicast()
			return fits && l.At.Port() == s.Port && l.User == s.User
		})
		if at < 0 {
			continue
		}
		mark = 0
		for _, m := range matches {
			if h.matches(probe{listeners[at], m}) {
				return m.mark, true
			}
		}
	}
	return mark, true
}

func markMatchOf(rule []byte) markMatch {
	m := markMatch{mask: ^uint32(0)}
	attributes, err := netlink.NewAttributeDecoder(rule[unix.SizeofRtMsg:])
	for err == nil && attributes.Next() {
		switch attributes.Type() {
		case unix.FRA_FWMARK:
			m.mark = attributes.Uint32()
		case unix.FRA_FWMASK:
			m.mask = attributes.Uint32()
		}
	}
	return m
}

func (h *hostSystem) matches(p probe) bool {
	probed.Lock()
	defer probed.Unlock()
	if result, _ := probed.Get(p); time.Since(result.at) <= probedFor {
		return result.matches
	}
	answered, err := p.isAnswered()
	if !h.failed(err) {
		probed.Put(p, probeResult{answered, time.Now()})
	}
	return answered
}

// isAnswered dials the listener from a socket that hears only packets with the mark. A program whose packets lack it
// never sees a connection.
func (p probe) isAnswered() (bool, error) {
	to := p.listener.At
	if to.Addr() == netip.IPv4Unspecified() {
		to = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), to.Port())
	} else if to.Addr().IsUnspecified() {
		to = netip.AddrPortFrom(netip.IPv6Loopback(), to.Port())
	}
	family, address := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Addr: to.Addr().As16(), Port: int(to.Port())})
	if to.Addr().Is4() {
		family, address = unix.AF_INET, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}
	}
	fd, err := hearingOnly(family, p.markMatch)
	if err != nil {
		return false, err
	}
	defer unix.Close(fd)
	_ = unix.Connect(fd, address) // It does not wait for the outcome.
	time.Sleep(markWait)
	_, unanswered := unix.Getpeername(fd)
	return unanswered == nil, nil
}

// hearingOnly returns a TCP socket that hears only packets with a mark.
func hearingOnly(family int, m markMatch) (int, error) {
	fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return 0, err
	}
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: markOffset},
		{Code: unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, K: m.mask},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: m.mark & m.mask, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: ^uint32(0)},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program); err != nil {
		return 0, cmp.Or(err, unix.Close(fd))
	}
	return fd, nil
}
