package storage

import (
	"container/list"
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/timer"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// A key is crowded if it has more owners than a page has seniors. Only then does their order matter, which is
	// settled among the keys in memory. So crowded keys have a room of their own, which reading others does not empty.
	fewOwners = wire.MaxLimit / 2
	// plainRoom is the memory for the other keys.
	plainRoom = 512 << 10
	// Crowded keys get what the stubs leave of sharedRoom, and at least leastCrowdedRoom.
	sharedRoom, leastCrowdedRoom = 24 << 20, 4 << 20
	// stubSize is the most memory that a stub takes, and keyOverhead that of a key in the cache beside its copies.
	stubSize, keyOverhead = 32, 192
)

// A cache has the copies of the keys that were used last, each key whole. The zero value is empty.
type cache struct {
	keys           map[keyspace.Point]*cachedKey
	plain, crowded room
	// timer has it trimmed, which is never done while a caller may count on a key.
	timer timer.Timer
}

// A room has keys in order of their last use, the latest first.
type room struct {
	list.List
	size int
}

type cachedKey struct {
	point  keyspace.Point
	copies []Copy
	// size is the cost of its copies, and what it has added to its room.
	size    int
	room    *room
	element *list.Element
	// It stays until the write with the number written is durable, and while any calls of With have it pinned.
	written, pins int
	// waiting is not empty while it is being read.
	waiting []*wait
}

// at returns the key at a point if it is in memory, and otherwise nil.
func (c *cache) at(point keyspace.Point) *cachedKey {
	if k := c.keys[point]; k != nil && len(k.waiting) == 0 {
		return k
	}
	return nil
}

// open returns the key at a point, which is empty if it was not in the cache.
func (c *cache) open(point keyspace.Point) *cachedKey {
	if c.keys == nil {
		c.keys = map[keyspace.Point]*cachedKey{}
	}
	k := c.keys[point]
	if k == nil {
		k = &cachedKey{point: point, room: &c.plain}
		k.element, c.keys[point] = c.plain.PushFront(k), k
		c.resize(k, keyOverhead)
	}
	return k
}

// resize books a change to k's copies, which is also a use.
func (c *cache) resize(k *cachedKey, growth int) {
	to := &c.plain
	if len(k.copies) > fewOwners {
		to = &c.crowded
	}
	if to != k.room {
		k.leave()
		k.room, k.element = to, to.PushFront(k)
		to.size += k.size
	}
	k.size, to.size = k.size+growth, to.size+growth
	to.MoveToFront(k.element)
}

func (k *cachedKey) leave() {
	k.room.size -= k.size
	k.room.Remove(k.element)
}

func (c *cache) insert(held Copy) {
	k := c.open(held.Point)
	k.copies = slices.Insert(k.copies, rankOf(k.copies, held.Place()), held)
	c.resize(k, held.cost())
}

// remove takes out the copy at a place, if it is there.
func (c *cache) remove(place wire.Place) {
	k := c.at(place.Point)
	if k == nil {
		return
	}
	if i, held := search(k.copies, place.Owner); held {
		cost := k.copies[i].cost()
		k.copies = slices.Delete(k.copies, i, i+1)
		c.resize(k, -cost)
	}
}

func (c *cache) forget(k *cachedKey) {
	k.leave()
	delete(c.keys, k.point)
}

// trim forgets the keys of a room that were used longest ago, until the rest fit. The latest stays whatever its size.
func (c *cache) trim(r *room, limit, durable int) {
	for e := r.Back(); r.size > limit && e != r.Front(); {
		k := e.Value.(*cachedKey)
		if k.written > durable {
			return
		}
		e = e.Prev()
		if k.pins == 0 {
			c.forget(k)
		}
	}
}

// shared yields the copies of each key that has several.
func (c *cache) shared(yield func([]Copy) bool) {
	var keys []*cachedKey // The caller's use of a key moves it.
	for _, r := range []*room{&c.crowded, &c.plain} {
		for e := r.Front(); e != nil; e = e.Next() {
			if k := e.Value.(*cachedKey); len(k.copies) > 1 {
				keys = append(keys, k)
			}
		}
	}
	for _, k := range keys {
		if !yield(k.copies) {
			return
		}
	}
}

func (v *vault) crowdedRoom() int { return max(sharedRoom-stubSize*v.stubs.count, leastCrowdedRoom) }

// admitsOwner reports whether a key that is in memory may get another owner. It has to fit there to be served.
func (v *vault) admitsOwner(point keyspace.Point) bool {
	k := v.cache.at(point)
	return k == nil || k.size < max(v.crowdedRoom()/2, leastCrowdedRoom)
}

// crowdedKeys returns as many of those as have room in the cache.
func (v *vault) crowdedKeys() (points []keyspace.Point) {
	var last keyspace.Point
	owners, left := 0, v.crowdedRoom()
	for st := range v.stubs.each(wire.Everything) {
		if st.point != last {
			last, owners = st.point, 0
		}
		owners++
		switch {
		case left <= 0:
			return points
		case owners == fewOwners+1:
			points, left = append(points, last), left-owners*leastShare
		case owners > fewOwners:
			left -= leastShare
		}
	}
	return points
}

func (s *Server) plainRoom() int { return min(plainRoom, s.Paging.Above) }

func (s *Server) trimSoon() {
	c := &s.vault.cache
	over := c.plain.size > s.plainRoom() || c.crowded.size > s.vault.crowdedRoom()
	if over && !c.timer.Running() {
		s.env.Reset(&c.timer, 0)
	}
}

func (s *Server) trim() {
	c := &s.vault.cache
	c.trim(&c.plain, s.plainRoom(), s.journal.Durable())
	c.trim(&c.crowded, s.vault.crowdedRoom(), s.journal.Durable())
}
