package sim

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lanternway/lanternway/internal/dht"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
)

// cull is the state of the kill-holders events. They are the one thing that
// the plan leaves open, since they depend on who holds and signed for what.
type cull struct {
	// latest holds the last acknowledged publish of each key that may be picked.
	latest map[plan.KeyID]*history.Publish
	// keys are those picked, and killed says which event killed a peer, by index.
	keys   map[int32][]plan.KeyID
	killed map[plan.PeerID]int32
	spared map[plan.PeerID]bool
}

func (c *cull) watch(p *plan.Plan) {
	*c = cull{map[plan.KeyID]*history.Publish{}, map[int32][]plan.KeyID{}, map[plan.PeerID]int32{}, map[plan.PeerID]bool{}}
	for _, e := range p.Events {
		for _, key := range e.Targets {
			c.latest[key] = nil
		}
	}
}

func (c *cull) note(p *history.Publish) {
	if _, watched := c.latest[p.Key]; watched && p.Outcome == history.OK {
		c.latest[p.Key] = p
	}
}

func (w *world) killOrRestartHolders(step plan.Step) {
	e, c := &w.Events[step.Index], &w.cull
	if step.Do == plan.End {
		w.restartHolders(step.Index)
		return
	}
	for _, key := range e.Targets {
		if len(c.keys[step.Index]) < e.Keys && w.killHolders(key, step.Index) {
			c.keys[step.Index] = append(c.keys[step.Index], key)
			w.out.Write(history.Line{Target: &history.Target{Key: key, By: e.Do, At: w.now}})
		}
	}
	if picked := len(c.keys[step.Index]); picked < e.Keys {
		w.out.Write(history.Line{Note: fmt.Sprintf("%s could leave one signer for only %d of its %d keys.", scenario.KillHolders, picked, e.Keys)})
	}
}

// killHolders kills all honest holders of key but one signer, and reports
// whether that could be done without killing the survivor of another key.
func (w *world) killHolders(key plan.KeyID, event int32) bool {
	c := &w.cull
	saved := c.latest[key]
	if saved == nil || saved.Record.Withdrawn {
		return false
	}
	holders := slices.DeleteFunc(w.holders(key), func(peer plan.PeerID) bool {
		_, killed := c.killed[peer]
		return killed
	})
	signers := slices.DeleteFunc(slices.Clone(saved.Signers), func(peer plan.PeerID) bool {
		return !slices.Contains(holders, peer) || !w.node(peer).awake()
	})
	if len(signers) == 0 {
		return false
	}
	survivor := signers[w.dice.IntN(len(signers))]
	victims := slices.DeleteFunc(holders, func(peer plan.PeerID) bool { return peer == survivor })
	if slices.ContainsFunc(victims, func(peer plan.PeerID) bool { return c.spared[peer] }) {
		return false
	}
	c.spared[survivor] = true
	for _, peer := range victims {
		c.killed[peer] = event
		w.give(order{Step: plan.Step{At: w.now, Do: plan.Stop, Peer: peer}})
	}
	return true
}

// restartHolders ends an event. No backup was made of peers that nobody knew
// would be killed, so an old disk is as it was when the run began.
func (w *world) restartHolders(event int32) {
	for _, peer := range slices.Sorted(maps.Keys(w.cull.killed)) {
		if w.cull.killed[peer] != event {
			continue
		}
		delete(w.cull.killed, peer)
		o := order{Step: plan.Step{At: w.now, Do: plan.Start, Peer: peer}}
		if o.Disk = history.Disk(w.Events[event].Disk); o.Disk == history.OldDisk {
			o.DiskAsOf = w.begin
			w.node(peer).disk.kept.backup = image{settled: w.settled != nil && w.Peers[peer].First}
		}
		for range plan.BootstrapContacts {
			o.Contacts = append(o.Contacts, w.drawContact(peer, o.Contacts))
		}
		w.give(o)
	}
}

// survivors replaces those of a starting peer's contacts that were killed, which
// the plan could not foresee.
func (w *world) survivors(peer plan.PeerID, contacts []plan.PeerID) []plan.PeerID {
	contacts = slices.Clone(contacts)
	for i, c := range contacts {
		if _, killed := w.cull.killed[c]; killed {
			contacts[i] = w.drawContact(peer, contacts)
		}
	}
	return contacts
}

// drawContact draws one more bootstrap contact as the plan does, from the honest and the Sybils alike.
func (w *world) drawContact(peer plan.PeerID, drawn []plan.PeerID) plan.PeerID {
	return w.drawPeer(peer, func(n *node) bool { return !slices.Contains(drawn, n.id) && w.couldBeContact(n) })
}

func (w *world) couldBeContact(n *node) bool {
	if p := w.Peers[n.id]; !p.Honest() {
		return n.program != nil && w.Attacks[p.Attack].Kind == scenario.Sybil
	}
	return n.awake() && n.serving && !n.nat
}

// holders returns the honest peers that are up and hold a record of key.
func (w *world) holders(id plan.KeyID) []plan.PeerID {
	key := w.RecordKey(id, w.keyOf)
	return w.peersWho(func(p *dht.Peer) bool { return p.Holds(key) })
}

// liveHolders returns those of them whose record is live by every honest clock.
func (w *world) liveHolders(id plan.KeyID) []plan.PeerID {
	point := w.RecordKey(id, w.keyOf).Point(w.rules.ID(), 0)
	span := wire.Span{First: wire.Place{Point: point}, Last: wire.Place{Point: point, Owner: ^record.Tag(0)}}
	latest := epoch.Add(w.now + w.Scenario.Network.ClockSkew)
	return w.peersWho(func(p *dht.Peer) bool {
		for held := range p.Held(span) {
			if held.Live(latest) {
				return true
			}
		}
		return false
	})
}

// peersWho returns the honest peers that are up and pass a test.
func (w *world) peersWho(test func(*dht.Peer) bool) []plan.PeerID {
	found := make([][]plan.PeerID, len(w.shards))
	w.crew.runOnAll(len(w.shards), func(i int) {
		for j := range w.shards[i].nodes {
			if n := &w.shards[i].nodes[j]; n.core != nil && test(n.core) {
				found[i] = append(found[i], n.id)
			}
		}
	})
	return slices.Concat(found...)
}
