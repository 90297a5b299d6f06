// Package mdns lets the peers of one network find each other on a LAN, by DNS
// service discovery over IPv4 multicast (RFC 6762 and RFC 6763).
//
// Anyone on the LAN can announce anything. So a peer is taken to be at the
// address that its announcement came from, and has yet to prove its key there.
package mdns

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
)

const (
	// Questions are asked at intervals that double between these.
	minAsk, maxAsk = time.Second, time.Hour
	// quiet is the least time between two answers, however many ask.
	quiet = time.Second
)

var group = netip.MustParseAddrPort("224.0.0.251:5353")

// Config is what to announce, and whom to tell of others.
type Config struct {
	Network network.ID
	Key     identity.Key
	// Listen is the node's socket. If it names an address, only that LAN is used.
	Listen netip.AddrPort
	// Found is called for each announcement of another peer of the network.
	Found func(identity.Key, netip.AddrPort)
}

// Start announces the peer, and listens for others, on every LAN that the machine
// is on now. An interface that cannot do multicast is left out.
func Start(cfg Config) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	interfaces, _ := net.Interfaces()
	for _, in := range interfaces {
		if l := open(cfg, in); l != nil {
			workers.Go(l.listen)
			workers.Go(func() { l.speak(ctx) })
		}
	}
	return func() {
		cancel()
		workers.Wait()
	}
}

// A lan is the peer's presence on one interface.
type lan struct {
	Config
	prefixes []netip.Prefix
	conn     *net.UDPConn
	asked    chan struct{}
}

func open(cfg Config, in net.Interface) *lan {
	const needed = net.FlagUp | net.FlagMulticast
	if in.Flags&needed != needed || in.Flags&(net.FlagLoopback|net.FlagPointToPoint) != 0 {
		return nil
	}
	l := &lan{Config: cfg, asked: make(chan struct{}, 1)}
	addrs, _ := in.Addrs()
	for _, a := range addrs {
		// A link with public addresses is a provider's, and no home.
		prefix, _ := netip.ParsePrefix(a.String())
		if ip := prefix.Addr(); ip.Is4() && ip.IsPrivate() && (cfg.Listen.Addr().IsUnspecified() || ip == cfg.Listen.Addr()) {
			l.prefixes = append(l.prefixes, prefix)
		}
	}
	if len(l.prefixes) == 0 {
		return nil
	}
	var err error
	if l.conn, err = net.ListenMulticastUDP("udp4", &in, net.UDPAddrFromAddrPort(group)); err != nil {
		return nil
	}
	// These are for other nodes on this machine, and for strict listeners. Not every system has them.
	options := ipv4.NewPacketConn(l.conn)
	_, _ = options.SetMulticastLoopback(true), options.SetMulticastTTL(255)
	return l
}

func (l *lan) listen() {
	for buf := make([]byte, 1500); ; {
		n, from, err := l.conn.ReadFromUDPAddrPort(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		// The socket also hears other interfaces, and unicast from anywhere.
		if err != nil || !slices.ContainsFunc(l.prefixes, func(p netip.Prefix) bool { return p.Contains(from.Addr()) }) {
			continue
		}
		switch m := parse(buf[:n]); {
		case m.asks:
			select {
			case l.asked <- struct{}{}:
			default:
			}
		case m.network == l.Network.String() && m.key != l.Key && m.port != 0:
			l.Found(m.key, netip.AddrPortFrom(from.Addr(), m.port))
		}
	}
}

// speak asks and answers until ctx ends. What is lost is made up for by the next question.
func (l *lan) speak(ctx context.Context) {
	defer l.conn.Close()
	send := func(message []byte) { _, _ = l.conn.WriteToUDPAddrPort(message, group) }
	answer := announcement(l.Config, l.prefixes[0].Addr())
	send(answer)
	ask, interval := time.After(0), minAsk
	for asked, rested := l.asked, (<-chan time.Time)(nil); ; {
		select {
		case <-ctx.Done():
			return
		case <-ask:
			send(question())
			ask, interval = time.After(interval), min(2*interval, maxAsk)
		case <-asked:
			send(answer)
			asked, rested = nil, time.After(quiet)
		case <-rested:
			asked = l.asked
		}
	}
}
