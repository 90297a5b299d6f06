package history

import "time"

// PeerID names an identity. IDs count up from 0, and a peer that returns keeps its ID whatever its disk holds.
type PeerID int32

// Stranger stands for any identity that has no [Peer] line, such as a spammer's throw-away owner.
const Stranger PeerID = -1

// A Peer is what never changes about an identity. An honest peer is down until a [Change] starts it, unless it is
// Settled. An attacker needs no changes.
type Peer struct {
	ID       PeerID        `json:"id"`
	Position uint64        `json:"position"`
	Attacker bool          `json:"attacker,omitempty"`
	Spammer  bool          `json:"spammer,omitempty"` // It is an attacker that only owns records, and is in no home.
	NAT      bool          `json:"nat,omitempty"`     // It is behind a NAT that admits only replies.
	Clock    time.Duration `json:"clock,omitempty"`   // Its clock reads the true time plus this, until it is set.
	Settled  bool          `json:"settled,omitempty"` // It has been up since long before the run, and serving unless NAT.
	// Marooned says that it was once started with no link, since it could reach none of its honest contacts.
	Marooned bool `json:"marooned,omitempty"`
}

// A Change is something that happened to an honest peer. Changes to one peer at one moment apply in the order written.
//
// A real driver notes a stop or a pause just before it sends the signal, and the others once it has seen them.
type Change struct {
	Peer PeerID        `json:"peer"`
	At   time.Duration `json:"at"`
	Kind ChangeKind    `json:"kind"`

	// Disk is what a peer that has run before finds when it is started. An old disk holds all that the peer had
	// synced by DiskAsOf, and perhaps no more.
	Disk     Disk          `json:"disk,omitempty"`
	DiskAsOf time.Duration `json:"disk_as_of,omitempty"`
	// Clock takes the place of the peer's own, once its clock has been set.
	Clock time.Duration `json:"clock,omitempty"`
}

// ChangeKind says what happened to a peer.
type ChangeKind string

// The kinds of change.
const (
	Started  ChangeKind = "started" // It is up, as a client.
	Serving  ChangeKind = "serving" // It has begun to serve others.
	Client   ChangeKind = "client"  // It has gone back to being only a client.
	Rebound  ChangeKind = "rebound" // Its address has changed.
	Paused   ChangeKind = "paused"
	Resumed  ChangeKind = "resumed"   // It goes on in the role that it had.
	Stopped  ChangeKind = "stopped"   // It left, was killed or lost power.
	ClockSet ChangeKind = "clock-set" // Its wall clock has jumped, whether or not it is up.
)

// Disk says what a restarted peer finds. Left out, it means SameDisk.
type Disk string

// The disks that a peer can find.
const (
	SameDisk  Disk = "same"
	OldDisk   Disk = "old"
	EmptyDisk Disk = "empty"
)

// Traffic is what a group of peers sent during a stretch of time. A driver may cut the run into as many stretches,
// and the peers into as many groups, as it likes: the checker adds them up. It must cut at [Run.From] and [Run.Until],
// and at or near the ends of each phase.
type Traffic struct {
	From    time.Duration   `json:"from"`
	Until   time.Duration   `json:"until"`
	Senders Senders         `json:"senders"`
	Sent    map[string]Cost `json:"sent"` // By purpose.

	// NewAddresses counts the times that one of the group exchanged a packet with an address with which it had
	// exchanged none for two minutes.
	NewAddresses int64 `json:"new_addresses,omitempty"`
	// PuzzleChecks counts the identities whose work they checked.
	PuzzleChecks int64 `json:"puzzle_checks,omitempty"`
	// Busiest is the most packets that one of the group sent and received in ten seconds.
	Busiest int64 `json:"busiest,omitempty"`
}

// Senders says whose traffic a line counts.
type Senders string

// The groups of senders.
const (
	Servers   Senders = "servers" // Honest peers, while they serve.
	Clients   Senders = "clients" // Honest peers, while they do not.
	Attackers Senders = "attackers"
)

// The purposes that mean something to the checker. All but the first two are upkeep, whatever their names.
const (
	ForLookup  = "lookup"
	ForPublish = "publish"
	ForRepair  = "repair"
)

// Cost is an amount of traffic. Bytes include the IP and UDP headers.
type Cost struct {
	Packets int64 `json:"packets,omitempty"`
	Bytes   int64 `json:"bytes,omitempty"`
}

// A Table is the routing table of an honest serving peer at the end. A large run writes an even sample of them.
type Table struct {
	Peer    PeerID        `json:"peer"`
	At      time.Duration `json:"at"`
	Entries []PeerID      `json:"entries"`
}

// Memory is the private memory of an honest process at the end of a real run.
type Memory struct {
	Peer         PeerID `json:"peer"`
	PrivateBytes int64  `json:"private_bytes"`
}
