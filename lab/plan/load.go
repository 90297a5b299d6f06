package plan

import (
	"math/rand/v2"
	"slices"
	"time"
)

func (w *writer) scheduleLoad() {
	l := w.Scenario.Load
	each := func(purpose string, perSecond float64, do func(*rand.Rand, *zipf)) {
		dice := w.dice(purpose, 0)
		skew := &zipf{dice: dice, skew: l.Zipf}
		w.poisson(w.From, dice, steady(perSecond), func() { do(dice, skew) })
	}
	each("lookups", l.LookupsPerSecond*(1-l.NewcomerShare-l.LightShare), func(dice *rand.Rand, skew *zipf) {
		w.ask(dice, w.pickLookup(dice, skew))
	})
	each("newcomers", l.LookupsPerSecond*l.NewcomerShare, w.askAsNewcomer)
	each("light clients", l.LookupsPerSecond*l.LightShare, func(dice *rand.Rand, skew *zipf) {
		w.askAsLightClient(dice, skew, Nobody)
	})
	each("publishes", l.PublishesPerSecond, w.publishNew)
	each("updates", l.UpdatesPerSecond, w.update)
	each("withdrawals", l.WithdrawalsPerSecond, w.withdraw)
	each("replacements", l.ReplacementsPerSecond, w.replace)
	each("leases", l.LeasesPerSecond, w.lease)
}

// ask has a peer that is drawn evenly make a lookup.
func (w *writer) ask(dice *rand.Rand, lookup Step) {
	var ok bool
	if lookup.Peer, ok = w.up.draw(dice.IntN, w.ready); ok {
		w.write(lookup)
	}
}

func (w *writer) askAsNewcomer(dice *rand.Rand, skew *zipf) {
	peer := w.arrive(dice)
	w.at(w.now+startUp, func() {
		if w.ready(peer) && w.now < w.Until {
			lookup := w.pickLookup(dice, skew)
			lookup.Peer, lookup.Newcomer = peer, true
			w.write(lookup)
		}
	})
}

// lightLife outlasts a lookup.
const lightLife = 12 * time.Second

// askAsLightClient starts a light client behind a NAT, which makes one lookup at once and then ends.
// It asks the members, unless it is given a gateway.
func (w *writer) askAsLightClient(dice *rand.Rand, skew *zipf, gateway PeerID) {
	peer := w.newHonestPeer(true)
	w.Peers[peer].Light = true
	contacts := []PeerID{gateway}
	if gateway == Nobody {
		contacts = w.contacts(dice, peer, w.up.members, w.sybils)
	} else {
		w.Peers[peer].Visitor, w.gateways[peer] = true, gateway
	}
	w.write(w.boot(peer, Boot{Contacts: contacts}))
	lookup := w.pickLookup(dice, skew)
	lookup.Peer = peer
	w.write(lookup)
	if end := w.now + lightLife; end < w.Until {
		w.at(end, func() { w.write(Step{Do: Stop, Peer: peer, Key: NoKey}) })
	}
}

func (w *writer) lookupOf(key KeyID) Step {
	return Step{Do: Lookup, Key: key, Index: noEvent, Want: w.want(key)}
}

func (w *writer) pickLookup(dice *rand.Rand, skew *zipf) Step {
	x := dice.Float64()
	for _, crowd := range w.crowds {
		if x -= crowd.Share; x < 0 {
			return w.lookupOf(crowd.Targets[0])
		}
	}
	switch {
	case len(w.live.members) > 0 && dice.Float64() >= w.Scenario.Load.Absent:
		return w.lookupOf(w.live.members[skew.rank(len(w.live.members))])
	case len(w.over) > 0 && dice.IntN(2) == 0:
		return w.lookupOf(w.over[dice.IntN(len(w.over))])
	}
	return w.lookupOf(w.newKey(Nobody))
}

func (w *writer) publish(key KeyID, owner PeerID) {
	w.write(Step{Do: Publish, Peer: owner, Key: key})
	w.issue(key, owner, w.now)
}

func (w *writer) publishNew(dice *rand.Rand, _ *zipf) {
	owner, ok := w.up.draw(dice.IntN, w.ready)
	if !ok {
		return
	}
	key := w.newKey(Nobody)
	w.publish(key, owner)
	w.admit(key)
}

// admit has a new key join the load, once it has had time to be saved.
func (w *writer) admit(key KeyID) {
	w.at(w.now+settling, func() {
		if len(w.records[key]) > 0 {
			w.live.add(key)
		} else {
			w.over = append(w.over, key)
		}
	})
}

// lease starts a program that announces a key: a new one, or as often one that has providers. Those
// may include its own node, so that a short offer for once takes the place of one that was being renewed.
func (w *writer) lease(dice *rand.Rand, skew *zipf) {
	owner, ok := w.up.draw(dice.IntN, w.ready)
	if !ok {
		return
	}
	key, i, ok := w.pickRecord(dice, skew.rank, w.takesProviders)
	switch x := dice.IntN(4); {
	case !ok || x < 2:
		key = w.newKey(Nobody)
		w.admit(key)
	case x == 2:
		owner = w.records[key][i].owner
	}
	w.announce(dice, key, owner)
}

// announce renews a lease. One time in four that is the last, and the program then either says that it stops, or vanishes.
func (w *writer) announce(dice *rand.Rand, key KeyID, owner PeerID) {
	ttl := w.Scenario.Records.LeaseTTL
	w.write(Step{Do: Lease, Peer: owner, Key: key})
	w.issueFor(key, owner, w.now, ttl, false)
	next, x := w.now+part(ttl, 1+2*dice.Float64(), 4), dice.IntN(8)
	w.at(next, func() {
		switch i := w.find(key, owner); {
		case x == 0 || i < 0 || !w.ready(owner) || w.now >= w.Until:
		case x == 1:
			w.write(Step{Do: Withdraw, Peer: owner, Key: key})
			w.retire(key, i, settling)
		default:
			w.announce(dice, key, owner)
		}
	})
}

func (w *writer) update(dice *rand.Rand, skew *zipf) {
	if key, i, ok := w.pickRecord(dice, skew.rank, func(KeyID) bool { return true }); ok {
		w.publish(key, w.records[key][i].owner)
	}
}

// withdraw spares the keys that a crowd is after.
func (w *writer) withdraw(dice *rand.Rand, _ *zipf) {
	key, i, ok := w.pickRecord(dice, dice.IntN, func(key KeyID) bool {
		return !slices.ContainsFunc(w.crowds, func(e *Event) bool { return e.Targets[0] == key })
	})
	if ok {
		w.write(Step{Do: Withdraw, Peer: w.records[key][i].owner, Key: key})
		w.retire(key, i, settling)
	}
}

// replace has a provider give way to a new one, under a key that is drawn as lookups draw theirs. One time
// in ten it is the oldest that is still up, since a large key's first page would otherwise seldom lose a senior.
func (w *writer) replace(dice *rand.Rand, skew *zipf) {
	key, i, ok := w.pickRecord(dice, skew.rank, func(key KeyID) bool { return len(w.records[key]) > 1 })
	if !ok {
		return
	}
	if dice.IntN(10) == 0 {
		i = slices.IndexFunc(w.records[key], func(r liveRecord) bool { return w.ready(r.owner) })
	}
	if owner, ok := w.up.draw(dice.IntN, func(peer PeerID) bool { return w.ready(peer) && w.find(key, peer) < 0 }); ok {
		w.write(Step{Do: Withdraw, Peer: w.records[key][i].owner, Key: key})
		w.retire(key, i, settling)
		w.publish(key, owner)
	}
}

// pickRecord draws a live key that will do, and one of its records whose owner
// is up. It passes over addresses, which only the node itself can change.
func (w *writer) pickRecord(dice *rand.Rand, rank func(int) int, willDo func(KeyID) bool) (key KeyID, i int, ok bool) {
	key, ok = w.live.draw(rank, func(key KeyID) bool {
		i = dice.IntN(len(w.records[key]))
		return w.addressOf[key] == Nobody && w.ready(w.records[key][i].owner) && willDo(key)
	})
	return key, i, ok
}
