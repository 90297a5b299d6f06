package portmap

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"strconv"
	"time"
)

// The refusals of an Internet Gateway Device that mean something to us.
const (
	notAuthorized refusal = 606
	noSuchEntry   refusal = 714
	portTaken     refusal = 718
	// portReserved is for a port that has been forwarded by hand or by another protocol.
	portReserved refusal = 729
)

// otherPorts is how many other ports are tried if the node's own is taken.
const otherPorts = 3

// upnp speaks to an Internet Gateway Device, of version 1 or 2.
type upnp struct {
	route
	port, external uint16

	service *service
	// permanent says that the router has taken a mapping only without a lease.
	permanent bool
	renewed   time.Time
	// ownTaken says that another mapping has the node's own port. Peers see the node at that one, so it is taken back when it is free.
	ownTaken bool
	// called is how the router has named this machine in a mapping that it had just made. That may be a host name.
	called string
}

func (*upnp) String() string { return "UPnP" }

// forward goes on with the connection that has the mapping, and failing that looks at all that the router has.
func (u *upnp) forward(ctx context.Context) (grant, error) {
	last := u.service
	if last != nil {
		if g, err := u.keep(ctx); err == nil {
			return g, nil
		}
	}
	services, err := discover(ctx, u.route)
	for _, u.service = range services {
		var g grant
		g, err = u.keep(ctx)
		if err == nil {
			return g, nil
		}
	}
	u.service = last // Its mapping may still stand, and is to be removed at a stop.
	return grant{}, err
}

// keep looks before it maps, since some routers write every mapping to flash.
func (u *upnp) keep(ctx context.Context) (grant, error) {
	ip, err := u.service.externalIP(ctx)
	if err != nil {
		return grant{}, err
	}
	if u.ownTaken && errors.Is(u.lookAtOwnPort(ctx), noSuchEntry) {
		_ = u.remove(ctx) // Failing that, its lease runs out.
		u.external, u.ownTaken = u.port, false
	}
	if time.Since(u.renewed) > lease/2 || !u.mapped(ctx) {
		err = u.add(ctx)
	}
	return grant{netip.AddrPortFrom(ip, u.external), lease}, err
}

// An entry names a mapping. Routers want arguments in the order of the standard.
type entry struct{ NewRemoteHost, NewExternalPort, NewProtocol string }

func (u *upnp) entry() *entry { return &entry{"", decimal(u.external), u.transport()} }

// A target is where a mapping leads.
type target struct{ NewInternalClient, NewInternalPort string }

func (u *upnp) look(ctx context.Context) (to target, err error) {
	err = u.service.call(ctx, "GetSpecificPortMappingEntry", u.entry(), &to)
	return to, err
}

func (u *upnp) isHere(to target) bool {
	return to.NewInternalClient == u.self.String() || (u.called != "" && to.NewInternalClient == u.called)
}

func (u *upnp) mapped(ctx context.Context) bool {
	to, err := u.look(ctx)
	return err == nil && u.isHere(to) && to.NewInternalPort == decimal(u.port)
}

// learnName follows a mapping that the router has granted.
func (u *upnp) learnName(ctx context.Context) {
	to, err := u.look(ctx)
	if _, notIP := netip.ParseAddr(to.NewInternalClient); err == nil && notIP != nil {
		u.called = to.NewInternalClient
	}
}

// lookAtOwnPort succeeds if the router has a mapping at the node's own port, for anyone.
func (u *upnp) lookAtOwnPort(ctx context.Context) error {
	return u.service.call(ctx, "GetSpecificPortMappingEntry", &entry{"", decimal(u.port), u.transport()}, nil)
}

// add maps the port that was mapped last, or another if that is not to be had.
func (u *upnp) add(ctx context.Context) (err error) {
	last := u.external
	for range 1 + otherPorts {
		err = u.addWithAnyLease(ctx)
		if err == nil {
			u.learnName(ctx)
		}
		// Some routers take the renewal of a mapping for a conflict with it.
		if err == nil || (unavailable(err) && u.mapped(ctx)) {
			u.renewed = time.Now().Round(0) // The lease runs on while this machine sleeps.
			return nil
		}
		if !unavailable(err) {
			break
		}
		u.ownTaken = u.lookAtOwnPort(ctx) == nil
		u.external = 1<<15 + rand.N[uint16](1<<15)
	}
	u.external = last
	u.ownTaken = u.ownTaken && last != u.port
	return err
}

// unavailable says whether a refusal may concern only the outer port that was asked for.
func unavailable(err error) bool {
	return errors.Is(err, portTaken) || errors.Is(err, portReserved) || errors.Is(err, notAuthorized)
}

// addWithAnyLease asks for a mapping without a lease if one with a lease fails. The standard has error 725 for a
// router that knows no leases, but such routers also say 402, or fail with no code at all.
func (u *upnp) addWithAnyLease(ctx context.Context) error {
	if !u.permanent {
		err := u.addFor(ctx, lease)
		if err == nil || unavailable(err) || ctx.Err() != nil {
			return err
		}
	}
	err := u.addFor(ctx, 0)
	u.permanent = err == nil
	return err
}

// addFor is seen through even if ctx ends, so that what it maps can be removed.
func (u *upnp) addFor(ctx context.Context, lifetime time.Duration) error {
	return u.service.call(context.WithoutCancel(ctx), "AddPortMapping", &struct {
		NewRemoteHost, NewExternalPort, NewProtocol, NewInternalPort, NewInternalClient string
		NewEnabled, NewPortMappingDescription, NewLeaseDuration                         string
	}{
		"", decimal(u.external), u.transport(), decimal(u.port), u.self.String(),
		"1", "Lanternway", decimal(uint16(lifetime.Seconds())),
	}, nil)
}

// remove leaves alone a mapping that leads to another machine, which may have taken the port after a restart of
// the router. Not every router can be asked that.
func (u *upnp) remove(ctx context.Context) error {
	if to, err := u.look(ctx); err == nil && to.NewInternalClient != "" && !u.isHere(to) {
		return nil
	}
	return u.service.call(ctx, "DeletePortMapping", u.entry(), nil)
}

func decimal(n uint16) string { return strconv.Itoa(int(n)) }
