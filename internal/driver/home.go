package driver

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/host/mdns"
	"github.com/lanternway/lanternway/internal/host/portmap"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

// watchPeriod is how soon a new address is noticed. Asking is the same on every
// system, and being told is different on each.
const watchPeriod = 5 * time.Second

// Home says what a peer does about the network that its machine is on.
type Home struct {
	// MapPort has the router asked to forward the port.
	MapPort bool
	// MDNS has the peer announce itself on the LAN, and look for others there.
	MDNS bool
}

// Mapping returns what the router last said, which is zero until it has.
func (d *Driver) Mapping() portmap.Mapping {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.mapping
}

// local returns the addresses of the machine, and the router's if it forwards a port. A change
// in them has the core test again whether strangers get through.
func (d *Driver) local(machine []netip.AddrPort) []netip.AddrPort {
	local := slices.Clone(machine)
	if external := d.mapping.External; external.Addr().IsGlobalUnicast() {
		local = append(local, external)
	}
	return local
}

// throughRouter has sharesLink judge the router's address, which is on no interface, by the one that it forwards to.
// Only the core may call the result, since that holds the lock.
func (d *Driver) throughRouter(sharesLink func(own, public netip.Addr) bool) func(own, public netip.Addr) bool {
	if sharesLink == nil {
		return nil
	}
	return func(own, public netip.Addr) bool {
		if own == d.mapping.External.Addr() {
			own = d.mapping.Internal
		}
		return sharesLink(own, public)
	}
}

// watch follows the machine from one address to the next until ctx ends.
func (d *Driver) watch(ctx context.Context, lan mdns.Config) {
	moved, leave := func() {}, func() {}
	defer func() { leave() }()
	if d.home.MapPort {
		mapper := portmap.Start(d.socket.Addr(), d.mapped)
		defer mapper.Close()
		moved = mapper.Check
	}
	for {
		if d.home.MDNS {
			leave()
			leave = mdns.Start(lan)
		}
		if !d.awaitMove(ctx) {
			return
		}
		moved()
	}
}

// awaitMove returns true once the core has been told of new addresses.
func (d *Driver) awaitMove(ctx context.Context) bool {
	var ticks <-chan time.Time
	if d.socket.Addr().Addr().IsUnspecified() {
		ticks = time.Tick(watchPeriod)
	}
	for {
		select {
		case <-ctx.Done():
			return false
		case <-ticks:
		}
		// Only this goroutine writes d.machine, so it may read it without the lock.
		if machine := d.socket.Local(); !slices.Equal(machine, d.machine) {
			d.logger.Info("this machine's addresses have changed")
			return d.step(func(now time.Time) {
				d.noteFormer(d.machine...)
				d.machine = machine
				d.core.SetLocal(now, d.local(machine))
			})
		}
	}
}

func (d *Driver) mapped(m portmap.Mapping) {
	var was portmap.Mapping
	d.step(func(now time.Time) {
		if was, d.mapping = d.mapping, m; m.External != was.External {
			if m.External.IsValid() { // A router that only stops forwarding may well keep its address.
				d.noteFormer(was.External)
			}
			d.core.SetLocal(now, d.local(d.machine))
		}
	})
	switch {
	case m.Err == nil && m.External != was.External:
		d.logger.Info("the router forwards a port to this node", "address", m.External, "by", m.Protocol)
	case m.Err != nil && was.Err == nil:
		d.logger.Info("no port is mapped", "reason", m.Err)
	}
}

func (d *Driver) meet(key identity.Key, addr netip.AddrPort) {
	d.step(func(now time.Time) { d.core.Meet(now, wire.Contact{ID: identity.ID{Key: key}, Addr: addr}) })
}
