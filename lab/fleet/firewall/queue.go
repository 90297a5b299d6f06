//go:build linux

package firewall

import (
	"context"
	"encoding/binary"
	"errors"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/florianl/go-nfqueue/v2"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/lanternway/lanternway/lab/fleet/layout"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

const (
	firstQueue = 7400
	// maxHeld bounds the packets in one queue, and maxUnread the bytes of news about them that wait to be read.
	maxHeld, maxUnread = 1 << 17, 64 << 20
	// headers is how much of a packet is copied to us: the longest IP header, and the ports.
	headers = 60 + 4
)

// queues hold each packet in the kernel until its pair's delay has passed.
type queues struct {
	links  *plan.Links
	layout *layout.Layout
	watch  func(from, to plan.PeerID)
	all    []*nfqueue.Nfqueue
	stop   context.CancelFunc

	mu     sync.Mutex
	delays history.Delays
}

// Delays returns how well the delays have been kept since it was last called.
func (q *queues) Delays() history.Delays {
	q.mu.Lock()
	defer q.mu.Unlock()
	delays := q.delays
	q.delays = history.Delays{}
	return delays
}

func openQueues(links *plan.Links, l *layout.Layout, watch func(from, to plan.PeerID)) (*queues, error) {
	ctx, stop := context.WithCancel(context.Background())
	q := &queues{links: links, layout: l, watch: watch, stop: stop}
	for i := range max(1, min(runtime.NumCPU()/2, 16)) {
		if err := q.open(ctx, firstQueue+i); err != nil {
			return nil, errors.Join(err, q.close())
		}
	}
	return q, nil
}

func (q *queues) open(ctx context.Context, number int) error {
	queue, err := nfqueue.Open(&nfqueue.Config{
		NfQueue: uint16(number), MaxQueueLen: maxHeld,
		Copymode: nfqueue.NfQnlCopyPacket, MaxPacketLen: headers, Flags: nfqueue.NfQaCfgFlagGSO,
	})
	if err != nil {
		return err
	}
	q.all = append(q.all, queue)
	if err := tune(queue.Con); err != nil {
		return err
	}
	var last uint32
	return queue.RegisterWithErrorFunc(ctx, func(packet nfqueue.Attribute) int {
		// The kernel numbers the packets, those that it had no room to tell us of included.
		if skipped := *packet.PacketID - last - 1; skipped > 0 {
			q.mu.Lock()
			q.delays.Dropped += int64(skipped)
			q.mu.Unlock()
		}
		last = *packet.PacketID
		q.hold(queue, packet)
		return 0
	}, func(error) int { return 0 })
}

func tune(socket *netlink.Conn) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var stampErr error
	err = raw.Control(func(fd uintptr) {
		// While any socket asks for times, the kernel stamps each packet as it comes in. Delays count from the stamp,
		// so the time that we take to hear of a packet is not added to them.
		stampErr = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1)
	})
	return errors.Join(err, stampErr, socket.SetReadBuffer(maxUnread), socket.SetOption(netlink.NoENOBUFS, true))
}

func (q *queues) hold(queue *nfqueue.Nfqueue, packet nfqueue.Attribute) {
	id, came := *packet.PacketID, time.Now()
	if packet.Timestamp != nil {
		came = *packet.Timestamp
	}
	from, fromPeer := q.layout.PeerAt(source.of(*packet.Payload))
	to, _ := q.layout.PeerAt(destination.of(*packet.Payload))
	if !fromPeer {
		_ = queue.SetVerdict(id, nfqueue.NfAccept)
		return
	}
	due := came.Add(q.links.Delay(from, to))
	time.AfterFunc(time.Until(due), func() {
		if queue.SetVerdict(id, nfqueue.NfAccept) != nil {
			return // The queue has been closed.
		}
		late := time.Since(due)
		q.mu.Lock()
		q.delays.Add(late)
		q.mu.Unlock()
		q.watch(from, to)
	})
}

// of reads an end from the start of a packet whose ports a rule has already read.
func (e end) of(packet []byte) netip.AddrPort {
	udp := packet[4*(packet[0]&0xf):]
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[e.ipAt:])), binary.BigEndian.Uint16(udp[e.portAt:]))
}

func (q *queues) close() (err error) {
	q.stop()
	for _, queue := range q.all {
		err = errors.Join(err, queue.Close())
	}
	return err
}
