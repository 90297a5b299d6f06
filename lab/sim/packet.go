package sim

import (
	"net/netip"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/plan"
)

// A packet is a datagram on its way.
type packet struct {
	next     *packet
	from, to netip.AddrPort
	arrives  time.Duration
	tie      uint64
	receiver plan.PeerID
	data     []byte
}

// shortPacket is room enough for most datagrams.
const shortPacket = 320

var shortPackets, longPackets sync.Pool

// packetOf returns a packet with a copy of data. Its other fields are left over from its last use.
func packetOf(data []byte) *packet {
	pool, room := &shortPackets, shortPacket
	if len(data) > room {
		pool, room = &longPackets, wire.MaxDatagram
	}
	p, reused := pool.Get().(*packet)
	if !reused {
		p = &packet{data: make([]byte, 0, room)}
	}
	p.data = append(p.data[:0], data...)
	return p
}

func (p *packet) release() {
	if cap(p.data) == shortPacket {
		shortPackets.Put(p)
	} else {
		longPackets.Put(p)
	}
}
