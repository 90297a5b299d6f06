package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
	"github.com/lanternway/lanternway/lab/attack"
	"github.com/lanternway/lanternway/lab/calls"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/plan"
	"github.com/lanternway/lanternway/lab/scenario"
	"github.com/lanternway/lanternway/lab/storm"
)

// director is the state of handing out the script.
type director struct {
	// The steps that remain: first the setup, then the script.
	setup, script []plan.Step
	followUps     calls.FollowUps
	brake         calls.Brake
	dice          *rand.Rand
	issued        uint64
	// open counts the calls that have been ordered and have not ended.
	open int
	cull cull
	// cast is how many of the plan's peers take part. That leaves out the spare until it is needed.
	cast int
}

// An order is a step, with what its peer's shard could not look up safely.
type order struct {
	plan.Step
	plan.Boot
	bootstrap []wire.Contact
	// invitation is what the link of a starting peer says besides.
	invitation plan.Invitation
	// walk and from are set for the later pages of a follow-up.
	walk calls.Walk
	from string
}

// start prepares the peers, and writes the lines that are known beforehand.
func (w *world) start() {
	w.out.Write(history.Line{Note: "Signatures and encryption were cheap stand-ins of the same size, and identities were checked against the plan, at no cost."})
	if note := w.MaroonedNote(); note != "" {
		w.out.Write(history.Line{Note: note})
	}
	w.watch = storm.NewWatch(w.Plan)
	for line := range w.Lines() {
		w.record(line)
	}
	if w.stride = plan.PeerID(1 + (w.Scenario.Network.Nodes-1)/sampledMeters); w.stride > 1 {
		w.out.Write(history.Line{Note: fmt.Sprintf("New addresses were counted at one peer in %d.", w.stride)})
	}
	w.dice = rand.New(rand.NewPCG(w.Scenario.Seed, 0))
	w.conditions.loss = w.Scenario.Network.Loss
	w.cuts = []time.Duration{w.From, w.Until}
	for _, phase := range w.Phases() {
		w.cuts = append(w.cuts, phase.From, phase.Until)
	}
	w.twoClocks = slices.ContainsFunc(w.Events, func(e plan.Event) bool { return e.Do == scenario.Suspend || e.Do == scenario.ClockJump })
	if w.cast = len(w.Peers); w.Spare != plan.Nobody {
		w.cast--
	}
	w.keepDisks()
	w.cull.watch(w.Plan)

	w.setup, w.script, w.begin = w.Setup, w.Script, -w.Scenario.Setup
	if w.Scenario.Start == scenario.Grown {
		w.gang = attack.NewGang(attack.Config{Plan: w.Plan, Epoch: epoch, Contact: w.firstContact, Keyring: w.keyringOf, Planted: w.planted})
	} else {
		w.out.Write(history.Line{Note: "The first peers began with settled tables and records, instead of joining and publishing."})
		w.settle()
	}
	w.drawAtlas()
	w.now, w.counted = w.begin, w.begin
}

// keepDisks marks the disks that will be read again.
func (w *world) keepDisks() {
	keep := func(peer plan.PeerID) { w.node(peer).disk.kept = new(kept) }
	for _, step := range w.Script {
		if step.Do != plan.Start {
			continue
		}
		if disk := w.Boot(step).Disk; disk == history.SameDisk || disk == history.OldDisk {
			keep(step.Peer)
		}
	}
	returning := func(e plan.Event) bool { return e.Do == scenario.KillHolders && e.Until != scenario.Forever }
	if slices.ContainsFunc(w.Events, returning) || w.Scenario.Network.OnDisk {
		for peer := range w.Peers {
			keep(plan.PeerID(peer))
		}
	}
}

func (w *world) busy() bool { return w.open > 0 || w.followUps.Pending() }

// direct decides how long the next window is, and hands out its steps. What
// concerns the whole world happens between windows, so it cuts one short.
func (w *world) direct() {
	w.horizon = w.now + w.Links.LeastDelay()
	for _, cut := range w.cuts {
		if cut > w.now {
			w.horizon = min(w.horizon, cut)
		}
	}
	for ; len(w.setup) > 0 && w.setup[0].At < w.horizon; w.setup = w.setup[1:] {
		w.assign(w.setup[0])
	}
	for ; len(w.script) > 0 && w.script[0].At < w.horizon; w.script = w.script[1:] {
		step := w.script[0]
		if step.Peer != plan.Nobody {
			w.assign(step)
			continue
		}
		if step.At > w.now {
			w.horizon = step.At
			break
		}
		w.conditions = w.conditionsNow()
		if w.Events[step.Index].Do == scenario.KillHolders {
			w.killOrRestartHolders(step)
		}
	}
	for step, ok := w.followUps.Next(w.horizon); ok; step, ok = w.followUps.Next(w.horizon) {
		step.At, step.Peer = max(step.At, w.now), w.drawFollower(step.Peer)
		w.assign(step)
	}
}

// assign makes an order of a step.
func (w *world) assign(step plan.Step) {
	o := order{Step: step}
	switch step.Do {
	case plan.Start:
		o.Boot = w.Boot(step)
		o.Contacts = w.survivors(step.Peer, o.Contacts)
	case plan.Stop, plan.CutPower:
		// From here on it is for the plan to bring the peer back, or not.
		delete(w.cull.killed, step.Peer)
	case plan.Lookup:
		if w.brake.Holds(w.Patience(step)) {
			return
		}
		if _, killed := w.cull.killed[step.Peer]; killed {
			o.Peer = w.drawCaller(step.Peer)
		}
		if step.Key == plan.NoKey {
			keys := w.cull.keys[step.Index]
			if len(keys) == 0 {
				return
			}
			o.Key = keys[w.dice.IntN(len(keys))]
		}
		w.open++
	case plan.Publish, plan.Withdraw, plan.Lease, plan.NoteAddress:
		w.open++
	}
	w.give(o)
}

// turnPage has the peer of a follow-up ask for its next page.
func (w *world) turnPage(c *call) {
	o := order{Step: c.Step, walk: c.walk.Next(c.Step), from: c.next}
	o.At = w.now
	w.open++
	w.give(o)
}

// give passes an order to its peer's shard. Orders of one time keep their sequence.
func (w *world) give(o order) {
	for _, peer := range o.Contacts {
		o.bootstrap = append(o.bootstrap, wire.Contact{ID: identity.ID{Key: w.keys[peer]}, Addr: w.node(peer).addr})
	}
	peer := o.Peer
	switch {
	case o.Do == plan.Lookup:
		peer = w.Asked(o.Peer)
	case o.Invitation != nil:
		o.invitation = *o.Invitation
	case o.Do == plan.Start:
		o.invitation = plan.Invitation{Members: int(float64(w.linkSize()) * w.Scenario.Link.Count), Inviter: plan.Nobody}
	}
	s := w.shardOf(peer)
	i := len(s.orders)
	for i > 0 && s.orders[i-1].At > o.At {
		i--
	}
	s.orders = slices.Insert(s.orders, i, o)
	w.issued++
	s.queue.push(event{at: o.At, tie: 1<<63 + w.issued, peer: peer, kind: ordered})
}

// linkSize returns how many members a link that was made in the last minute speaks of. That is what the first honest
// member would put in it, and at least all who serve: the honest and the Sybils alike. While no honest member is awake,
// the link is one that a sleeper made before, or else the last that was made.
func (w *world) linkSize() int {
	if w.linked.size == 0 || w.now-w.linked.at > time.Minute {
		serving, byAwake, bySleeper := 0, 0, 0
		for id := range plan.PeerID(len(w.Peers)) {
			switch n := w.node(id); {
			case w.couldBeContact(n):
				serving++
				if byAwake == 0 && n.core != nil {
					byAwake = n.core.LinkSize()
				}
			case bySleeper == 0 && n.core != nil && !n.awake():
				bySleeper = n.core.LinkSize()
			}
		}
		w.linked.at, w.linked.size = w.now, max(serving, cmp.Or(byAwake, bySleeper, w.linked.size))
	}
	return w.linked.size
}

// drawFollower returns the peer that asks again after another has missed a record. If that other is all that
// is running, it cannot tell that from a link that is down. So the spare is started, with a link from it.
func (w *world) drawFollower(last plan.PeerID) plan.PeerID {
	if drawn := w.drawCaller(last); drawn != last || w.cast == len(w.Peers) || !w.couldBeContact(w.node(last)) {
		return drawn
	}
	for id := range plan.PeerID(w.cast) {
		if n := w.node(id); id != last && (n.awake() || w.couldBeContact(n)) {
			return last
		}
	}
	w.cast++
	w.give(order{Step: plan.Step{At: w.now, Do: plan.Start, Peer: w.Spare}, Boot: plan.Boot{Contacts: []plan.PeerID{last}}})
	return w.Spare
}

// drawCaller returns an honest peer that can make a call, in place of another.
func (w *world) drawCaller(instead plan.PeerID) plan.PeerID {
	return w.drawPeer(instead, func(n *node) bool { return n.awake() && (n.started == w.begin || w.now-n.started >= time.Second) })
}

// drawPeer returns a peer that will do, other than the given one, or the given
// one if it can find none.
func (w *world) drawPeer(instead plan.PeerID, willDo func(*node) bool) plan.PeerID {
	for range 4 * w.cast {
		if n := w.node(plan.PeerID(w.dice.IntN(w.cast))); n.id != instead && !w.Peers[n.id].Light && willDo(n) {
			return n.id
		}
	}
	return instead
}
