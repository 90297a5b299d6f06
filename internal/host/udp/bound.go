package udp

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
)

// followPeriod is how soon a Bound notices that its interface has come back.
const followPeriod = time.Second

// A Bound is a socket that sends and receives by one network interface only. The system enforces that, so a node
// whose VPN has dropped falls silent, and never learns or shows another address.
//
// The system ties a socket to one life of an interface, and a VPN makes a new one each time that it connects. So a
// Bound then opens another Socket at the same port.
type Bound struct {
	name    string
	current atomic.Pointer[Socket]
	// present says that the interface is there. Otherwise the current socket only keeps the port.
	present atomic.Bool
	// served is the socket whose datagram Serve is handing over.
	served *Socket

	stop     context.CancelFunc
	follower sync.WaitGroup
}

// ListenOn is [Listen] for the interface with the given name, which need not be there yet.
func ListenOn(name, address string) (*Bound, error) {
	if err := checkBinding(); err != nil {
		return nil, err
	}
	index := indexOf(name)
	device := index
	if device == 0 {
		device = indexOf("lo")
	}
	s, err := listenOn(device, address)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	b := &Bound{name: name, stop: stop}
	b.current.Store(s)
	b.present.Store(index != 0)
	b.follower.Go(func() { b.follow(ctx) })
	return b, nil
}

func (b *Bound) follow(ctx context.Context) {
	for ticks := time.Tick(followPeriod); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		index, old := indexOf(b.name), b.current.Load()
		if index != 0 && index != old.device {
			// If this fails, it is tried again. Sockets on two interfaces can have the same port.
			if s, err := listenOn(index, old.conn.LocalAddr().String()); err == nil {
				b.current.Store(s)
				old.Close()
			}
		}
		b.present.Store(index == b.current.Load().device)
	}
}

// Addr returns where b listens.
func (b *Bound) Addr() netip.AddrPort { return b.current.Load().Addr() }

// Local returns the addresses of b's interface.
func (b *Bound) Local() (local []netip.AddrPort) {
	in, err := net.InterfaceByName(b.name)
	if err != nil {
		return nil
	}
	addrs, _ := in.Addrs() // It may have just gone.
	for _, a := range addrs {
		if prefix, err := netip.ParsePrefix(a.String()); err == nil {
			local = append(local, netip.AddrPortFrom(prefix.Addr(), b.Addr().Port()))
		}
	}
	return sourceFirst(local, in.Index)
}

// Serve is [Socket.Serve].
func (b *Bound) Serve(receive func(from netip.AddrPort, datagram []byte)) {
	for b.served != b.current.Load() {
		b.served = b.current.Load()
		b.served.Serve(receive)
	}
}

// Arrived is [Socket.Arrived].
func (b *Bound) Arrived() time.Time { return b.served.Arrived() }

// ArrivedAt is [Socket.ArrivedAt].
func (b *Bound) ArrivedAt() netip.Addr { return b.served.ArrivedAt() }

// Dropped is [Socket.Dropped].
func (b *Bound) Dropped() uint32 { return b.served.Dropped() }

// Thin is [Socket.Thin].
func (b *Bound) Thin(flood dht.Flood) { b.current.Load().Thin(flood) }

// Send is [Socket.Send]. Every datagram fails while the interface is missing.
func (b *Bound) Send(datagrams []dht.Datagram) (failed int) {
	if !b.present.Load() {
		return len(datagrams)
	}
	return b.current.Load().Send(datagrams)
}

// Close ends Serve.
func (b *Bound) Close() error {
	b.stop()
	b.follower.Wait()
	return b.current.Load().Close()
}

// BindTo returns the Control of a [net.Dialer] or [net.ListenConfig] whose sockets, of any kind, use only the named
// interface. It fails while that is missing. For an empty name it is nil.
func BindTo(name string) func(network, address string, c syscall.RawConn) error {
	if name == "" {
		return nil
	}
	return func(network, address string, c syscall.RawConn) error {
		index := indexOf(name)
		if index == 0 {
			return fmt.Errorf("the interface %s is missing", name)
		}
		return bindTo(index)(network, address, c)
	}
}

func indexOf(name string) int {
	if in, err := net.InterfaceByName(name); err == nil {
		return in.Index
	}
	return 0
}

// open returns a socket that is tied to the interface with the given index, or to none if that is 0.
func open(device int, address string) (*net.UDPConn, error) {
	var config net.ListenConfig
	if device != 0 {
		config.Control = bindTo(device)
	}
	conn, err := config.ListenPacket(context.Background(), "udp", address)
	if err != nil {
		return nil, err
	}
	return conn.(*net.UDPConn), nil
}
