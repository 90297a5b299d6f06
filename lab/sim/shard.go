package sim

import (
	"sync/atomic"
	"time"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
)

// A shard is some peers and their future. One core at a time runs it.
type shard struct {
	// inbox is a list of the packets sent here, to which any core may add.
	inbox atomic.Pointer[packet]
	_     [64]byte

	*world
	index int
	nodes []node
	queue queue
	// orders are those of this window, in order of time.
	orders []order
	now    time.Duration
	output dht.Output

	// traffic and notes are collected by the world.
	traffic [senderGroups]traffic
	notes   []note
}

// A note is a line for the history, or the end of a call, or both.
type note struct {
	line history.Line
	// call is set if an order to make one has been dealt with, even by skipping it.
	call *call
}

func newShard(w *world, index int) *shard {
	s := &shard{world: w, index: index}
	s.nodes = make([]node, 0, len(w.Peers)/len(w.shards)+1)
	for id := plan.PeerID(index); int(id) < len(w.Peers); id += plan.PeerID(len(w.shards)) {
		p := &w.Peers[id]
		w.keys[id] = standInKey(w.Secret(id), id)
		s.nodes = append(s.nodes, node{id: id, keyring: standIn{w.keys[id]}, addr: addressOf(id, p.Subnet), clock: p.Clock, nat: p.NAT})
	}
	return s
}

// run takes the shard through one window.
func (s *shard) run() {
	// Packets sent in this very window may or may not be on the list yet. It
	// makes no difference, since they arrive in a later one.
	if s.inbox.Load() != nil {
		for p := s.inbox.Swap(nil); p != nil; p, p.next = p.next, nil {
			s.queue.push(event{at: p.arrives, tie: p.tie, packet: p, peer: p.receiver})
		}
	}
	for len(s.queue) > 0 && s.queue[0].at < s.horizon {
		e := s.queue.pop()
		s.now = e.at
		switch n := s.node(e.peer); e.kind {
		case arrival:
			s.arrive(n, e.packet)
		case alarm:
			s.ring(n)
		case synced:
			s.finishBatch(n)
		case readable:
			n.reading = false
			s.readBacklog(n)
		case ordered:
			o := s.orders[0]
			s.orders = s.orders[1:]
			s.obey(n, o)
		}
	}
}

// schedule adds an event that a peer brings about for itself.
func (s *shard) schedule(n *node, at time.Duration, kind eventKind) {
	s.queue.push(event{at: at, tie: n.nextTie(), peer: n.id, kind: kind})
}

func (s *shard) tell(n note) {
	if s.notes = append(s.notes, n); len(s.notes) == 1 {
		s.news[s.index/64].Or(1 << (s.index % 64))
	}
}

// planted is called by an attacker, and so on its shard's core.
func (w *world) planted(by plan.PeerID, plant *history.Plant) {
	w.shardOf(by).tell(note{line: history.Line{Plant: plant}})
}

func (s *shard) change(n *node, c history.Change) {
	c.Peer, c.At = n.id, s.now
	if c.Kind == history.Stopped || c.Kind == history.Paused || c.Kind == history.Rebound && n.awake() {
		n.left, n.leftAt = true, s.now
	}
	s.tell(note{line: history.Line{Change: &c}})
}
