// Package plan decides everything about a run that does not depend on how the
// nodes behave: who takes part, which links work, and what happens when. It
// needs only the scenario, so the simulator and every machine of a real run
// derive the same plan without talking to each other.
//
// Time 0 is the start of the warm-up. The setup lies before it.
package plan

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/scenario"
)

// Peers and keys go by the numbers that the history uses.
type (
	PeerID = history.PeerID
	KeyID  = history.KeyID
)

// A Plan is a scenario with every choice made. Drivers only read it, once the
// puzzle has been chosen and the eclipse IDs placed.
type Plan struct {
	Scenario *scenario.Scenario
	// From and Until bound the measured time.
	From, Until time.Duration

	// Peers is everyone who ever takes part, by PeerID.
	Peers   []Peer
	Links   *Links
	Attacks []Attack
	Events  []Event
	// Spare is a client that the script never starts, and the last of Peers. It is there to ask again
	// if kill-holders leaves a single peer running, and is Nobody in a plan without that event.
	Spare PeerID

	// Setup is what happens before time 0, in order. In a network that starts
	// settled it holds only the records that are taken to have been saved.
	Setup []Step
	// Script is what happens from time 0 on, in order. After Until it only ends events.
	Script []Step

	// addressOf says, by KeyID, whose address a key is for, or Nobody.
	addressOf []PeerID
	// pointers has the keys that are pointers'.
	pointers map[KeyID]Pointer
	// usedLater says, by KeyID, whether anything after the setup may name a key.
	usedLater []bool
	boots     []Boot
	// gateways has the gateway that each visitor asks.
	gateways map[PeerID]PeerID
	// puzzleKiB is 0 if the network has no puzzle.
	puzzleKiB uint32
	// minted says which Candidate each eclipse ID has, if there is a puzzle.
	minted map[PeerID]int32
}

// Nobody and NoKey fill the fields of a Step that do not apply.
const (
	Nobody PeerID = -1
	NoKey  KeyID  = -1
)

// noEvent is the Index of a lookup that no event added.
const noEvent = -1

// A Peer is one identity.
type Peer struct {
	// Position is drawn evenly, or decided by the puzzle. For an eclipse ID it is the attacker's to overwrite.
	Position keyspace.Point
	// Clock is how far the peer's clock is ahead.
	Clock time.Duration
	// Subnet numbers the peer's first /24. It is the ID of the first peer in it.
	Subnet int32
	// Attack is an index into Plan.Attacks, or negative for an honest peer.
	Attack int16
	// NAT says that the peer is behind a NAT that admits only replies.
	NAT bool
	// Light says that it is a light client, which has done no work.
	Light bool
	// Visitor says that it is a light client that asks only a public gateway, which is its one contact.
	Visitor bool
	// Gateway says that its node is a public gateway too.
	Gateway bool
	// Marooned says that it was once started with no link, since it could reach none of its honest contacts.
	Marooned bool
	// First says that the peer is up by time 0.
	First bool
}

// Honest reports whether p belongs to no attack.
func (p *Peer) Honest() bool { return p.Attack < 0 }

// An Attack is a scenario's attack with its cast.
type Attack struct {
	scenario.Attack
	// Peers are its Sybil IDs, its eclipse IDs or its throw-away owners, with consecutive numbers.
	// Peers[i] works on Targets[i%len(Targets)].
	Peers []PeerID
	// Targets are provider keys, each with one honest owner, that no other load touches.
	Targets []KeyID
	// Hostile is when it stops behaving honestly.
	Hostile time.Duration
}

// An Event is a scenario's event with its cast. What it does to single peers
// is spelled out in the script, except for kill-holders.
type Event struct {
	scenario.Event
	// From and Until bound the time it is in force. Until may be scenario.Forever.
	From, Until time.Duration
	// Side lists, in order, the honest peers that a partition cuts off or a
	// throttle slows, those yet to arrive included.
	Side []PeerID
	// Targets is the key of a flash crowd. For kill-holders it lists more keys
	// than are needed, since only the driver can see which of them will do.
	Targets []KeyID
}

// A Step is one thing for a driver to do, on time, whether or not earlier
// steps have finished.
type Step struct {
	At   time.Duration
	Peer PeerID
	// Key is NoKey in a lookup for one of the keys that kill-holders picked.
	Key KeyID
	// Index is an index into Plan.Events for Begin, End, a lookup that an event adds,
	// and the steps of clocks and batches. For Rebind it counts the rebinds, from 0.
	Index int32
	Do    Verb
	// Want is how many honest owners' records a lookup should find. It is 0 for a key that is not live.
	Want uint8
	// Newcomer marks a lookup whose peer was started for it.
	Newcomer bool
	// FollowUp marks a lookup that a driver adds after a miss.
	FollowUp bool
}

// A Verb is what a Step does.
type Verb uint8

// The verbs. Only Start is ever done to an attacker.
const (
	Start    Verb = iota // start Peer as Plan.Boot says
	Stop                 // kill Peer without warning
	CutPower             // the same, and drop what it had not synced
	Pause
	Resume
	Backup // copy Peer's disk, for it to find when it next starts with an old one
	Rebind // give Peer an address that nobody has had, in another subnet
	Begin  // an event comes into force
	End    // an event ends
	Lookup
	Publish // a new provider record or pointer, or an update, to live for the scenario's ttl
	Withdraw
	// NoteAddress writes down, as a settled publish, the address record that
	// Peer has saved by itself. It comes only in the setup.
	NoteAddress
	Suspend    // a Pause with the lid closed, which Resume ends too
	SpoilClock // move Peer's wall clock by the event's By
	MendClock  // move it back by as much
	Lease      // publish a provider record for once, to live for the scenario's lease_ttl
	// Entrust hands Peer the event's number of keys, from Key on, to publish in its own
	// time. Recall hands it the same keys to withdraw. The load uses only the first Watched.
	Entrust
	Recall
	Watch // have Peer watch Key until it is stopped
)

// Watched is how many keys of each batch join the load.
const Watched = 20

// A Boot is what a peer has when it starts.
type Boot struct {
	// Disk is empty for a peer that has not run before.
	Disk history.Disk
	// DiskAsOf is the time of the Backup that an old disk holds.
	DiskAsOf time.Duration
	// Contacts are its bootstrap peers: 8 serving ones, if there are as many.
	Contacts []PeerID
	// Invitation is nil unless the scenario's links are planned.
	Invitation *Invitation
}

// Boot returns what the peer of a Start step has.
func (p *Plan) Boot(start Step) Boot { return p.boots[start.Index] }

// Asked returns the peer whose node looks up for a reader: a visitor's gateway, or else the reader itself.
func (p *Plan) Asked(reader PeerID) PeerID {
	if p.Peers[reader].Visitor {
		return p.gateways[reader]
	}
	return reader
}

// Honest reports whether an ID is that of an honest peer, and not an attacker's or a stranger's.
func (p *Plan) Honest(id PeerID) bool { return id >= 0 && p.Peers[id].Honest() }

// Patience returns that of the surge that added a step, or 0.
func (p *Plan) Patience(step Step) time.Duration {
	if step.Do != Lookup || step.FollowUp || step.Index == noEvent {
		return 0
	}
	return p.Events[step.Index].Patience
}

// New makes the plan for a scenario. A driver that cannot start settled sets
// s.Start to scenario.Grown first. That changes nothing but Setup.
func New(s *scenario.Scenario) *Plan {
	p := &Plan{Scenario: s, From: s.Warmup, Until: s.Warmup + s.Duration, gateways: map[PeerID]PeerID{}}
	w := newWriter(p)
	w.castFirstPeers()
	p.Links = linksOf(s, p.Attacks)
	w.saveFirstRecords()
	w.scheduleAttacks()
	w.scheduleEvents()
	w.scheduleChurn()
	w.scheduleLoad()
	w.scheduleWatchers()
	w.schedulePointers()
	w.run()
	w.castSides()
	w.noteUsedKeys()
	if s.Start == scenario.Grown {
		w.joinFirstPeers()
	}
	if s.Link.Planned {
		w.invite()
	}
	if p.Spare = Nobody; slices.ContainsFunc(p.Events, func(e Event) bool { return e.Do == scenario.KillHolders }) {
		p.Spare = w.newHonestPeer(true)
	}
	return p
}
