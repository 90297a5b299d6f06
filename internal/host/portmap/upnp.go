package portmap

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"strconv"
	"time"

	"github.com/huin/goupnp/soap"
)

// The refusals of an Internet Gateway Device that can be got round.
const (
	noSuchEntry   = 714
	portTaken     = 718
	onlyPermanent = 725
)

// otherPorts is how many other ports are tried if the node's own is taken.
const otherPorts = 3

// upnp speaks to an Internet Gateway Device, of version 1 or 2.
type upnp struct {
	route
	port, external uint16

	service   *service
	permanent bool
	renewed   time.Time
	// ownTaken says that another mapping has the node's own port. Peers see the node at that one, so it is taken back when it is free.
	ownTaken bool
}

func (*upnp) String() string { return "UPnP" }

func (u *upnp) forward(ctx context.Context) (netip.AddrPort, error) {
	if u.service != nil {
		return u.keep(ctx)
	}
	services, err := discover(ctx, u.route)
	// A router lists connections that it does not use, too.
	for _, u.service = range services {
		var external netip.AddrPort
		if external, err = u.keep(ctx); err == nil {
			return external, nil
		}
	}
	return netip.AddrPort{}, err
}

// keep looks before it maps, since some routers write every mapping to flash.
func (u *upnp) keep(ctx context.Context) (netip.AddrPort, error) {
	var outside struct{ NewExternalIPAddress string }
	if err := u.call(ctx, "GetExternalIPAddress", nil, &outside); err != nil {
		return netip.AddrPort{}, err
	}
	ip, err := netip.ParseAddr(outside.NewExternalIPAddress)
	if err != nil || !ip.Is4() || ip.IsUnspecified() {
		return netip.AddrPort{}, errors.New("it is not connected")
	}
	if u.ownTaken && errors.Is(u.lookAtOwnPort(ctx), refusal(noSuchEntry)) {
		_ = u.remove(ctx) // Failing that, its lease runs out.
		u.external, u.ownTaken = u.port, false
	}
	if time.Since(u.renewed) > lease/2 || !u.mapped(ctx) {
		err = u.add(ctx)
	}
	return netip.AddrPortFrom(ip, u.external), err
}

// An entry names a mapping. Routers want arguments in the order of the standard.
type entry struct{ NewRemoteHost, NewExternalPort, NewProtocol string }

func (u *upnp) entry() *entry { return &entry{"", decimal(u.external), "UDP"} }

func (u *upnp) mapped(ctx context.Context) bool {
	var to struct{ NewInternalClient, NewInternalPort string }
	err := u.call(ctx, "GetSpecificPortMappingEntry", u.entry(), &to)
	return err == nil && to.NewInternalClient == u.self.String() && to.NewInternalPort == decimal(u.port)
}

// lookAtOwnPort succeeds if the router has a mapping at the node's own port, for anyone.
func (u *upnp) lookAtOwnPort(ctx context.Context) error {
	return u.call(ctx, "GetSpecificPortMappingEntry", &entry{"", decimal(u.port), "UDP"}, nil)
}

func (u *upnp) add(ctx context.Context) (err error) {
	for range 2 + otherPorts {
		seconds := uint16(lease.Seconds())
		if u.permanent {
			seconds = 0
		}
		// This is seen through even if ctx ends, so that what it maps can be removed.
		err = u.call(context.WithoutCancel(ctx), "AddPortMapping", &struct {
			NewRemoteHost, NewExternalPort, NewProtocol, NewInternalPort, NewInternalClient, NewEnabled, NewPortMappingDescription, NewLeaseDuration string
		}{"", decimal(u.external), "UDP", decimal(u.port), u.self.String(), "1", "Lanternway", decimal(seconds)}, nil)
		switch {
		case err == nil:
			u.renewed = time.Now().Round(0) // The lease runs on while this machine sleeps.
			return nil
		case errors.Is(err, refusal(portTaken)):
			u.ownTaken, u.external = u.lookAtOwnPort(ctx) == nil, 1<<15+rand.N[uint16](1<<15)
		case errors.Is(err, refusal(onlyPermanent)):
			u.permanent = true
		default:
			return err
		}
	}
	return err
}

func (u *upnp) remove(ctx context.Context) error {
	return u.call(ctx, "DeletePortMapping", u.entry(), nil)
}

// A refusal is a router's error code. Its words are not passed on.
type refusal int

func (r refusal) Error() string { return fmt.Sprintf("refused with error %d", int(r)) }

func (u *upnp) call(ctx context.Context, action string, in, out any) error {
	if in == nil {
		in = &struct{}{}
	}
	client := soap.SOAPClient{EndpointURL: u.service.control, HTTPClient: *u.http()}
	err := client.PerformActionCtx(ctx, u.service.kind, action, in, out)
	if fault, ok := errors.AsType[*soap.SOAPFaultError](err); ok {
		return refusal(fault.Detail.UPnPError.Errorcode)
	}
	if err != nil {
		return fmt.Errorf("no proper answer to %s", action)
	}
	return nil
}

func decimal(n uint16) string { return strconv.Itoa(int(n)) }
