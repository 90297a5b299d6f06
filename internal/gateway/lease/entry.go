package lease

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/record"
)

// SplitIP returns the IP address that a starts with, which is not valid if
// there is none, and the rest of a.
func SplitIP(a multiaddr.Multiaddr) (ip netip.Addr, rest multiaddr.Multiaddr) {
	if len(a) == 0 || a[0].Code() != multiaddr.P_IP4 && a[0].Code() != multiaddr.P_IP6 {
		return ip, a
	}
	ip, _ = netip.AddrFromSlice(a[0].RawValue())
	return ip.Unmap(), a[1:]
}

// An entry is the leases on one key, and the state of their record.
type entry struct {
	key     lanternway.Key
	holders []holder // the one heard from last is last

	next    *Outcome // of the publish that has not begun yet, if one is wanted
	busy    bool
	expires time.Time     // of the record, or zero unless readers get it and it names just these holders
	short   bool          // readers get it, but the network is too small to save it
	public  [2]netip.Addr // the node's, when the record was signed
}

type holder struct {
	client       string
	addresses    []multiaddr.Multiaddr
	since, until time.Time
}

func (e *entry) idle() bool { return e.next == nil && !e.busy }

// hold puts h in place of its client's earlier lease, and returns it as it is kept.
func (e *entry) hold(h holder) holder {
	at := slices.IndexFunc(e.holders, func(old holder) bool { return old.client == h.client })
	if at < 0 || !sameAddresses(e.holders[at].addresses, h.addresses) {
		e.expires = time.Time{}
	}
	if at >= 0 {
		h.since = e.holders[at].since
		e.holders = slices.Delete(e.holders, at, at+1)
	} else if len(e.holders) == maxClients {
		e.holders = slices.Delete(e.holders, 0, 1)
	}
	e.holders = append(e.holders, h)
	return h
}

func (e *entry) drop(gone func(holder) bool) {
	if slices.ContainsFunc(e.holders, gone) {
		e.holders, e.expires = slices.DeleteFunc(e.holders, gone), time.Time{}
	}
}

// followsNode reports whether the node fills its own address into e's record.
func (e *entry) followsNode() bool {
	for _, h := range e.holders {
		for _, a := range h.addresses {
			if ip, _ := SplitIP(a); ip.IsUnspecified() {
				return true
			}
		}
	}
	return false
}

// offer returns what to publish, or nil if it is time to withdraw.
func (e *entry) offer() *lanternway.Offer {
	if len(e.holders) == 0 {
		return nil
	}
	offer := &lanternway.Offer{Lifetime: time.Second, Once: true}
	for _, h := range e.holders {
		offer.Addresses = append(offer.Addresses, h.addresses...)
		offer.Lifetime = max(offer.Lifetime, time.Until(h.until))
	}
	offer.Addresses = fit(offer.Addresses)
	return offer
}

// fit returns as many addresses as a record has room for. It gives up the
// longest, which are for browsers and relays, and keeps plain TCP and QUIC.
func fit(addresses []multiaddr.Multiaddr) []multiaddr.Multiaddr {
	var draft record.Draft
	slices.SortStableFunc(addresses, func(a, b multiaddr.Multiaddr) int { return cmp.Compare(len(a.Bytes()), len(b.Bytes())) })
	for i, a := range addresses {
		if draft.Addresses = append(draft.Addresses, a.Bytes()); draft.Check() != nil {
			return addresses[:i]
		}
	}
	return addresses
}
