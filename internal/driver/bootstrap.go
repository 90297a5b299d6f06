package driver

import (
	"context"
	"maps"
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
	// joinResolveWait is how long the names in a new link may hold up its other peers.
	joinResolveWait = 3 * time.Second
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

// bootstrap is whom a Driver has been given to join through. It is under the Driver's lock.
type bootstrap struct {
	literal  []wire.Contact
	named    []files.Contact
	resolved map[files.Contact][]wire.Contact
	// resolve starts the worker that follows the names, the first time that it is called.
	resolve func()
}

func (b *bootstrap) set(contacts []files.Contact) {
	b.literal, b.named = splitBootstrap(contacts)
	maps.DeleteFunc(b.resolved, func(c files.Contact, _ []wire.Contact) bool { return !slices.Contains(b.named, c) })
}

func (b *bootstrap) contacts() (all []wire.Contact) {
	for _, c := range b.named {
		all = append(all, b.resolved[c]...)
	}
	return append(all, b.literal...)
}

func (b *bootstrap) namedKeys() (keys []identity.Key) {
	for _, c := range b.named {
		if !slices.Contains(keys, c.Key) {
			keys = append(keys, c.Key)
		}
	}
	return keys
}

// Join replaces Config.Bootstrap with all, which has the peers of a new link, and waits until one of those answers.
// members is that link's count.
func (d *Driver) Join(ctx context.Context, all, linked []files.Contact, members int) error {
	b := &d.bootstrap
	d.step(func(time.Time) {
		b.set(all)
		if len(b.named) > 0 {
			b.resolve()
		}
	})
	peers, named := splitBootstrap(linked)
	soon, cancel := context.WithTimeout(ctx, joinResolveWait)
	defer cancel()
	d.resolveAll(soon, named)
	return d.call(ctx, make(chan dht.Result, 1), nil, func(now time.Time) dht.Call {
		for _, c := range named {
			peers = append(peers, b.resolved[c]...)
		}
		return d.core.Join(now, dht.Link{Bootstrap: b.contacts(), Named: b.namedKeys(), Peers: peers, Members: members})
	}).Err
}

// resolveAll tells the core where the named peers are, each as soon as it is
// known, so that a slow name holds up neither the start nor the other names.
func (d *Driver) resolveAll(ctx context.Context, named []files.Contact) {
	var names sync.WaitGroup
	for _, c := range named {
		names.Go(func() {
			contacts := d.lookUpName(ctx, c)
			d.step(func(time.Time) {
				if b := &d.bootstrap; len(contacts) > 0 && !slices.Equal(b.resolved[c], contacts) {
					b.resolved[c] = contacts
					d.core.SetBootstrap(b.contacts())
				}
			})
		})
	}
	names.Wait()
}

// resolve follows the names for as long as the Driver runs.
func (d *Driver) resolve(ctx context.Context) {
	for due, last, wait := true, time.Now(), time.Second; ; wait = min(2*wait, resolvePeriod) {
		if due {
			var named []files.Contact
			d.Inspect(func(*dht.Peer, time.Time) { named = d.bootstrap.named })
			d.resolveAll(ctx, named)
		}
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
