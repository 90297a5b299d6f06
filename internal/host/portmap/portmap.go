// Package portmap talks a home router into forwarding a UDP port, by NAT-PMP or
// UPnP, and keeps it so.
//
// It sends to the default gateway and to nothing else, whatever that says, and
// only if the gateway has a private address. What a router claims is a hint:
// whether strangers get through is for the protocol core to find out.
package portmap

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/libp2p/go-netroute"
)

const (
	// lease is how long a mapping outlives a node that is killed.
	lease = time.Hour
	// checkPeriod is how soon a router that has restarted or moved is noticed.
	checkPeriod = 30 * time.Second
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
	// Protocol is "NAT-PMP" or "UPnP".
	Protocol string
	// External is the address that the router says it forwards.
	External netip.AddrPort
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

	// router is the one that mapped the port at the last check, if any, and via the way to it.
	router router
	via    route
	// holder is the last that did. A check that fails does not end its mapping, which may be for ever.
	holder router
}

// A route is the way to the gateway.
type route struct{ self, gateway netip.Addr }

// A router is a gateway, spoken to in one protocol.
type router interface {
	// forward makes sure of the mapping, and returns its outer end.
	forward(ctx context.Context) (netip.AddrPort, error)
	remove(ctx context.Context) error
	fmt.Stringer
}

// Start maps the port of a socket that listens at the given address. It returns
// at once, and calls report after every exchange with the router.
func Start(listen netip.AddrPort, report func(Mapping)) *Mapper {
	return start(listen, report, defaultRoute)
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
		mapping, wait := m.ensure(ctx), checkPeriod
		if ctx.Err() != nil {
			break
		}
		if m.report(mapping); mapping.Err == nil {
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

func (m *Mapper) giveBack() {
	if m.holder != nil {
		last, cancel := context.WithTimeout(context.Background(), farewell)
		defer cancel()
		_ = m.holder.remove(last) // Failing that, the lease runs out.
	}
	m.holder = nil
}

// ensure tries the protocol that worked last, and then each from the start.
func (m *Mapper) ensure(ctx context.Context) Mapping {
	via, err := m.route()
	if ip := m.listen.Addr(); err == nil && !ip.IsUnspecified() && ip != via.self {
		err = fmt.Errorf("the node does not listen at %s, where the router would forward to", via.self)
	}
	if err != nil {
		m.router = nil
		return Mapping{Err: err}
	}
	if via != m.via {
		// The mapping to our old address would keep the port from the new one.
		if via.gateway == m.via.gateway {
			m.giveBack()
		}
		m.router, m.via = nil, via
	}
	port := m.listen.Port()
	afresh := &upnp{route: via, port: port, external: port}
	if last, ok := m.holder.(*upnp); ok && last.route == via {
		afresh.external, afresh.ownTaken = last.external, last.ownTaken // That mapping may well stand, and a second would leave it behind.
	}
	routers := []router{m.router, &natPMP{route: via, port: port}, afresh}
	var failures [3]error
	for i, r := range routers {
		if r == nil {
			continue
		}
		external, err := r.forward(ctx)
		if ctx.Err() != nil && err != nil {
			return Mapping{Err: err}
		}
		if failures[i] = err; err == nil {
			m.router, m.holder = r, r
			return Mapping{Protocol: r.String(), External: external}
		}
	}
	m.router = nil
	return Mapping{Err: fmt.Errorf("the router at %s maps no port (NAT-PMP: %.100w; UPnP: %.100w)", via.gateway, failures[1], failures[2])}
}

var errNoAnswer = errors.New("no answer")

// plain turns every way of not being there into errNoAnswer.
func plain(err error) error {
	if _, ok := errors.AsType[net.Error](err); ok {
		return errNoAnswer
	}
	return err
}

// defaultRoute asks the system how it would reach the internet. It sends nothing.
func defaultRoute() (r route, err error) {
	table, err := netroute.New()
	if err != nil {
		return r, fmt.Errorf("cannot read this machine's routes: %w", err)
	}
	_, gateway, self, err := table.Route(net.IPv4(192, 0, 2, 1))
	r.self, _ = netip.AddrFromSlice(self.To4())
	r.gateway, _ = netip.AddrFromSlice(gateway.To4())
	if err != nil || !r.self.IsPrivate() || !r.gateway.IsPrivate() {
		return route{}, ErrNoRouter
	}
	return r, nil
}
