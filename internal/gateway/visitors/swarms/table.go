// Package swarms is a public tracker's memory: which visitors are in which swarm, and which members a lookup has found
// there. It has no sockets and no clock. Its time is the number of sweeps.
package swarms

import (
	"errors"
	"hash/maphash"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Round is the time between two sweeps.
	Round = 5 * time.Second
	// Interval is how long a visitor is asked to wait between its announces.
	Interval = 15 * time.Minute
	// Lifetime lets a visitor miss one announce, and be late for the next.
	Lifetime = 2*Interval + 5*time.Minute
	// DefaultRoom holds 5 million visitors in 200,000 swarms.
	DefaultRoom = 128 << 20

	// There are enough shards for the threads of a large machine to meet seldom.
	shardCount = 256
)

// ErrFull means that a visitor was not noted.
var ErrFull = errors.New("the tracker has no room for more torrents from your address")

// A Hash is a torrent's info hash.
type Hash = [20]byte

// An Event is what an announce says beside that its visitor is there.
type Event uint8

// The events.
const (
	Present Event = iota
	Completed
	Stopped
	// Asking changes nothing.
	Asking
)

// An Announce is one visitor's word about one torrent.
type Announce struct {
	Hash Hash
	// From has the address that the visitor has proved, and the port that it has named.
	From netip.AddrPort
	// IsLocal says that strangers cannot use that address. Only other local visitors are told of it.
	IsLocal bool
	IsSeed  bool
	Event   Event
	// Want is how many peers to return in IPv4, and in IPv6.
	Want [2]int
}

// Counts are those of one swarm, with its members.
type Counts struct{ Seeds, Downloaders, Completed int }

// An Answer is what a visitor is told.
type Answer struct {
	Counts
	// Peers are in the compact form of IPv4 and of IPv6. They are appended to what the caller has put here.
	Peers [2][]byte
	// IsNew says that this announce has begun the swarm, and IsModest that its address has few others.
	IsNew, IsModest bool
	// HasMembers says that a recent lookup has settled who they are.
	HasMembers bool
}

// A Table is safe for concurrent use.
type Table struct {
	shards [shardCount]shard
	seed   maphash.Seed
	order  order
	room   *room
	round  atomic.Uint32
	// refresh is how many rounds pass between two syncs of a swarm that does not change.
	refresh uint32
}

type shard struct {
	sync.Mutex
	swarms map[Hash]*swarm
	_      [48]byte // Each has a cache line of its own.
}

// New returns a table that takes about so many bytes at the most.
func New(bytes int) *Table {
	t := &Table{seed: maphash.MakeSeed(), order: order{rand.Uint64(), rand.Uint64() | 1}, room: newRoom(bytes)}
	t.RefreshEvery(Refresh)
	for i := range t.shards {
		t.shards[i].swarms = map[Hash]*swarm{}
	}
	return t
}

// RefreshEvery takes the place of Refresh. It must come before any other call.
func (t *Table) RefreshEvery(d time.Duration) { t.refresh = uint32(d / Round) }

// lock returns the locked shard of a hash, and its swarm if there is one.
func (t *Table) lock(hash *Hash) (*shard, *swarm) {
	sh := &t.shards[maphash.Bytes(t.seed, hash[:])%shardCount]
	sh.Lock()
	return sh, sh.swarms[*hash]
}

// Announce notes a visitor, and adds other peers of its swarm to answer.
func (t *Table) Announce(a *Announce, answer *Answer) error {
	v := visitorAt(a.From, t.order, t.round.Load())
	// Behind a proxy, libtorrent names port 1 or 0. Nobody can dial it, but it can dial others.
	isJoining := a.Event <= Completed && a.From.Port() > 1
	sh, s := t.lock(&a.Hash)
	defer sh.Unlock()
	// A visitor may be in a sample from before the tracker's start, which its stop must end.
	mayBeSampled := a.Event == Stopped && v.round < intervalRounds
	if s == nil && (a.Event <= Completed || mayBeSampled) {
		account := t.room.accountOf(v.bytes())
		if !t.room.take(account, swarmCost, v.isTrusted) {
			return ErrFull
		}
		s = &swarm{founder: account, synced: v.round - t.refresh, hasChanged: true}
		sh.swarms[a.Hash] = s
		answer.IsNew, answer.IsModest = !mayBeSampled, t.room.used(account) <= modestUse
	}
	switch {
	case s == nil:
		return nil
	case isJoining && !s.join(a, &v, t.room):
		return ErrFull
	case a.Event == Stopped:
		s.leave(a, &v, t.room)
	}
	answer.Counts, answer.HasMembers = s.counts(a.IsLocal), v.round < s.settledEnd
	s.hasChanged = s.hasChanged || (!a.IsSeed && answer.Seeds == 0)
	for version, want := range a.Want {
		if want > 0 {
			answer.Peers[version] = s.appendPeers(answer.Peers[version], a, version, v.bytes())
		}
	}
	return nil
}

// Scrape returns the counts of a swarm, and whether the table has it.
func (t *Table) Scrape(hash Hash, isLocal bool) (_ Counts, known bool) {
	sh, s := t.lock(&hash)
	defer sh.Unlock()
	if s == nil {
		return Counts{}, false
	}
	return s.counts(isLocal), true
}
