package rpc

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A liar can announce any number of IDs at a victim's address, and each would draw a member's upkeep there. A single
// one looks like a member beyond a partition, who must be called on. So the limit is for hosts that are said to have
// several members, none of whom has ever answered. Users' calls go out regardless, and any packet ends it.

const (
	// muteIDs is how many members that takes. A member that has replaced its identity is listed twice for a while.
	muteIDs = 3
	// Such a host is sent muteBurst bytes, and then one byte in each muteByteTime, which is a Ping a minute.
	muteBurst, muteByteTime = 1200, time.Second / 2
	// muteHosts is how many hosts are watched, at least. One that is being sent much is never the one to be forgotten.
	muteHosts = 32
)

// A muteHost has been sent upkeep, and has not answered.
type muteHost struct {
	// ids are the prefixes of the first keys that were sought there, and since is when the first was.
	ids   [muteIDs]uint32
	since time.Duration
	// paid is when it will have earned all that it was sent. Both times are as Clock.Elapsed gives them.
	paid time.Duration
}

// watches reports whether a request is upkeep for an address that has not answered before. Every reply brings a pass.
func (ep *Endpoint) watches(purpose wire.Purpose, to wire.Contact) bool {
	return purpose > wire.ForPublish && ep.passes.show(ep.env, to.Addr) == 0
}

// withholds reports whether a request must not be sent, since its host has had its allowance.
func (ep *Endpoint) withholds(purpose wire.Purpose, to wire.Contact) bool {
	h, _ := ep.mute.Get(ep.hostOf(to.Addr))
	if h.ids[muteIDs-1] == 0 {
		return false
	}
	if ep.env.Elapsed()-h.since < ep.Gauge.FullPatience() || !ep.watches(purpose, to) {
		return false
	}
	ep.mute.Put(ep.hostOf(to.Addr), h)
	return h.paid-ep.env.Elapsed() > muteBurst*muteByteTime
}

// bookUnanswered counts a request against its host, until that answers.
func (ep *Endpoint) bookUnanswered(purpose wire.Purpose, to wire.Contact, size int) {
	if !ep.watches(purpose, to) {
		return
	}
	now := ep.env.Elapsed()
	h, known := ep.mute.Get(ep.hostOf(to.Addr))
	if !known {
		h = muteHost{since: now, paid: now}
	}
	id := uint32(to.Key.Prefix())
	if free := slices.Index(h.ids[:], 0); free >= 0 && !slices.Contains(h.ids[:], id) {
		h.ids[free] = id
	}
	h.paid = min(max(h.paid, now)+time.Duration(size)*muteByteTime, now+(muteBurst+wire.MaxDatagram)*muteByteTime)
	ep.mute.Put(ep.hostOf(to.Addr), h)
}

// heardFrom takes a host that has answered or asked us anything. A request may be forged, which only brings the host
// the upkeep that it would get without a limit. To insist on a pass would let liars keep a newcomer from being heard.
func (ep *Endpoint) heardFrom(addr netip.AddrPort) { ep.mute.Delete(ep.hostOf(addr)) }

// hostOf returns a hash of an address's Source. One who finds a collision gains no more than by forging a request.
func (ep *Endpoint) hostOf(addr netip.AddrPort) uint64 { return HashOf(ep.Source(addr)) }

// HashOf returns a hash of an address. Anyone can make two collide.
func HashOf(addr netip.AddrPort) uint64 {
	ip := addr.Addr().As16()
	hash := keyspace.Mix(keyspace.Mix(binary.BigEndian.Uint64(ip[:])) ^ binary.BigEndian.Uint64(ip[8:]))
	return hash ^ uint64(addr.Port())
}
