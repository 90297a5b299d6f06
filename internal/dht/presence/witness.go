package presence

import (
	"maps"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// maxWatched bounds the peers that a witness keeps track of.
const maxWatched = 2048

// A Witness keeps the heartbeats of the peers around it, and shows them to whoever asks.
type Witness struct {
	*Beacon
	// Intern, if set, returns an equal string, so that the witnesses of a simulation can share a heartbeat's memory.
	Intern  func(string) string
	watched map[identity.Key]*watched
	// swept is when old entries were last removed, and overflowed when a peer was last turned away for lack of room.
	swept, overflowed time.Time
}

// watched is what a witness knows of one peer. The time is by the witness's own clock.
type watched struct {
	heartbeat wire.PackedHeartbeat
	// unlisted says that it was not a member when it was last heard.
	unlisted bool
	position keyspace.Point
	heard    time.Time
	// from is where its last Beat came from.
	from netip.AddrPort
}

// NewWitness returns the Witness of the peer that has the given Beacon.
func NewWitness(own *Beacon) *Witness { return &Witness{Beacon: own} }

// ServeBeat keeps the sender's heartbeat. Readers verify it, and a false one harms only its sender.
func (w *Witness) ServeBeat(q *rpc.Inquiry, m *wire.Beat) {
	if !w.near(q.Position) || w.watched[q.Sender] == nil && !w.env.HasWorked(q.From()) {
		return
	}
	if peer := w.watch(q.Sender); peer != nil && !w.isLate(m.Heartbeat, peer) {
		_, listed := w.members.Get(q.Position)
		peer.unlisted, peer.position = !listed, q.Position
		peer.heartbeat, peer.heard, peer.from = m.Heartbeat.Pack(), w.env.Now(), q.Addr
		if w.Intern != nil {
			peer.heartbeat = wire.PackedHeartbeat(w.Intern(string(peer.heartbeat)))
		}
	}
}

// isLate reports whether a heartbeat is a copy of the one that is held, or older. One that a fast clock has dated ahead
// keeps out no other.
func (w *Witness) isLate(beat wire.Heartbeat, peer *watched) bool {
	if peer.heartbeat == "" {
		return false
	}
	held := peer.heartbeat.Unpack()
	isOlder := beat.At.Before(held.At) || beat.Signature == held.Signature
	return isOlder && held.At.Sub(agreedNow(w.env)) <= clockError
}

// ServeWho names the witnesses of a position, or a few of them.
func (w *Witness) ServeWho(q *rpc.Inquiry, m *wire.Who) {
	if !w.members.Knows(m.Position) {
		q.Refuse(wire.TooFar)
		return
	}
	found, room := listOf(w.members, m.Position, q.Families()), wire.WitnessesRoom
	found.Contacts = wire.Fit(found.Contacts, &room, wire.ContactSize)
	if m.Sample {
		sampled, room := &wire.Sampled{Digest: Digest(found)}, q.Room-wire.EmptySampledSize
		witnesses := found.Contacts[:min(len(found.Contacts), Witnesses)]
		sampled.Contacts = wire.Fit(env.Draw(w.env.Rand, witnesses, wire.SampleSize), &room, wire.ContactSize)
		q.Reply(sampled)
		return
	}
	room = q.Room - wire.EmptyFoundSize
	found.Contacts = wire.Fit(found.Contacts, &room, wire.ContactSize)
	q.Reply(found)
}

// ServeSeek shows a peer's last heartbeat.
func (w *Witness) ServeSeek(q *rpc.Inquiry, m *wire.Seek) {
	switch peer := w.watched[m.Peer.Key]; {
	case m.Peer.Key == w.env.Self.Key:
		q.Reply(&wire.Seen{Heartbeat: w.Heartbeat()})
	case !w.near(m.Peer.Position):
		q.Refuse(wire.TooFar)
	case peer != nil && w.env.Since(peer.heard) < Lifetime:
		q.Reply(&wire.Seen{Heartbeat: peer.heartbeat.Unpack()})
	case w.wouldHaveHeard(m.Peer.Key):
		q.Reply(&wire.Seen{})
	default:
		q.Refuse(wire.Busy)
	}
}

// wouldHaveHeard reports whether a heartbeat of a peer's would have reached us: it has had time to learn of us,
// and we have been listening and have had room for it.
func (w *Witness) wouldHaveHeard(key identity.Key) bool {
	listening := !w.ep.Strained() && !w.ep.MayHaveMissed(key, Lifetime)
	return listening && w.served() > noticeTime && w.env.Since(w.overflowed) > Lifetime
}

// watch returns a peer's entry, or nil if there is no room for it. No entry is pushed out
// by a new one, or a flood of IDs could make an honest witness deny a live peer.
func (w *Witness) watch(key identity.Key) *watched {
	if w.env.Since(w.swept) > Period {
		w.swept = w.env.Now()
		maps.DeleteFunc(w.watched, func(_ identity.Key, peer *watched) bool {
			return w.env.Since(peer.heard) > Lifetime
		})
	}
	switch {
	case w.watched[key] != nil:
	case len(w.watched) == maxWatched:
		w.overflowed = w.env.Now()
	case w.watched == nil:
		w.watched = map[identity.Key]*watched{key: {}}
	default:
		w.watched[key] = new(watched)
	}
	return w.watched[key]
}

// near reports whether we may be a witness of the peer at position.
func (w *Witness) near(position keyspace.Point) bool {
	reach := farthest
	if hasBoth(w.open) {
		reach = 2 * bridgeReach
	}
	return w.env.Self.Position.To(position) <= w.members.Radius(float64(reach))
}
