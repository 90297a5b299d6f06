package driver

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/files"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// resolvePeriod is how often a peer that hears from nobody, or has lost a bootstrap peer, resolves names again, and at first it does so sooner. It may have started before
	// its link was up, or a name may have moved. Any other peer does so once in refreshPeriod, since it may be on an island.
	resolvePeriod, refreshPeriod = 30 * time.Second, 10 * time.Minute
	// maxPerName bounds how many addresses one name can have us ask.
	maxPerName = 8
)

// lookUpIPs is a variable for the tests, which must not ask a real name server.
var lookUpIPs = net.DefaultResolver.LookupNetIP

// splitBootstrap parts the peers that can be asked at once from those with names.
func splitBootstrap(contacts []files.Contact) (literal []wire.Contact, named []files.Contact) {
	for _, c := range contacts {
		if ip, err := netip.ParseAddr(c.Host); err == nil {
			literal = append(literal, contactAt(c, ip))
		} else {
			named = append(named, c)
		}
	}
	return literal, named
}

// resolve tells the core where the named peers are, each as soon as it is
// known, so that a slow name holds up neither the start nor the other names.
func (d *Driver) resolve(ctx context.Context, literal []wire.Contact, named []files.Contact) {
	resolved := make([][]wire.Contact, len(named)) // under d.mu
	for due, last, wait := true, time.Now(), time.Second; ; wait = min(2*wait, resolvePeriod) {
		var names sync.WaitGroup
		for i := 0; due && i < len(named); i++ {
			names.Go(func() {
				if contacts := d.lookUpName(ctx, named[i]); len(contacts) > 0 {
					d.step(func(time.Time) {
						if !slices.Equal(resolved[i], contacts) {
							resolved[i] = contacts
							d.core.SetBootstrap(append(slices.Concat(resolved...), literal...))
						}
					})
				}
			})
		}
		names.Wait()
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		d.Inspect(func(p *dht.Peer, now time.Time) {
			due = p.Role() == dht.Joining || p.Unanswered(now) > resolvePeriod/2 || p.MissesBootstrap() || time.Since(last) > refreshPeriod
		})
		if due {
			last = time.Now()
		}
	}
}

func (d *Driver) lookUpName(ctx context.Context, c files.Contact) (contacts []wire.Contact) {
	ips, err := lookUpIPs(ctx, "ip", c.Host)
	if err != nil && ctx.Err() == nil {
		d.logger.Warn("a bootstrap peer's name does not resolve; check its spelling, and this machine's DNS", "error", err)
	}
	for _, ip := range ips[:min(len(ips), maxPerName)] {
		contacts = append(contacts, contactAt(c, ip))
	}
	slices.SortFunc(contacts, func(a, b wire.Contact) int { return a.Addr.Compare(b.Addr) })
	return contacts
}

func contactAt(c files.Contact, ip netip.Addr) wire.Contact {
	return wire.Contact{ID: identity.ID{Key: c.Key}, Addr: netip.AddrPortFrom(ip.Unmap(), c.Port)}
}
