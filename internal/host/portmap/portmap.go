// Package portmap talks a home router into forwarding a UDP or TCP port, by NAT-PMP, PCP
// or UPnP, and keeps it so.
//
// It deals with the default gateway and with nothing else, whatever that says, and
// only if the gateway has a private address. Only UPnP's search also goes to the
// LAN. What a router claims is a hint: whether strangers get through is for the
// protocol core to find out.
package portmap

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"time"

	"github.com/libp2p/go-netroute"

	"github.com/lanternway/lanternway/internal/host/routes"
)

const (
	// lease is how long a mapping outlives a node that is killed.
	lease = time.Hour
	// checkPeriod is how soon a router that has restarted or moved is noticed.
	checkPeriod = 30 * time.Second
	// minRenewal is the least time between renewals, however short a lease the router grants (RFC 6887, 11.2.1).
	minRenewal = 4 * time.Second
	// A router that will not map is asked again at intervals that double between these.
	minRetry, maxRetry = 2 * time.Second, 5 * time.Minute
	// patience is how long a router has for one exchange, and farewell how long it
	// may hold up a node that is stopping.
	patience, farewell = 3 * time.Second, time.Second
)

// ErrNoRouter means that this machine is not behind a home router.
var ErrNoRouter = errors.New("this machine has no gateway at a private IPv4 address")

// A Mapping is what the router has agreed to, or why it has not.
type Mapping struct {
	// Protocol is "NAT-PMP", "PCP" or "UPnP".
	Protocol string
	// External is the address that the router says it forwards.
	External netip.AddrPort
	// Internal is the machine's address that it forwards to.
	Internal netip.Addr
	Err      error
}

// A Mapper keeps one port mapped.
type Mapper struct {
	listen netip.AddrPort
	report func(Mapping)
	route  func() (route, error)

	hurry  chan struct{}
	cancel context.CancelFunc
	done   chan struct{}

	// via is the way to the gateway at the last check, and routers are that gateway in each protocol.
	via     route
	routers []router
	// holder is the last that mapped the port. A check that fails does not end its mapping, which may be for ever.
	holder router
}

// A route is the way to the gateway.
type route struct {
	self, gateway netip.Addr
	// link is the index of the interface, or 0 if that cannot do multicast.
	link int
	// tcp says that the port to be forwarded is one of TCP, and not of UDP.
	tcp bool
}

// transport returns the port's protocol as UPnP spells it.
func (r route) transport() string {
	if r.tcp {
		return "TCP"
	}
	return "UDP"
}

// A grant is the outer end of a mapping, and how long the router has promised to keep it.
type grant struct {
	external netip.AddrPort
	lifetime time.Duration
}

// A router is a gateway, spoken to in one protocol.
type router interface {
	// forward makes sure of the mapping.
	forward(ctx context.Context) (grant, error)
	remove(ctx context.Context) error
	fmt.Stringer
}

// Start maps the port of a UDP socket that listens at the given address. It returns
// at once, and calls report after every exchange with the router.
func Start(listen netip.AddrPort, report func(Mapping)) *Mapper {
	return start(listen, report, defaultRoute)
}

// StartTCP is Start for a TCP listener.
func StartTCP(listen netip.AddrPort, report func(Mapping)) *Mapper {
	return start(listen, report, func() (route, error) {
		r, err := defaultRoute()
		r.tcp = true
		return r, err
	})
}

func start(listen netip.AddrPort, report func(Mapping), route func() (route, error)) *Mapper {
	ctx, cancel := context.WithCancel(context.Background())
	m := &Mapper{listen: listen, report: report, route: route, hurry: make(chan struct{}, 1), cancel: cancel, done: make(chan struct{})}
	go m.run(ctx)
	return m
}

// Check has the router asked now, for when the machine may have moved.
func (m *Mapper) Check() {
	select {
	case m.hurry <- struct{}{}:
	default:
	}
}

// Close removes the mapping, if the router is quick about it.
func (m *Mapper) Close() {
	m.cancel()
	select {
	case <-m.done:
	case <-time.After(farewell):
	}
}

func (m *Mapper) run(ctx context.Context) {
	defer close(m.done)
	for retry := minRetry; ctx.Err() == nil; {
		mapping, lifetime := m.ensure(ctx)
		if ctx.Err() != nil {
			break
		}
		m.report(mapping)
		wait := renewAfter(lifetime)
		if mapping.Err == nil {
			retry = minRetry
		} else {
			wait, retry = retry, min(2*retry, maxRetry)
		}
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		case <-m.hurry:
			retry = minRetry
		}
	}
	m.giveBack()
}

func renewAfter(lifetime time.Duration) time.Duration {
	return min(max(lifetime/2, minRenewal), checkPeriod)
}

func (m *Mapper) giveBack() {
	if m.holder != nil {
		last, cancel := context.WithTimeout(context.Background(), farewell)
		defer cancel()
		_ = m.holder.remove(last) // Failing that, the lease runs out.
	}
	m.holder = nil
}

// ensure tries the protocol that worked last, and then the others. It also returns how long the mapping will last.
func (m *Mapper) ensure(ctx context.Context) (Mapping, time.Duration) {
	if err := m.followRoute(); err != nil {
		return Mapping{Err: err}, 0
	}
	var failures []string
	for i, r := range m.routers {
		g, err := r.forward(ctx)
		if err == nil {
			m.holder = r
			m.routers[0], m.routers[i] = r, m.routers[0]
			return Mapping{Protocol: r.String(), External: g.external, Internal: m.via.self}, g.lifetime
		}
		if ctx.Err() != nil {
			return Mapping{Err: err}, 0
		}
		failures = append(failures, fmt.Sprintf("%s: %.100v", r, err))
	}
	return Mapping{Err: fmt.Errorf("the router at %s maps no port (%s)", m.via.gateway, strings.Join(failures, "; "))}, 0
}

// followRoute starts afresh with each protocol if the way to the gateway has changed.
func (m *Mapper) followRoute() error {
	via, err := m.route()
	if err != nil {
		return err
	}
	if ip := m.listen.Addr(); !ip.IsUnspecified() && ip != via.self {
		return fmt.Errorf("the node does not listen at %s, where the router would forward to", via.self)
	}
	if via == m.via {
		return nil
	}
	// The mapping to our old address would keep the port from the new one.
	if via.gateway == m.via.gateway {
		m.giveBack()
	}
	// NAT-PMP goes before PCP because it has no nonce, so a node that was killed can renew its old mapping.
	port := m.listen.Port()
	m.via = via
	m.routers = []router{
		&natPMP{route: via, port: port},
		newPCP(via, port),
		&upnp{route: via, port: port, external: port},
	}
	return nil
}

var (
	errNoAnswer     = errors.New("no answer")
	errNotConnected = errors.New("it is not connected")
	errOtherMapping = errors.New("its answer is not for the mapping that was asked")
)

// A refusal is a router's error code. Its words are not passed on.
type refusal int

func (r refusal) Error() string { return fmt.Sprintf("refused with error %d", int(r)) }

// plain turns every way of not being there into errNoAnswer.
func plain(err error) error {
	if _, ok := errors.AsType[net.Error](err); ok {
		return errNoAnswer
	}
	return err
}

// defaultRoute asks the system how it would reach the internet. It sends nothing.
func defaultRoute() (r route, err error) {
	machine, machineErr := routes.Read()
	table, err := netroute.New()
	if err = errors.Join(machineErr, err); err != nil {
		return r, fmt.Errorf("cannot read this machine's routes: %w", err)
	}
	// A VPN by IPsec has no interface, so its route names the home's router, whose address it is there to hide.
	way := machine.OwnWay(false)
	if way.Link == "" || (way.Tunnel != "" && way.Tunnel != way.Link) {
		return r, ErrNoRouter
	}
	link, gateway, self, err := table.Route(way.To.AsSlice())
	r.self, _ = netip.AddrFromSlice(self.To4())
	r.gateway, _ = netip.AddrFromSlice(gateway.To4())
	if err != nil || !r.self.IsPrivate() || !r.gateway.IsPrivate() {
		return route{}, ErrNoRouter
	}
	if link != nil && link.Flags&net.FlagMulticast != 0 {
		r.link = link.Index
	}
	return r, nil
}
