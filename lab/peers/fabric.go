package main

import (
	"container/heap"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	nodePort  = 4001
	medianRTT = 120 * time.Millisecond
	p99RTT    = 600 * time.Millisecond
	z99       = 2.3263 // 99th percentile of the standard normal
	loss      = 0.01   // each way
)

// A fabric impairs real loopback UDP traffic between numbered nodes.
type fabric struct {
	n       int
	oneWay  []time.Duration // n×n, symmetric; negative means blocked
	dead    []atomic.Bool
	perfect atomic.Bool // no delay and no loss, while tables are filled

	packets, bytes atomic.Int64 // offered by the nodes, before any drop
	written, read  atomic.Int64 // through the kernel; a gap means socket overflow
	delayed, late  atomic.Int64 // late: left the delay queue over 10 ms behind time
}

func newFabric(n int, blocked float64, rng *rand.Rand) *fabric {
	f := &fabric{n: n, oneWay: make([]time.Duration, n*n), dead: make([]atomic.Bool, n)}
	sigma := math.Log(float64(p99RTT)/float64(medianRTT)) / z99
	for a := range n {
		for b := range a {
			d := time.Duration(float64(medianRTT) / 2 * math.Exp(sigma*rng.NormFloat64()))
			if rng.Float64() < blocked {
				d = -1
			}
			f.oneWay[a*n+b], f.oneWay[b*n+a] = d, d
		}
	}
	return f
}

func (f *fabric) blocked(a, b int) bool { return f.oneWay[a*f.n+b] < 0 }

// nodeAddr gives each node a /24 of its own.
func nodeAddr(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(1 + i/250), byte(i % 250), 1}), nodePort)
}

// nodeAt is the inverse of nodeAddr. It returns -1 for any other address.
func (f *fabric) nodeAt(addr net.Addr) int {
	if u, ok := addr.(*net.UDPAddr); ok && u.IP.To4() != nil && u.Port == nodePort {
		ip := [4]byte(u.IP.To4())
		if i := (int(ip[1])-1)*250 + int(ip[2]); 0 <= i && i < f.n && nodeAddr(i).Addr().As4() == ip {
			return i
		}
	}
	return -1
}

func (f *fabric) listen(i int) net.PacketConn {
	u, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(nodeAddr(i)))
	check(err)
	check(u.SetReadBuffer(1 << 20))
	c := &conn{PacketConn: u, f: f, self: i, wake: make(chan struct{}, 1)}
	go c.deliver()
	return c
}

// conn embeds only net.PacketConn, so that no library can bypass WriteTo.
type conn struct {
	net.PacketConn
	f    *fabric
	self int
	wake chan struct{}

	mu    sync.Mutex
	queue packetQueue
}

func (c *conn) ReadFrom(p []byte) (int, net.Addr, error) {
	n, from, err := c.PacketConn.ReadFrom(p)
	if err == nil {
		c.f.read.Add(1)
	}
	return n, from, err
}

func (c *conn) WriteTo(p []byte, addr net.Addr) (int, error) {
	f := c.f
	to := f.nodeAt(addr)
	if to < 0 {
		return 0, errors.New("destination is outside the test network")
	}
	if f.dead[c.self].Load() {
		return len(p), nil
	}
	f.packets.Add(1)
	f.bytes.Add(int64(len(p)))
	switch {
	case f.dead[to].Load() || f.blocked(c.self, to):
	case f.perfect.Load():
		f.written.Add(1)
		return c.PacketConn.WriteTo(p, addr)
	case rand.Float64() >= loss:
		c.mu.Lock()
		heap.Push(&c.queue, packet{time.Now().Add(f.oneWay[c.self*f.n+to]), addr, slices.Clone(p)})
		c.mu.Unlock()
		select {
		case c.wake <- struct{}{}:
		default:
		}
	}
	return len(p), nil
}

// deliver sends queued packets when they fall due, in order.
func (c *conn) deliver() {
	timer := time.NewTimer(time.Hour)
	for {
		wait := time.Hour
		c.mu.Lock()
		if len(c.queue) > 0 {
			wait = time.Until(c.queue[0].due)
		}
		if wait > 0 {
			c.mu.Unlock()
			timer.Reset(wait)
			select {
			case <-timer.C:
			case <-c.wake:
			}
			continue
		}
		p := heap.Pop(&c.queue).(packet)
		c.mu.Unlock()
		c.f.delayed.Add(1)
		if wait < -10*time.Millisecond {
			c.f.late.Add(1)
		}
		c.f.written.Add(1)
		if _, err := c.PacketConn.WriteTo(p.data, p.to); errors.Is(err, net.ErrClosed) {
			return
		}
	}
}

type packet struct {
	due  time.Time
	to   net.Addr
	data []byte
}

type packetQueue []packet

func (q packetQueue) Len() int           { return len(q) }
func (q packetQueue) Less(i, j int) bool { return q[i].due.Before(q[j].due) }
func (q packetQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *packetQueue) Push(x any)        { *q = append(*q, x.(packet)) }
func (q *packetQueue) Pop() any {
	last := len(*q) - 1
	p := (*q)[last]
	(*q)[last], *q = packet{}, (*q)[:last]
	return p
}
