package plan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/lab/history"
	"github.com/lanternway/lanternway/lab/scenario"
)

// BootstrapContacts is how many serving peers a starting peer knows.
const BootstrapContacts = 8

const (
	// startUp is how long a peer runs before it is asked to make a call.
	startUp = time.Second
	// wave is the time within which a crowd of peers arrives.
	wave = 30 * time.Second
)

// roster is what the writer knows about peers.
type roster struct {
	cast *rand.Rand
	// up holds the honest peers that are running and not paused.
	up pool[PeerID]
	// population also counts those that an event has taken out for a while.
	population int
	// gone holds the peers that churn took, and may bring back.
	gone    pool[PeerID]
	sybils  []PeerID
	lives   []life
	rebinds int32
}

type life struct {
	started, stopped time.Duration
	// stays marks the owner of an eclipse target, or a gateway.
	stays bool
}

// castFirstPeers numbers the honest peers, the serving ones first, and then
// each attack's. Later arrivals follow.
func (w *writer) castFirstPeers() {
	s := w.Scenario
	w.population = s.Honest()
	serving := w.population - shareOf(s.Network.Unreachable, w.population)
	for i := range w.population {
		peer := w.newHonestPeer(i >= serving)
		w.Peers[peer].First = true
		w.up.add(peer)
	}
	for i, a := range s.Attacks {
		attack := Attack{Attack: a, Hostile: w.From + a.HonestUntil}
		for j := range a.Sybils(s.Network.Nodes) + a.IDs + a.Owners {
			peer := w.newPeer(Peer{Attack: int16(i), First: a.First()})
			attack.Peers = append(attack.Peers, peer)
			if a.Addresses > 0 {
				w.Peers[peer].Subnet = int32(attack.Peers[j%a.Addresses])
			}
		}
		if a.Kind == scenario.Sybil {
			w.sybils = append(w.sybils, attack.Peers...)
		}
		w.Attacks = append(w.Attacks, attack)
	}
}

func (w *writer) newPeer(p Peer) PeerID {
	p.Position, p.Subnet = keyspace.Point(w.cast.Uint64()), int32(len(w.Peers))
	w.Peers, w.lives = append(w.Peers, p), append(w.lives, life{started: -startUp})
	return PeerID(len(w.Peers) - 1)
}

func (w *writer) newHonestPeer(nat bool) PeerID {
	clock := part(w.Scenario.Network.ClockSkew, 2*w.cast.Float64()-1, 1)
	return w.newPeer(Peer{Attack: -1, NAT: nat, Clock: clock.Truncate(time.Millisecond)})
}

// joinFirstPeers fills the start of the setup with joins. They begin with
// honest peers.
func (w *writer) joinFirstPeers() {
	dice := w.dice("joins", 0)
	var order, serving []PeerID
	for id, p := range w.Peers {
		if p.First {
			order = append(order, PeerID(id))
		}
	}
	rest := order[min(BootstrapContacts, w.Scenario.Honest()):]
	if w.Scenario.Joins == 0 {
		copy(rest, sample(dice, rest, len(rest)))
	} else {
		w.takeTurns(rest)
	}

	joins := make([]Step, len(order))
	for i, peer := range order {
		joins[i] = w.boot(peer, Boot{Contacts: w.contacts(dice, peer, serving, nil)})
		joins[i].At = w.joinAt(float64(i), float64(len(order)))
		if p := w.Peers[peer]; p.Honest() || w.Attacks[p.Attack].Kind == scenario.Sybil {
			serving = append(serving, peer)
		}
	}
	w.Setup = append(joins, w.Setup...)
}

// takeTurns mixes the kinds of peer evenly, and keeps each in order of number. Positions
// owe nothing to numbers, but machines do, and a shuffle would give some their joins in bursts.
func (w *writer) takeTurns(peers []PeerID) {
	kinds, turn := map[Peer][]PeerID{}, map[PeerID]float64{}
	for _, peer := range peers {
		kind := Peer{Attack: w.Peers[peer].Attack, NAT: w.Peers[peer].NAT}
		kinds[kind] = append(kinds[kind], peer)
	}
	for _, kind := range kinds {
		for i, peer := range kind {
			turn[peer] = (float64(i) + 0.5) / float64(len(kind))
		}
	}
	slices.SortStableFunc(peers, func(a, b PeerID) int { return cmp.Compare(turn[a], turn[b]) })
}

// contacts draws a peer's bootstrap contacts evenly from two lists.
func (w *writer) contacts(dice *rand.Rand, peer PeerID, a, b []PeerID) (contacts []PeerID) {
	for i := 0; i < tries && len(contacts) < BootstrapContacts && len(a)+len(b) > 0; i++ {
		list, n := a, dice.IntN(len(a)+len(b))
		if n >= len(a) {
			list, n = b, n-len(a)
		}
		if c := list[n]; c != peer && !w.Peers[c].NAT && !slices.Contains(contacts, c) {
			contacts = append(contacts, c)
		}
	}
	return contacts
}

// link draws the bootstrap contacts of a peer that starts after the setup.
func (w *writer) link(dice *rand.Rand, peer PeerID) []PeerID {
	if w.Scenario.Link.Sybils == 0 || !w.Peers[peer].Honest() {
		return w.contacts(dice, peer, w.up.members, w.sybils)
	}
	contacts := sample(dice, w.sybils, min(w.Scenario.Link.Sybils, BootstrapContacts))
	suits := func(c PeerID) bool {
		serves := w.Peers[c].First && !w.Peers[c].NAT
		blocked := w.Links.Blocked(peer, c) || w.Links.Blocked(c, peer)
		taken := c == peer || slices.Contains(contacts, c)
		return serves && blocked == w.Scenario.Link.Blocked && !taken
	}
	if w.Scenario.Link.Blocked { // So few are that a draw would often find none.
		blocked := slices.DeleteFunc(slices.Clone(w.up.members), func(c PeerID) bool { return !suits(c) })
		return append(contacts, sample(dice, blocked, BootstrapContacts-len(contacts))...)
	}
	for range BootstrapContacts - len(contacts) {
		if c, ok := w.up.draw(dice.IntN, suits); ok {
			contacts = append(contacts, c)
		}
	}
	return contacts
}

func (w *writer) boot(peer PeerID, b Boot) Step {
	w.boots = append(w.boots, b)
	return Step{Do: Start, Peer: peer, Key: NoKey, Index: int32(len(w.boots) - 1)}
}

// start starts peers together, so that they may be each other's contacts.
func (w *writer) start(dice *rand.Rand, disk history.Disk, peers ...PeerID) {
	for _, peer := range peers {
		if w.Peers[peer].Honest() {
			w.up.add(peer)
		}
	}
	for _, peer := range peers {
		b, l := Boot{Disk: disk, Contacts: w.link(dice, peer)}, &w.lives[peer]
		if disk == history.OldDisk {
			// The backup is from the middle of its last run, and comes before the stop.
			b.DiskAsOf = min(part(max(l.started, 0)+l.stopped, 1, 2), l.stopped-time.Nanosecond)
			w.backups = append(w.backups, Step{At: b.DiskAsOf, Do: Backup, Peer: peer, Key: NoKey})
		}
		l.started = w.now
		w.write(w.boot(peer, b))
	}
}

// arrive starts an honest peer that nobody has seen before.
func (w *writer) arrive(dice *rand.Rand) PeerID {
	peer := w.newHonestPeer(dice.Float64() < w.Scenario.Network.Unreachable)
	w.population++
	w.start(dice, "", peer)
	return peer
}

// takeOut stops or pauses a peer that is up.
func (w *writer) takeOut(how Verb, peer PeerID) {
	w.up.remove(peer)
	w.lives[peer].stopped = w.now
	w.write(Step{Do: how, Peer: peer, Key: NoKey})
}

// mortal reports whether churn and events may take a peer out.
func (w *writer) mortal(peer PeerID) bool {
	return !w.lives[peer].stays && w.lives[peer].started < w.now
}

// ready reports whether a peer can make a call.
func (w *writer) ready(peer PeerID) bool {
	return w.up.has(peer) && w.lives[peer].started+startUp <= w.now
}

func (w *writer) scheduleChurn() {
	perPeer := func(perHour float64) func() float64 {
		return func() float64 { return perHour * float64(max(w.population, 1)) / time.Hour.Seconds() }
	}
	churn, rebinds := w.dice("churn", 0), w.dice("rebinds", 0)
	w.poisson(0, churn, perPeer(w.Scenario.Churn.PerHour), func() { w.replaceOne(churn) })
	w.poisson(0, rebinds, perPeer(w.Scenario.Network.RebindPerHour), func() {
		if peer, ok := w.up.draw(rebinds.IntN, w.ready); ok {
			w.write(Step{Do: Rebind, Peer: peer, Key: NoKey, Index: w.rebinds})
			w.rebinds++
		}
	})
}

// replaceOne has one peer leave and another arrive.
func (w *writer) replaceOne(dice *rand.Rand) {
	leaver, ok := w.up.draw(dice.IntN, w.mortal)
	if !ok {
		return
	}
	w.takeOut(Stop, leaver)

	var disk history.Disk
	switch c, x := w.Scenario.Churn, dice.Float64(); {
	case x < c.SameDisk:
		disk = history.SameDisk
	case x < c.SameDisk+c.OldDisk:
		disk = history.OldDisk
	case x < c.SameDisk+c.OldDisk+c.EmptyDisk:
		disk = history.EmptyDisk
	}
	if disk != "" && len(w.gone.members) > 0 {
		peer := w.gone.members[dice.IntN(len(w.gone.members))]
		w.gone.remove(peer)
		w.start(dice, disk, peer)
	} else {
		w.population--
		w.arrive(dice)
	}
	w.gone.add(leaver)
}
