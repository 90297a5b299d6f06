package ipfs

import (
	"context"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// The node publishes more addresses than Kubo names: its public IP in place of one on the LAN, and ports that Kubo has
// left unsaid. This file keeps those within Kubo's own settings.

// announceSettings are those of Kubo's under Addresses.
type announceSettings struct {
	// Announce, if it has any, is all that Kubo wants known. NoAnnounce has addresses, and ranges such as
	// /ip4/10.0.0.0/ipcidr/8, that it does not want known.
	Announce, NoAnnounce []string
	// isUnread says that Kubo has not told them.
	isUnread bool
}

// allowsUnsaid reports whether the node may add addresses that the program has not named.
func (s announceSettings) allowsUnsaid() bool { return len(s.Announce) == 0 && !s.isUnread }

// excludes reports whether NoAnnounce has an address, once the node has filled in its own IP from among public.
func (s announceSettings) excludes(a multiaddr.Multiaddr, public []netip.AddrPort) bool {
	ip, rest := lease.SplitIP(a)
	filled := ip
	for _, at := range public {
		if ip.IsUnspecified() && at.Addr().Is4() == ip.Is4() {
			filled = at.Addr()
		}
	}
	return slices.ContainsFunc(s.NoAnnounce, func(text string) bool {
		entry, _ := multiaddr.NewMultiaddr(text) // Kubo does not start with a bad one.
		its, after := lease.SplitIP(entry)
		if len(after) == 1 && after[0].Code() == multiaddr.P_IPCIDR {
			return netip.PrefixFrom(its, int(after[0].RawValue()[0])).Contains(filled)
		}
		return (its == ip || its == filled) && after.Equal(rest)
	})
}

// lastSettings spares Kubo a call for each block that it provides.
type lastSettings struct {
	mu       sync.Mutex
	peer     string
	read     time.Time
	settings announceSettings
}

// settingsAge is how long they are taken to stand. Kubo itself heeds a change only once it has been restarted.
const settingsAge = 2 * time.Second

// settingsOf returns those of a peer. Only the attached Kubo can be asked.
func (rt *Router) settingsOf(ctx context.Context, id PeerID) announceSettings {
	k, last := rt.attached.get(), &rt.settings
	if k.ID != id.String() {
		return announceSettings{}
	}
	last.mu.Lock()
	defer last.mu.Unlock()
	if last.peer != k.ID {
		last.peer, last.read, last.settings = k.ID, time.Time{}, announceSettings{isUnread: true}
	}
	if time.Since(last.read) > settingsAge {
		var reply struct{ Value announceSettings }
		if k.isRunning(ctx) && k.call(ctx, "config", url.Values{"arg": {"Addresses"}}, &reply) == nil {
			last.settings = reply.Value
		}
		last.read = time.Now()
	}
	return last.settings
}
