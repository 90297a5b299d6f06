package plan

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/scenario"
)

const (
	// targetUpdates is how often the owner of an eclipse target updates it.
	targetUpdates = 2 * time.Minute
	// candidates is how many keys kill-holders is offered for each that it needs.
	candidates = 50
)

func (w *writer) keepUpdating(key KeyID, owner PeerID) {
	w.lives[owner].stays = true
	for t := (w.From + targetUpdates/2) % targetUpdates; t < w.Until; t += targetUpdates {
		w.at(t, func() { w.publish(key, owner) })
	}
}

func (w *writer) scheduleAttacks() {
	for i, a := range w.Attacks {
		dice := w.dice("attack", i)
		arrives, span := w.From/2, min(wave, w.From/4)
		if a.Arrives >= 0 {
			arrives, span = w.From+a.Arrives, wave
		}
		for j, peer := range a.Peers {
			if !w.Peers[peer].First {
				w.at(arrives+part(span, float64(j), float64(len(a.Peers))), func() { w.start(dice, "", peer) })
			}
		}
		w.poisson(max(w.From, arrives), dice, steady(a.LookupsPerSecond), func() {
			w.ask(dice, w.lookupOf(a.Targets[dice.IntN(len(a.Targets))]))
		})
	}
}

func (w *writer) scheduleEvents() {
	w.Events = make([]Event, len(w.Scenario.Events))
	for i, about := range w.Scenario.Events {
		e, dice := &w.Events[i], w.dice("event", i)
		*e = Event{Event: about, From: w.From + about.At, Until: scenario.Forever}
		if e.Lasts != scenario.Forever {
			e.Until = e.From + e.Lasts
		}
		w.at(e.From, func() {
			w.write(Step{Do: Begin, Peer: Nobody, Key: NoKey, Index: int32(i)})
			w.begin(e, i, dice)
			w.at(e.Until, func() { w.write(Step{Do: End, Peer: Nobody, Key: NoKey, Index: int32(i)}) })
		})
	}
}

func (w *writer) begin(e *Event, index int, dice *rand.Rand) {
	switch e.Do {
	case scenario.Kill:
		w.strike(e, dice, Stop)
	case scenario.PowerLoss:
		w.strike(e, dice, CutPower)
	case scenario.Pause:
		w.strike(e, dice, Pause)
	case scenario.Suspend:
		w.strike(e, dice, Suspend)
	case scenario.ClockJump:
		for _, peer := range sample(dice, w.up.members, max(shareOf(e.Share, w.population), 1)) {
			w.write(Step{Do: SpoilClock, Peer: peer, Key: NoKey, Index: int32(index)})
			w.at(e.Until, func() { w.write(Step{Do: MendClock, Peer: peer, Key: NoKey, Index: int32(index)}) })
		}
	case scenario.Batch:
		for _, peer := range sample(dice, w.up.members, max(shareOf(e.Share, w.population), 1)) {
			w.batch(e, index, peer)
		}
	case scenario.JoinWave:
		w.joinWave(e, dice)
	case scenario.FlashCrowd:
		w.flashCrowd(e)
	case scenario.Surge:
		w.surge(e, index, dice)
	case scenario.KillHolders:
		e.Targets = sample(dice, w.live.members, e.Keys*candidates)
		w.poisson(w.now, dice, steady(e.LookupsPerSecond), func() {
			w.ask(dice, Step{Do: Lookup, Key: NoKey, Index: int32(index), Want: 1})
		})
	}
}

func (w *writer) surge(e *Event, index int, dice *rand.Rand) {
	skew := &zipf{dice: dice, skew: w.Scenario.Load.Zipf}
	perSecond := func() float64 {
		if w.now >= e.Until {
			return 0
		}
		return e.LookupsPerSecond
	}
	gateway := Nobody
	if e.GatewayShare > 0 {
		gateway = w.openGateway(dice)
	}
	w.poisson(w.now, dice, perSecond, func() {
		x := 1.0
		if e.LightShare+e.GatewayShare > 0 {
			x = dice.Float64()
		}
		switch {
		case w.now >= e.Until:
		case x < e.LightShare:
			w.askAsLightClient(dice, skew, Nobody)
		case x < e.LightShare+e.GatewayShare:
			w.askAsLightClient(dice, skew, gateway)
		default:
			lookup := w.pickLookup(dice, skew)
			lookup.Index = int32(index)
			w.ask(dice, lookup)
		}
	})
}

// openGateway makes a public gateway of a first peer that serves, and keeps it up from now on.
func (w *writer) openGateway(dice *rand.Rand) PeerID {
	serves := func(id PeerID) bool { return w.ready(id) && w.Peers[id].First && !w.Peers[id].NAT }
	peer, ok := w.up.draw(dice.IntN, serves)
	if !ok {
		return Nobody
	}
	w.Peers[peer].Gateway, w.lives[peer].stays = true, true
	return peer
}

// batch gives an owner new keys to publish, and has it withdraw them all if it is up when the event ends.
func (w *writer) batch(e *Event, index int, owner PeerID) {
	first := KeyID(w.Keys())
	for i := range e.Keys {
		if key := w.newKey(Nobody); i < Watched {
			w.issue(key, owner, w.now)
			w.admit(key)
		}
	}
	w.write(Step{Do: Entrust, Peer: owner, Key: first, Index: int32(index)})
	w.askAsOwner(e, owner)
	w.at(e.Until, func() {
		if !w.ready(owner) {
			return
		}
		w.write(Step{Do: Recall, Peer: owner, Key: first, Index: int32(index)})
		for key := first; key < first+KeyID(min(e.Keys, Watched)); key++ {
			if i := w.find(key, owner); i >= 0 {
				w.retire(key, i, settling)
			}
		}
	})
}

// askAsOwner has the owner of a batch go on looking up keys.
func (w *writer) askAsOwner(e *Event, owner PeerID) {
	dice := w.dice("owner", int(owner))
	skew := &zipf{dice: dice, skew: w.Scenario.Load.Zipf}
	w.poisson(w.now, dice, steady(e.OwnerLookupsPerSecond), func() {
		if w.now < e.Until && w.ready(owner) {
			lookup := w.pickLookup(dice, skew)
			lookup.Peer = owner
			w.write(lookup)
		}
	})
}

// strike takes out a share of the honest peers, and brings them back when the event ends.
func (w *writer) strike(e *Event, dice *rand.Rand, how Verb) {
	mortals := slices.DeleteFunc(slices.Clone(w.up.members), func(peer PeerID) bool { return !w.mortal(peer) })
	victims := sample(dice, mortals, shareOf(e.Share, w.population))
	for _, peer := range victims {
		w.takeOut(how, peer)
	}
	if e.Until == scenario.Forever {
		w.population -= len(victims)
	}
	w.at(e.Until, func() {
		if how != Pause && how != Suspend {
			w.start(dice, history.Disk(e.Disk), victims...)
			return
		}
		for _, peer := range victims {
			w.up.add(peer)
			w.write(Step{Do: Resume, Peer: peer, Key: NoKey})
		}
	})
}

// joinWave adds peers. If the event has a length they leave again at its end.
// Otherwise they stay, and the event is over once they have all arrived.
func (w *writer) joinWave(e *Event, dice *rand.Rand) {
	n, span := shareOf(e.Share, w.population), min(wave, e.Lasts)
	var joined []PeerID
	for i := range n {
		w.at(w.now+part(span, float64(i), float64(n)), func() { joined = append(joined, w.arrive(dice)) })
	}
	w.at(e.Until, func() {
		for _, peer := range joined {
			if w.up.has(peer) {
				w.takeOut(Stop, peer)
				w.population--
			}
		}
	})
	if e.Until == scenario.Forever {
		e.Until = e.From + span
	}
}

// flashCrowd goes for the most popular key.
func (w *writer) flashCrowd(e *Event) {
	if len(w.live.members) == 0 {
		return
	}
	e.Targets = []KeyID{w.live.members[0]}
	w.crowds = append(w.crowds, e)
	w.at(e.Until, func() {
		w.crowds = slices.DeleteFunc(w.crowds, func(other *Event) bool { return other == e })
	})
}

// castSides comes last, when it is known who will ever arrive.
func (w *writer) castSides() {
	for i := range w.Events {
		e := &w.Events[i]
		if e.Do != scenario.Partition && e.Do != scenario.Throttle {
			continue
		}
		var honest []PeerID
		for id := range w.Peers {
			if w.Peers[id].Honest() {
				honest = append(honest, PeerID(id))
			}
		}
		e.Side = sample(w.dice("side", i), honest, shareOf(e.Share, len(honest)))
		slices.Sort(e.Side)
	}
}
