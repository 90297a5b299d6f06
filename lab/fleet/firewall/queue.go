//go:build linux

package firewall

import (
	"encoding/binary"
	"errors"
	"iter"
	"net/netip"
	"time"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// A queue is one of the kernel's NFQUEUEs, where packets wait until we let them go on. It is read and written in
// batches and never waited on, since waking for each packet costs several times what the packet does.
type queue struct {
	number uint16
	socket int
	// last is the ID of the last packet that was read, and released is what flush has yet to tell the kernel.
	last     uint32
	released []byte
}

// A packet is the news that one has come.
type packet struct {
	id       uint32
	from, to netip.AddrPort
	came     time.Time
	// skipped counts those just before it that the kernel dropped, for want of room to tell of them.
	skipped uint32
}

// From linux/netfilter/nfnetlink_queue.h.
const (
	msgPacket, msgVerdict, msgConfig                  = 0, 1, 2
	attrPacket, attrVerdict, attrTime, attrPayload    = 1, 2, 4, 10
	cfgCommand, cfgCopy, cfgLength, cfgMask, cfgFlags = 1, 2, 3, 4, 5
	commandBind, copyPacket, flagGSO, verdictAccept   = 1, 2, 4, 1

	// A message has netlink's header and then netfilter's.
	headerSize = unix.NLMSG_HDRLEN + 4
)

const (
	// maxHeld bounds the packets in a queue, and maxUnread the bytes of news about them.
	maxHeld, maxUnread = 1 << 18, 64 << 20
	// copied is how much of a packet we see: the longest IP header, and the ports.
	copied = 60 + 4
)

func openQueue(number uint16) (*queue, error) {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_NETFILTER)
	if err != nil {
		return nil, err
	}
	q := &queue{number: number, socket: socket}
	if unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, maxUnread) != nil {
		err = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUF, maxUnread)
	}
	// While any socket asks for times, the kernel stamps each packet as it comes in. Delays count from the stamp, so
	// the time that we take to hear of a packet is not added to them.
	err = errors.Join(err, unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1),
		unix.SetsockoptInt(socket, unix.SOL_NETLINK, unix.NETLINK_NO_ENOBUFS, 1), q.bind())
	if err != nil {
		return nil, errors.Join(err, q.close())
	}
	return q, nil
}

func (q *queue) bind() error {
	number := func(n uint32) []byte { return binary.BigEndian.AppendUint32(nil, n) }
	config, err := netlink.MarshalAttributes([]netlink.Attribute{
		{Type: cfgCommand, Data: []byte{commandBind, 0, 0, 0}},
		{Type: cfgCopy, Data: append(number(copied), copyPacket)},
		{Type: cfgLength, Data: number(maxHeld)},
		// This spares the kernel from finishing each packet's checksum for us.
		{Type: cfgMask, Data: number(flagGSO)}, {Type: cfgFlags, Data: number(flagGSO)},
	})
	if err != nil {
		return err
	}
	if _, err := unix.Write(q.socket, append(q.appendHeader(nil, msgConfig, len(config)), config...)); err != nil {
		return err
	}
	// The kernel has dealt with the message by now, and answers only if it refuses.
	refusal := make([]byte, unix.NLMSG_HDRLEN+4)
	if _, err := unix.Read(q.socket, refusal); err == nil {
		return unix.Errno(-int32(binary.NativeEndian.Uint32(refusal[unix.NLMSG_HDRLEN:])))
	}
	return nil
}

// arrivals yields the packets that have come since the last call.
func (q *queue) arrivals(yield func(packet) bool) {
	for buffer := make([]byte, 512); ; {
		n, err := unix.Read(q.socket, buffer)
		if err != nil {
			return
		}
		if binary.NativeEndian.Uint16(buffer[4:]) == unix.NFNL_SUBSYS_QUEUE<<8|msgPacket && !yield(q.parse(buffer[headerSize:n])) {
			return
		}
	}
}

func (q *queue) parse(message []byte) (p packet) {
	for kind, value := range attributes(message) {
		switch kind {
		case attrPacket:
			p.id = binary.BigEndian.Uint32(value)
		case attrTime:
			p.came = time.Unix(int64(binary.BigEndian.Uint64(value)), 1000*int64(binary.BigEndian.Uint64(value[8:])))
		case attrPayload:
			p.from, p.to = source.of(value), destination.of(value)
		}
	}
	if p.came.IsZero() {
		p.came = time.Now()
	}
	p.skipped, q.last = p.id-q.last-1, p.id
	return p
}

func attributes(b []byte) iter.Seq2[uint16, []byte] {
	return func(yield func(uint16, []byte) bool) {
		for len(b) >= unix.NLA_HDRLEN {
			size := int(binary.NativeEndian.Uint16(b))
			if size > len(b) || !yield(binary.NativeEndian.Uint16(b[2:]), b[unix.NLA_HDRLEN:size]) {
				return
			}
			b = b[min(len(b), (size+3)&^3):]
		}
	}
}

// of reads an end from the start of a packet whose ports a rule has already read.
func (e end) of(ip []byte) netip.AddrPort {
	udp := ip[4*(ip[0]&0xf):]
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(ip[e.ipAt:])), binary.BigEndian.Uint16(udp[e.portAt:]))
}

// release lets a packet go on, by the next flush at the latest.
func (q *queue) release(id uint32) {
	const size, batch = unix.NLA_HDRLEN + 8, 32 << 10
	b := binary.NativeEndian.AppendUint16(binary.NativeEndian.AppendUint16(q.appendHeader(q.released, msgVerdict, size), size), attrVerdict)
	if q.released = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, verdictAccept), id); len(q.released) >= batch {
		q.flush()
	}
}

func (q *queue) flush() {
	if len(q.released) > 0 {
		// The kernel takes the whole batch at once. Should it lack the memory, they go with the next.
		if _, err := unix.Write(q.socket, q.released); err == nil {
			q.released = q.released[:0]
		}
	}
}

func (q *queue) appendHeader(b []byte, kind uint16, size int) []byte {
	b = binary.NativeEndian.AppendUint32(b, uint32(headerSize+size))
	b = binary.NativeEndian.AppendUint16(binary.NativeEndian.AppendUint16(b, unix.NFNL_SUBSYS_QUEUE<<8|kind), unix.NLM_F_REQUEST)
	b = append(binary.NativeEndian.AppendUint64(b, 0), unix.AF_UNSPEC, unix.NFNETLINK_V0)
	return binary.BigEndian.AppendUint16(b, q.number)
}

func (q *queue) close() error { return unix.Close(q.socket) }
