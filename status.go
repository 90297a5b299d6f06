package lanternway

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	members "github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/wire"
)

// Status is how a node is doing.
type Status struct {
	Role Role
	// Addresses are how other peers see the node, at most one for each IP version. The port is 0 behind a router that
	// changes ports.
	Addresses []netip.AddrPort
	// Moved says that the machine or its router has given one of those up, and no peer has been heard for a while.
	Moved bool
	// Mapping is what the router last said. It is zero if it has not been asked.
	Mapping Mapping
	// UploadCap is in bytes a second, or 0 if there is none.
	UploadCap int
	// Contacts is the size of the routing table: the members that the node lists, less
	// those that have just been silent. That is everyone, in a network of up to 10,000.
	Contacts int
	// BehindRouters counts the peers that strangers cannot reach, and that keep in touch with this node. Only a node that
	// can be reached has any. Until there are more than 8 such nodes, each has them all.
	BehindRouters int
	// BootstrapPeers is how many other peers the node was given to join through.
	BootstrapPeers int
	// KnowsOthers says that the node has been told of another member, or remembers one. Only a founder that is still the one member does not.
	KnowsOthers bool
	// NetworkSize estimates the serving peers, or is 0 if that is not known yet.
	NetworkSize int
	// NeededToSave is how many members must answer for a record to be saved. It goes by the most that the node has
	// counted lately, since those who are missing may be beyond a partition.
	NeededToSave int
	// Listed counts the members around the node, and Silent those of them who have stopped answering.
	Silent, Listed int
	// Unheard is for how long no other peer has answered.
	Unheard time.Duration
	// ViaGateways says that lookups go through the network's gateways for that reason.
	ViaGateways bool
	// Unanswered is the part of that in which the node has asked for a sign of life, as it does while Status is called.
	Unanswered time.Duration
	// Held counts the live records held for others. HeldBytes also has those
	// that are over, and are kept to contradict older versions.
	Held, HeldBytes int
	// Declined counts the records that there was no room to hold. Declining says that there was one in the last hour.
	Declined  uint64
	Declining bool
	// Published counts the node's own records, its address record included, and
	// Unsaved those of them whose last version is not saved.
	Published, Unsaved int
	// Lapsed counts those of the unsaved that have expired while they wait to be renewed.
	Lapsed int
	// Waiting counts those of the lapsed that are not renewed because the data folder is a copy, and members who have not
	// answered may hold later versions. Missing counts a backup's offers that the node seems to have withdrawn since.
	Waiting, Missing int
	// TwinSeen is when another machine last signed with this node's identity, or zero if none has lately.
	// TwinAddress is where that was, if its records have said so.
	TwinSeen    time.Time
	TwinAddress netip.Addr
	// Queued counts the records and withdrawals that the node has yet to save, to confirm or to
	// renew, and is at work on.
	Queued int
	// Attacked counts its own records whose keys were under attack at their last
	// publish. Crowded says that a key near the node itself is, or lately was.
	Attacked int
	Crowded  bool
	// ClockAhead is how far the node's clock is ahead of most other peers'.
	ClockAhead time.Duration
	// ClockDoubted says that peers have refused that clock, or have yet to confirm it after a start or a sleep. The node publishes nothing meanwhile.
	ClockDoubted bool
	// Outdated says that most members have a network file with a [Raise] that this node's lacks.
	Outdated bool
	// Objections are from bootstrap peers of another network or version.
	Objections Objections
	// Introduction is what a newcomer is waiting for before it trusts what it sees, if anything.
	Introduction Introduction
	// Overload is what has kept the node from doing all that it is asked in the last few seconds, if anything.
	Overload Overload
	// StoreLost says that the node may lack its community's records, so keys without records time out. It has begun
	// without its store, or on a copy from when it was the only member, or has joined only such nodes.
	StoreLost bool
	// DiskErr is why the node takes no new records or cannot give some, if its disk is the reason.
	DiskErr error
	Uptime  time.Duration

	// The rest only ever grows.

	// Sent is by purpose, such as "lookup" or "repair".
	Sent     map[string]Traffic
	Received Traffic
	// Dropped counts datagrams that were turned away, by reason, such as "forged" or "over_cap".
	Dropped map[string]uint64
	// Unsent counts the datagrams that the system would not take.
	Unsent                        uint64
	PuzzleChecks, SignatureChecks uint64
}

// Objections counts how many of the bootstrap peers that were Asked say that they are of another
// Network, or speak an Older or a Newer version of the protocol. None of that can be proved, so the node acts on none of it.
type Objections = members.Objections

// An Introduction is a newcomer's doubt that the few peers who answer it are the whole network. While it is Waiting,
// the node calls nothing saved. If it lists far fewer members than its link Expected it is also Blind, and its lookups
// time out.
type Introduction = members.Introduction

// A Role is the part that a node plays.
type Role string

// The roles.
const (
	Joining    Role = "joining"     // has yet to list the members around it
	Client     Role = "client"      // publishes and looks up, but strangers cannot reach it
	CatchingUp Role = "catching-up" // is listed, but signs nothing and answers for no key by itself
	Serving    Role = "serving"     // is listed, holds records and signs for them
)

// An Overload is what a node is short of. Calls then take longer, and some end at once with [ErrBusy].
type Overload string

// The overloads. The zero value is none.
const (
	OverloadProcessor Overload = "processor" // datagrams wait to be read
	OverloadLink      Overload = "link"      // what the node sends queues on the way, most likely at its own uplink
	OverloadCap       Overload = "cap"       // its own work waits for the upload cap
	OverloadPeers     Overload = "peers"     // much of the network answers late
)

// Traffic counts datagrams, and their bytes with IP and UDP headers.
type Traffic struct{ Packets, Bytes uint64 }

// Status returns how n is doing.
func (n *Node) Status() Status {
	var s dht.Status
	var behindRouters, listed, silent, needed int
	var lost bool
	n.driver.Inspect(func(p *dht.Peer, now time.Time) {
		s, behindRouters, lost = p.Status(now), p.BehindRouters(), p.Lost()
		listed, silent = p.Attendance()
		needed = p.NeededToSave()
	})
	s.Counters = n.driver.WithShards(s.Counters)
	status := Status{
		Role: Role(s.Role.String()), Addresses: s.Addresses, Contacts: s.Contacts, NetworkSize: s.NetworkSize,
		Held: s.Held, HeldBytes: s.HeldBytes, Published: s.Owned, Unsaved: s.Unsaved, Lapsed: s.Lapsed,
		Waiting: s.Waiting, Missing: s.Missing,
		TwinSeen: s.Twin.Signed, TwinAddress: cmp.Or(s.Twin.IPs[0], s.Twin.IPs[1]).Addr(),
		Unheard: s.Unheard, Queued: s.Queued, Attacked: s.Attacked, Crowded: s.Crowded,
		Declined: s.Declined, Declining: s.Declining, Silent: silent, Listed: listed, StoreLost: lost, NeededToSave: needed,
		BootstrapPeers: len(n.bootstrap()), ClockAhead: s.ClockAhead, DiskErr: s.DiskErr, Uptime: time.Since(n.started),
		Sent: map[string]Traffic{}, Received: Traffic(s.Received), Dropped: map[string]uint64{},
		Overload: Overload(s.Overload.String()), Outdated: s.Outdated, Objections: s.Objections, KnowsOthers: s.KnowsOthers, Introduction: s.Introduction,
		Mapping: n.driver.Mapping(), UploadCap: n.uploadCap.get(), BehindRouters: behindRouters, ClockDoubted: s.ClockDoubted,
		Unanswered: n.driver.AskedInVain(), ViaGateways: n.usesGateways(),
		Unsent: n.driver.Unsent(), PuzzleChecks: s.PuzzleChecks, SignatureChecks: s.SignatureChecks,
	}
	status.Moved = s.Unheard > rpc.RipeAfter && slices.ContainsFunc(s.Addresses, n.hasLeft)
	if status.Unanswered > 0 {
		n.health.doubt(lookup.NoPeers)
	}
	for purpose, sent := range s.Sent {
		status.Sent[wire.Purpose(purpose).String()] = Traffic(sent)
	}
	for reason, dropped := range s.Dropped {
		status.Dropped[rpc.Drop(reason).String()] = dropped
	}
	return status
}

// Failures are the keys that a node provides, and whose last publish has failed.
type Failures struct {
	Count int
	// Key is one of them, and Err why it failed.
	Key Key
	Err error
}

// Failures returns those of n. It leaves out the records that readers get,
// in a network that is too small to save them.
func (n *Node) Failures() (f Failures) {
	n.driver.Inspect(func(p *dht.Peer, _ time.Time) {
		count, one := p.Failures()
		f = Failures{count, Key{string(one.Label)}, one.Err}
	})
	return f
}

// Contacts returns n's routing table.
func (n *Node) Contacts() (contacts []Contact) {
	n.driver.Inspect(func(p *dht.Peer, _ time.Time) {
		for c := range p.Contacts() {
			contacts = append(contacts, contactAt(c.Key, c.Addr))
		}
	})
	return contacts
}

func contactAt(key PeerKey, addr netip.AddrPort) Contact {
	return Contact{Key: key, Host: addr.Addr().String(), Port: addr.Port()}
}
