package lease

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/record"
)

// Downloading marks the record of a member that does not have the whole content yet. A record has
// only addresses, so this is one, under a domain that is reserved never to lead anywhere (RFC 2606).
var Downloading = multiaddr.StringCast("/dns/downloading.invalid")

// SplitIP returns the IP address that a starts with, which is not valid if
// there is none, and the rest of a.
func SplitIP(a multiaddr.Multiaddr) (ip netip.Addr, rest multiaddr.Multiaddr) {
	if len(a) == 0 || a[0].Code() != multiaddr.P_IP4 && a[0].Code() != multiaddr.P_IP6 {
		return ip, a
	}
	ip, _ = netip.AddrFromSlice(a[0].RawValue())
	return ip.Unmap(), a[1:]
}

// Endpoint returns where a plain TCP address leads, and zero for any other kind.
func Endpoint(a multiaddr.Multiaddr) netip.AddrPort {
	ip, rest := SplitIP(a)
	if len(rest) != 1 || rest[0].Code() != multiaddr.P_TCP {
		return netip.AddrPort{}
	}
	port, _ := strconv.ParseUint(rest[0].Value(), 10, 16)
	return netip.AddrPortFrom(ip, uint16(port))
}

// AtPort returns the addresses of a TCP port at the node's public address, in both IP versions.
func AtPort(port uint16) []multiaddr.Multiaddr {
	tcp := fmt.Sprint("/tcp/", port)
	return []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/0.0.0.0" + tcp), multiaddr.StringCast("/ip6/::" + tcp)}
}

// An entry is the claims on one key, and the state of their record. Its exported fields are kept on disk.
type entry struct {
	// Leases has the one that was heard from last at its end.
	Leases []Held `json:"leases,omitempty"`
	// Taken says that the node's offer may have leases in it. The offer by hand, if there is one, is then in
	// Hand, and an entry without claims is a withdrawal that the node has yet to take on. Until then, whatever
	// the node offers is by hand.
	Taken bool  `json:"taken,omitempty"`
	Hand  *hand `json:"hand,omitempty"`
	// Sent is nil while it is not known what the node offers.
	Sent *sent `json:"sent,omitempty"`
	// Maybe then has the marks of all that it may offer, if only the table has spoken to it.
	Maybe []uint64 `json:"maybe,omitempty"`
	// Asked is when a claim was last made. resumed says that that was before the start, and that it has not been published since.
	Asked   time.Time `json:"asked,omitzero"`
	resumed bool

	key lanternway.Key
	// door is the one whose workers publish it, and queued the lane in which it waits for them.
	door   Door
	queued *lane
	// hurried says that the node has been asked to confirm its key first.
	hurried bool
	// next is the outcome of the publish that has not begun yet, if one is wanted. waiting are all that have not ended.
	next    *Outcome
	waiting []*Outcome
	// busy is closed when the publish in progress ends, which interrupt makes it do at once.
	busy      chan struct{}
	interrupt context.CancelFunc
	// calls numbers the calls by hand, and handCall is the last that has taken effect.
	calls, handCall int
	// change is the number of its last change that must be on disk before the node acts on it.
	change int
}

// A hand is an offer by hand.
type hand struct {
	Addresses []multiaddr.Multiaddr `json:"addresses,omitempty"`
	Lifetime  time.Duration         `json:"lifetime"`
	// Doubtful are those of the addresses that a program may have given, and not the user.
	Doubtful []multiaddr.Multiaddr `json:"doubtful,omitempty"`
	// Until is zero if it is to be renewed.
	Until time.Time `json:"until,omitzero"`
	// Owed marks an offer for once from a list, whose lifetime begins only when it has reached the holders.
	Owed bool `json:"owed,omitempty"`
}

// left returns how long an offer for once has yet to run.
func (h *hand) left(now time.Time) time.Duration {
	if h.Owed {
		return h.Lifetime
	}
	return h.Until.Sub(now)
}

func (h *hand) ended(now time.Time) bool { return h != nil && !h.Until.IsZero() && h.left(now) <= 0 }

// A sent is an offer that the node has taken on.
type sent struct {
	Digest   uint64        `json:"digest"`
	Lifetime time.Duration `json:"lifetime"`
	// Expires is no later than the record does.
	Expires time.Time `json:"expires"`
	// Public is how others saw the node at the time.
	Public []netip.AddrPort `json:"public,omitempty"`
	// Short says that readers get the record, but that the network is too small to save it.
	// Entrusted says that the node has it in its backlog, and tries until it is saved.
	Short     bool `json:"short,omitempty"`
	Entrusted bool `json:"entrusted,omitempty"`
}

func (h Held) sameClient(other Held) bool { return h.Door == other.Door && h.Client == other.Client }

func (l Lease) same(other Lease) bool {
	return l.Partial == other.Partial && l.Source == other.Source && sameAddresses(l.Addresses, other.Addresses)
}

func (e *entry) idle() bool { return e.next == nil && e.busy == nil }

func (e *entry) through(door Door) []Held {
	return slices.DeleteFunc(slices.Clone(e.Leases), func(h Held) bool { return h.Door != door })
}

// tell ends the outcomes that are waiting. A publish that is wanted still is.
func (e *entry) tell(err error) {
	finish(e.waiting, err)
	if e.waiting = nil; e.next != nil {
		e.want()
	}
}

func (e *entry) want() {
	e.next = &Outcome{done: make(chan struct{})}
	e.waiting = append(e.waiting, e.next)
}

func finish(outcomes []*Outcome, err error) {
	for _, o := range outcomes {
		o.err = err
		close(o.done)
	}
}

// merge returns the offer that follows from all claims, or nil if there are none. It has the addresses given by
// hand first and whole, and then the router's. The tracker's come last, since a stranger may be behind those.
func (t *Table) merge(h *hand, leases []Held, now time.Time, public []netip.AddrPort) *lanternway.Offer {
	leases = slices.DeleteFunc(slices.Clone(leases), func(l Held) bool { return !t.isPermitted(l, public) })
	if h == nil && len(leases) == 0 {
		return nil
	}
	offer := &lanternway.Offer{Once: h == nil || !h.Until.IsZero()}
	if h != nil {
		if offer.Addresses, offer.Lifetime = slices.Clone(h.Addresses), h.Lifetime; offer.Once {
			offer.Lifetime = h.left(now)
		}
		if len(h.Addresses) == 0 && len(leases) > 0 {
			offer.Addresses = ownAddresses(public)
		}
	}
	whole, partial := slices.ContainsFunc(offer.Addresses, isEndpoint), false
	var routed, tracked []multiaddr.Multiaddr
	// In order of age, so that a program's asking again changes nothing.
	for _, l := range slices.SortedFunc(slices.Values(leases), func(a, b Held) int { return cmp.Or(a.Since.Compare(b.Since), cmp.Compare(a.Client, b.Client)) }) {
		if l.Door == Router {
			routed = append(routed, l.Addresses...)
		} else {
			// Clients on two machines may have the same port.
			tracked = append(tracked, slices.DeleteFunc(slices.Clone(l.Addresses), func(a multiaddr.Multiaddr) bool { return slices.ContainsFunc(tracked, a.Equal) })...)
			whole, partial = whole || !l.Partial, partial || l.Partial
		}
		offer.Lifetime = max(offer.Lifetime, min(l.Until.Sub(now), l.Lifetime))
	}
	if partial && !whole {
		tracked = append(tracked, Downloading)
	}
	offer.Addresses = fit(fit(offer.Addresses, routed), tracked)
	offer.Lifetime = min(max(offer.Lifetime, time.Second), t.maxLifetime)
	return offer
}

func isEndpoint(a multiaddr.Multiaddr) bool { return Endpoint(a).IsValid() }

// ownAddresses spells out what an offer without addresses stands for.
func ownAddresses(public []netip.AddrPort) (addresses []multiaddr.Multiaddr) {
	for _, a := range public {
		anyIP := "/ip6/::"
		if a.Addr().Is4() {
			anyIP = "/ip4/0.0.0.0"
		}
		addresses = append(addresses, multiaddr.StringCast(fmt.Sprintf("%s/udp/%d", anyIP, a.Port())))
	}
	return addresses
}

// fit adds as many addresses to those that are kept as a record has room for, and readers take only the first few.
// It gives up first those that reach least far, and then the longest, which are for browsers and relays.
func fit(kept, addresses []multiaddr.Multiaddr) []multiaddr.Multiaddr {
	var draft record.Draft
	for _, a := range kept {
		draft.Addresses = append(draft.Addresses, a.Bytes())
	}
	slices.SortStableFunc(addresses, func(a, b multiaddr.Multiaddr) int {
		return cmp.Or(cmp.Compare(nearness(a), nearness(b)), cmp.Compare(len(a.Bytes()), len(b.Bytes())))
	})
	given := kept
	for _, a := range addresses {
		if slices.ContainsFunc(given, a.Equal) {
			continue
		}
		if draft.Addresses = append(draft.Addresses, a.Bytes()); draft.Check() != nil {
			break
		}
		kept = append(kept, a)
	}
	return kept
}

func nearness(a multiaddr.Multiaddr) int {
	switch ip, _ := SplitIP(a); {
	case ip.IsLoopback(), a.Equal(Downloading):
		return 2
	case ip.IsPrivate():
		return 1
	}
	return 0
}

// followsNode reports whether the node fills its own address into offer.
func followsNode(offer lanternway.Offer) bool {
	return len(offer.Addresses) == 0 || slices.ContainsFunc(offer.Addresses, func(a multiaddr.Multiaddr) bool {
		ip, _ := SplitIP(a)
		return ip.IsUnspecified()
	})
}

// unfillable reports whether all of some addresses are to be filled in with an IP version that the node is known to lack.
func unfillable(addresses []multiaddr.Multiaddr, public []netip.AddrPort) bool {
	return len(addresses) > 0 && len(public) > 0 && !slices.ContainsFunc(addresses, func(a multiaddr.Multiaddr) bool {
		ip, _ := SplitIP(a)
		return !ip.IsUnspecified() || slices.ContainsFunc(public, func(at netip.AddrPort) bool { return at.Addr().Is4() == ip.Is4() })
	})
}

// digest stands for all of an offer but its lifetime.
func digest(offer lanternway.Offer) uint64 {
	h := fnv.New64a()
	fmt.Fprint(h, offer.Once)
	for _, a := range offer.Addresses {
		h.Write(a.Bytes())
		h.Write([]byte{0})
	}
	return h.Sum64()
}

// The marks of a withdrawal that the node was given, and of one that its holders have shown it. An offer's is its digest.
const withdrawal, learnedWithdrawal = 0, 1

func markOf(p lanternway.Publication) uint64 {
	switch {
	case !p.Withdrawn:
		return digest(p.Offer)
	case p.Learned:
		return learnedWithdrawal
	}
	return withdrawal
}

func sameAddresses(a, b []multiaddr.Multiaddr) bool {
	return slices.EqualFunc(a, b, multiaddr.Multiaddr.Equal)
}
