package presence

import (
	"maps"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// maxWatched bounds the peers that a witness keeps track of, and maxHeld the requests that wait for a member's heartbeat.
	maxWatched, maxHeld = 2048, 256
	// fetchWait is how long a member is given to answer its witness.
	fetchWait = time.Second
)

// A Witness keeps the heartbeats of the peers around it, and shows them to whoever asks.
type Witness struct {
	*Beacon
	watched map[identity.Key]*watched
	held    int
	// swept is when old entries were last removed, and overflowed when a peer was last turned away for lack of room.
	swept, overflowed time.Time
}

// watched is what a witness knows of one peer. The times are by the witness's own clock.
type watched struct {
	heartbeat    wire.Heartbeat
	heard, asked time.Time
	// from is where its last Beat came from.
	from netip.AddrPort
	// busy says that the peer, when last asked, was there and gave no heartbeat.
	busy bool
	// waiting are the requests to answer when it has been heard or has had its time.
	waiting []*rpc.Inquiry
}

// NewWitness returns the Witness of the peer that has the given Beacon.
func NewWitness(own *Beacon) *Witness { return &Witness{Beacon: own} }

// ServeBeat keeps the sender's heartbeat. Readers verify it, and a false one harms only its sender.
func (w *Witness) ServeBeat(q *rpc.Inquiry, m *wire.Beat) {
	if !w.near(q.Position) || w.watched[q.Sender] == nil && !w.env.HasWorked(q.From()) {
		return
	}
	if peer := w.watch(q.Sender); peer != nil {
		peer.heartbeat, peer.heard, peer.from = m.Heartbeat, w.env.Now(), q.Addr
	}
}

// ServeWho names the witnesses of a position.
func (w *Witness) ServeWho(q *rpc.Inquiry, m *wire.Who) {
	found, room := witnessesOf(w.members, m.Position, q.Families()), q.Room-wire.EmptyFoundSize
	if m.Doormen {
		found = Doormen(w.members, m.Position, q.Families())
	} else {
		addBridges(found, w.members, m.Position, q.Families())
	}
	if found.Contacts = wire.Fit(found.Contacts, &room, wire.ContactSize); !found.Whole {
		found = new(wire.Found)
	}
	q.Reply(found)
}

// ServeSeek shows a peer's last heartbeat. If that peer is a member and has not been heard lately, it is asked
// first, since it may not know of us yet.
func (w *Witness) ServeSeek(q *rpc.Inquiry, m *wire.Seek) {
	switch {
	case m.Peer.Key == w.env.Self.Key:
		q.Reply(&wire.Seen{Heartbeat: w.Heartbeat()})
		return
	case !w.near(m.Peer.Position):
		q.Refuse(wire.TooFar)
		return
	}
	e, listed := w.members.Get(m.Peer.Position)
	if !listed || e.ID() != m.Peer {
		w.answer(q, m.Peer.Key, true)
		return
	}
	member, usable := w.members.Contact(e)
	switch peer := w.watch(m.Peer.Key); {
	case peer == nil || !usable || w.held == maxHeld:
		w.answer(q, m.Peer.Key, false)
	case w.env.Since(peer.heard) < Lifetime || peer.waiting == nil && w.env.Since(peer.asked) < Period:
		w.answer(q, m.Peer.Key, !peer.busy)
	default:
		if peer.waiting, w.held = append(peer.waiting, q), w.held+1; len(peer.waiting) == 1 {
			w.fetch(member, peer)
		}
	}
}

// fetch asks a member for a heartbeat. It goes only to the address that the member has announced, and
// once in a Period however many readers ask, so it cannot be used to aim traffic at anyone.
func (w *Witness) fetch(member wire.Contact, peer *watched) {
	peer.asked = w.env.Now()
	w.ep.Call(&rpc.Job{Purpose: wire.ForLookup}, member, &wire.Seek{Peer: member.ID}, fetchWait, func(reply *wire.Packet) {
		seen, ok := rpc.BodyOf[*wire.Seen](reply)
		if peer.busy = reply != nil && !ok; ok {
			peer.heartbeat, peer.heard = seen.Heartbeat, w.env.Now()
		}
		for _, q := range peer.waiting {
			w.answer(q, member.Key, !peer.busy)
		}
		peer.waiting, w.held = nil, w.held-len(peer.waiting)
	})
}

// answer says that there is no heartbeat only if we are sure that one would have reached us: the peer
// has had time to learn of us, and we have been listening and have had room for it.
func (w *Witness) answer(q *rpc.Inquiry, key identity.Key, sure bool) {
	switch peer := w.watched[key]; {
	case peer != nil && w.env.Since(peer.heard) < Lifetime:
		q.Reply(&wire.Seen{Heartbeat: peer.heartbeat})
	case sure && w.served() > noticeTime && w.env.Since(w.overflowed) > Lifetime && !w.ep.Strained() && !w.ep.MayHaveMissed(key, Lifetime):
		q.Reply(&wire.Seen{})
	default:
		q.Refuse(wire.Busy)
	}
}

// watch returns a peer's entry, or nil if there is no room for it. No entry is pushed out
// by a new one, or a flood of IDs could make an honest witness deny a live peer.
func (w *Witness) watch(key identity.Key) *watched {
	if w.env.Since(w.swept) > Period {
		w.swept = w.env.Now()
		maps.DeleteFunc(w.watched, func(_ identity.Key, peer *watched) bool {
			return min(w.env.Since(peer.heard), w.env.Since(peer.asked)) > Lifetime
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
