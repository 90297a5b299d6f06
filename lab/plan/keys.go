package plan

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/lanternway/lab/history"
)

// settling is how long after a publish or a withdrawal the load waits before
// it takes the key to be live or absent. The checker goes by what really happened.
const settling = 10 * time.Second

// catalog is what the writer knows about keys.
type catalog struct {
	// live holds the keys that the load draws from, the most popular first.
	live pool[KeyID]
	// over holds the keys whose records have all expired or been withdrawn.
	over []KeyID
	// records holds, by KeyID, the records that are live.
	records [][]liveRecord
	// crowds are the flash crowds in force.
	crowds []*Event
}

type liveRecord struct {
	owner   PeerID
	expires time.Duration
}

func (w *writer) newKey(addressOf PeerID) KeyID {
	w.addressOf, w.records = append(w.addressOf, addressOf), append(w.records, nil)
	return KeyID(len(w.addressOf) - 1)
}

// saveFirstRecords fills the second part of the setup with publishes.
func (w *writer) saveFirstRecords() {
	r, dice := w.Scenario.Records, w.dice("records", 0)
	owners := sample(dice, w.up.members, w.population)
	total := shareOf(r.PerNode, w.Scenario.Network.Nodes)
	addresses := min(shareOf(r.AddressShare, total), len(owners))

	var steps []Step
	publish := func(key KeyID, owner PeerID) { steps = append(steps, Step{Do: Publish, Peer: owner, Key: key}) }
	ranks, popular := w.firstProviders(dice, owners, total-addresses, publish)
	for _, owner := range sample(dice, owners, addresses) {
		ranks = append(ranks, w.newKey(owner))
		steps = append(steps, Step{Do: NoteAddress, Peer: owner, Key: ranks[len(ranks)-1]})
	}
	ranks = append(ranks[:popular], sample(dice, ranks[popular:], len(ranks))...)
	for _, key := range append(w.castTargets(dice, publish), ranks...) {
		w.live.add(key)
	}

	// Addresses are noted last, when even the last peer to join has had time to save its own.
	w.Setup = sample(dice, steps, len(steps))
	slices.SortStableFunc(w.Setup, func(a, b Step) int { return isNote(a) - isNote(b) })
	for i := range w.Setup {
		step := &w.Setup[i]
		step.At = w.saveAt(float64(i), float64(len(steps)))
		w.issue(step.Key, step.Peer, step.At)
	}
}

// firstProviders spreads n provider records over new keys. It returns the keys
// by rank, and how many of them have more than one provider.
func (w *writer) firstProviders(dice *rand.Rand, owners []PeerID, n int, publish func(KeyID, PeerID)) (keys []KeyID, popular int) {
	r := w.Scenario.Records
	skew := zipf{dice: dice, skew: r.OwnerZipf}
	lastRank := make([]int, len(owners))
	for rank := 1; n > 0; rank++ {
		key, providers := w.newKey(Nobody), min(max(r.PopularProviders/rank, 1), len(owners), n)
		for range providers {
			i := skew.rank(len(owners))
			for lastRank[i] == rank {
				i = (i + 1) % len(owners)
			}
			lastRank[i] = rank
			publish(key, owners[i])
		}
		if keys, n = append(keys, key), n-providers; providers > 1 {
			popular++
		}
	}
	return keys, popular
}

// issue notes a version that is published at the given time. Addresses have
// a lifetime of the node's choosing, and are taken to outlast the run.
func (w *writer) issue(key KeyID, owner PeerID, at time.Duration) {
	w.issueFor(key, owner, at, w.Scenario.Records.TTL, !w.Scenario.Records.OwnersLeave)
}

func (w *writer) issueFor(key KeyID, owner PeerID, at, ttl time.Duration, renewed bool) {
	i := w.find(key, owner)
	if i < 0 {
		i, w.records[key] = len(w.records[key]), append(w.records[key], liveRecord{owner: owner})
	}
	expires := at + ttl
	w.records[key][i].expires = expires
	if expires >= w.Until || w.addressOf[key] != Nobody {
		return
	}
	w.at(max(expires, 0), func() {
		switch i := w.find(key, owner); {
		case i < 0 || w.records[key][i].expires != expires:
		case w.up.has(owner) && renewed:
			w.issue(key, owner, w.now)
		default:
			w.retire(key, i, 0)
		}
	})
}

func (w *writer) find(key KeyID, owner PeerID) int {
	return slices.IndexFunc(w.records[key], func(r liveRecord) bool { return r.owner == owner })
}

// retire drops a key's i-th record. If that was the last, lookups for absent
// keys may draw the key after the delay.
func (w *writer) retire(key KeyID, i int, delay time.Duration) {
	w.records[key] = slices.Delete(w.records[key], i, i+1)
	if len(w.records[key]) == 0 && w.live.has(key) {
		w.live.remove(key)
		w.at(w.now+delay, func() { w.over = append(w.over, key) })
	}
}

func (w *writer) noteUsedKeys() {
	w.usedLater = make([]bool, w.Keys())
	for _, step := range w.Script {
		if step.Key != NoKey {
			w.usedLater[step.Key] = true
		}
	}
	for _, e := range w.Events {
		for _, key := range e.Targets {
			w.usedLater[key] = true
		}
	}
}

// want returns how many records a lookup for key should find.
func (w *writer) want(key KeyID) uint8 {
	return uint8(min(len(w.records[key]), history.DefaultLimit))
}

func isNote(s Step) int {
	if s.Do == NoteAddress {
		return 1
	}
	return 0
}
