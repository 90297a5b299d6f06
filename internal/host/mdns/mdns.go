// Package mdns lets the peers of one network find each other on a LAN, by DNS
// service discovery over IPv4 multicast (RFC 6762 and RFC 6763).
//
// Anyone on the LAN can announce anything. So a peer is taken to be at the
// address that its announcement came from, and has yet to prove its key there.
package mdns

import (
	"context"
	"errors"
	"math/rand/v2"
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
	// maxDatagram is the longest that the protocol allows.
	maxDatagram = 9000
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
// is on now. An interface that cannot do multicast is left out. stop takes leave of those LANs.
func Start(cfg Config) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	interfaces, _ := net.Interfaces()
	for _, in := range interfaces {
		if l := open(cfg, in); l != nil {
			workers.Go(func() { l.listen(ctx) })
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
	queries  chan query
}

type query struct {
	message
	from netip.AddrPort
}

func open(cfg Config, in net.Interface) *lan {
	const needed = net.FlagUp | net.FlagMulticast
	if in.Flags&needed != needed || in.Flags&(net.FlagLoopback|net.FlagPointToPoint) != 0 {
		return nil
	}
	l := &lan{Config: cfg, queries: make(chan query)}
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
	conn, err := net.ListenMulticastUDP("udp4", &in, net.UDPAddrFromAddrPort(group))
	if err != nil {
		return nil
	}
	l.conn = conn
	// These are for other nodes on this machine, and for strict listeners. Not every system has them.
	options := ipv4.NewPacketConn(l.conn)
	_ = errors.Join(options.SetMulticastLoopback(true), options.SetMulticastTTL(255), options.SetTTL(255))
	return l
}

// listen reports the peers that it hears of, and passes queries on to speak.
func (l *lan) listen(ctx context.Context) {
	buf := make([]byte, maxDatagram)
	for {
		n, from, err := l.conn.ReadFromUDPAddrPort(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		// The socket also hears other interfaces, and unicast from anywhere.
		if err != nil || !slices.ContainsFunc(l.prefixes, func(p netip.Prefix) bool { return p.Contains(from.Addr()) }) {
			continue
		}
		m, ok := parse(buf[:n])
		switch {
		case ok && !m.Response:
			select {
			case l.queries <- query{m, from}:
			case <-ctx.Done():
			}
		case ok && from.Port() == group.Port():
			l.report(m.peers(), from.Addr())
		}
	}
}

func (l *lan) report(peers []peer, ip netip.Addr) {
	for _, p := range peers {
		if p.network == l.Network.String() && p.key != l.Key {
			l.Found(p.key, netip.AddrPortFrom(ip, p.port))
		}
	}
}

// speak asks and answers until ctx ends. What is lost is made up for by the next question.
func (l *lan) speak(ctx context.Context) {
	defer l.conn.Close()
	var ips []netip.Addr
	for _, prefix := range l.prefixes {
		ips = append(ips, prefix.Addr())
	}
	r := newResponder(newZone(l.Config, ips), time.Now())
	// Machines that a power cut has started together do not all ask at once.
	ask, interval := time.After(sharedWait+rand.N(spread)), minAsk
	for {
		l.send(r.speak(time.Now()), group)
		var due <-chan time.Time
		if at, pending := r.next(); pending {
			due = time.After(time.Until(at))
		}
		select {
		case <-ctx.Done():
			l.send(r.goodbye(), group)
			return
		case <-ask:
			l.send(r.question(), group)
			ask, interval = time.After(interval), min(2*interval, maxAsk)
		case q := <-l.queries:
			l.send(r.hear(time.Now(), q.message, q.from), q.from)
		case <-due:
		}
	}
}

func (l *lan) send(datagram []byte, to netip.AddrPort) {
	if datagram != nil {
		_, _ = l.conn.WriteToUDPAddrPort(datagram, to)
	}
}
