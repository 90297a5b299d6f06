package lease

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
)

// A record does not say who gave each of its addresses. So where the table has not seen an offer being made, it takes
// that for the user's, but for those addresses that a program turns out to give.

// handOf returns the node's offer as one by hand, or nil if it has ended. users are the addresses that are known to be the user's.
func handOf(p lanternway.Publication, users []multiaddr.Multiaddr, now time.Time) *hand {
	h := &hand{Addresses: p.Offer.Addresses, Lifetime: p.Offer.Lifetime}
	if p.Offer.Once {
		if h.Until, h.Owed = cmp.Or(p.Lapses, p.Record.Expires), p.Owed; p.Owed {
			h.Until = now.Add(h.Lifetime)
		} else if p.Record.Withdrawn || !h.Until.After(now.Add(lag)) {
			return nil // It has run out, or failed before it had a version.
		}
	}
	if p.Learned {
		h.Doubtful = without(h.Addresses, func(a multiaddr.Multiaddr) bool { return slices.ContainsFunc(users, becomes(a)) })
	}
	return h
}

// giveWay puts the node's offer in the place of e's by hand, for when there is no telling which is the later.
func (t *Table) giveWay(e *entry, now time.Time) {
	var users []multiaddr.Multiaddr
	if e.Hand != nil {
		users = e.Hand.Addresses
	}
	p, known := t.offered(e.key)
	if !known || p.Withdrawn {
		t.clear(e)
	}
	e.Maybe = nil
	if e.Hand, e.Taken = nil, len(e.Leases) > 0; e.Taken {
		p.Learned = true
		e.Hand = handOf(p, users, now)
	}
	t.promise(e)
}

// reclaim takes those doubtful addresses out of e's offer by hand that come of a program which has given the ones here.
func (t *Table) reclaim(e *entry, given []multiaddr.Multiaddr) {
	if e.Hand == nil || len(e.Hand.Doubtful) == 0 {
		return
	}
	h, public := *e.Hand, t.node.Status().Addresses
	programs := func(a multiaddr.Multiaddr) bool {
		samePeer := func(b multiaddr.Multiaddr) bool { return peerOf(a) != "" && peerOf(a) == peerOf(b) }
		ip, _ := SplitIP(a)
		same := a.Equal
		if slices.ContainsFunc(public, func(at netip.AddrPort) bool { return at.Addr() == ip }) {
			same = becomes(a)
		}
		return slices.ContainsFunc(e.Hand.Doubtful, a.Equal) &&
			(a.Equal(Downloading) || slices.ContainsFunc(given, same) || slices.ContainsFunc(given, samePeer))
	}
	if h.Addresses, h.Doubtful = without(h.Addresses, programs), without(h.Doubtful, programs); len(h.Addresses) == len(e.Hand.Addresses) {
		return
	}
	if e.Hand = &h; len(h.Addresses) == 0 {
		e.Hand = nil
	}
	t.promise(e)
}

// becomes matches a, and the addresses from which the node could make it by filling in its own.
func becomes(a multiaddr.Multiaddr) func(multiaddr.Multiaddr) bool {
	_, rest := SplitIP(a)
	return func(b multiaddr.Multiaddr) bool {
		ip, others := SplitIP(b)
		return a.Equal(b) || ip.IsUnspecified() && rest.Equal(others)
	}
}

// peerOf returns the libp2p peer that a ends in, if any.
func peerOf(a multiaddr.Multiaddr) string {
	if len(a) == 0 || a[len(a)-1].Code() != multiaddr.P_P2P {
		return ""
	}
	return a[len(a)-1].Value()
}

func without(addresses []multiaddr.Multiaddr, unwanted func(multiaddr.Multiaddr) bool) []multiaddr.Multiaddr {
	return slices.DeleteFunc(slices.Clone(addresses), unwanted)
}
