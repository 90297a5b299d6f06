package storage

import (
	"errors"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

const (
	// MaxReads is the most Reads that a Server has out, and the most calls that wait for them.
	MaxReads = 1024
	// maxReading is the most copies that are being read, beside those of one call that needs more than manyCopies.
	// So requests for the largest keys cannot keep the disk from the others.
	maxReading, manyCopies = 4096, 512
	// readTime is the processor time that it costs to read a copy.
	readTime = 3 * time.Microsecond
	// lossGap is the least time between two warnings of lost records.
	lossGap = time.Hour
)

// ErrUnread is the error for a key whose copies are on disk alone, and have not been read or cannot be for now.
var ErrUnread = errors.New("the key has not been read from disk")

// reads is the state of those that are out.
type reads struct {
	out    map[uint64]*read
	lastID uint64
	// waits counts the calls that wait, and copies what the ordinary reads are for. large says that another is out.
	waits, copies int
	large         bool
	warned        time.Time
}

// A read is for all the copies of some keys.
type read struct {
	keys   []*cachedKey
	places []wire.Place
}

// A wait is a call of With that lacks some of its keys.
type wait struct {
	keys    []*cachedKey
	spares  []wire.Store
	lacking int
	err     error
	then    func(error)
}

// unread reports whether a key has copies that are not in memory. If it is there, that counts as a use.
func (s *Store) unread(point keyspace.Point) bool {
	if s.vault == nil {
		return false
	}
	k := s.vault.cache.keys[point]
	if k == nil {
		return s.vault.stubs.owners(point) > 0
	}
	k.room.MoveToFront(k.element)
	return len(k.waiting) > 0
}

// With calls then once the keys at some points are in memory, or with the reason why some are not. They stay there
// until it returns. It calls it at once if they are there already, as all are in a store that has no vault.
func (s *Server) With(points []keyspace.Point, then func(error)) { s.withSpares(points, nil, then) }

// withSpares is With for a request that has brought copies. Those may take the place of ones that cannot be read.
func (s *Server) withSpares(points []keyspace.Point, spares []wire.Store, then func(error)) {
	if !slices.ContainsFunc(points, s.unread) {
		then(nil)
		return
	}
	v := s.vault
	points = slices.Compact(slices.Sorted(slices.Values(points)))
	if !v.mayRead(points) {
		then(ErrUnread)
		return
	}
	w, r := &wait{then: then, spares: spares}, new(read)
	for _, point := range points {
		unread := s.unread(point)
		k := v.cache.open(point)
		if unread && len(k.waiting) == 0 {
			r.keys = append(r.keys, k)
		}
		if unread {
			k.waiting, w.lacking = append(k.waiting, w), w.lacking+1
		}
		k.pins++
		w.keys = append(w.keys, k)
	}
	v.reads.waits++
	s.beginRead(r)
}

// mayRead reports whether the disk and memory have room for reading the keys at some points.
func (v *vault) mayRead(points []keyspace.Point) bool {
	copies := 0
	for _, point := range points {
		if v.cache.keys[point] == nil {
			copies += v.stubs.owners(point)
		}
	}
	switch {
	case v.reads.waits >= MaxReads:
		return false
	case copies <= manyCopies:
		return v.reads.copies+copies <= maxReading
	case v.reads.large:
		return false
	}
	return len(points) == 1 || copies <= 2*v.crowdedRoom()/leastShare
}

// beginRead asks the disk for the copies of r's keys.
func (s *Server) beginRead(r *read) {
	v := s.vault
	var extents []disk.Extent
	for _, k := range r.keys {
		for st := range v.stubs.each(spanOf(k.point)) {
			if st.at != inLog {
				r.places = append(r.places, v.stubs.place(st))
				size := st.size() + int(v.stubs.party(st).displaced)
				extents = append(extents, disk.Extent{Address: v.address(st.at), Length: valueSize(size)})
			}
		}
	}
	if len(extents) == 0 {
		s.endRead(r, disk.Reading{})
		return
	}
	if v.reads.out == nil {
		v.reads.out = map[uint64]*read{}
	}
	v.reads.lastID++
	v.reads.out[v.reads.lastID] = r
	v.reads.book(r, +1)
	s.env.Spend(time.Duration(len(extents)) * readTime)
	*s.Paging.Reads = append(*s.Paging.Reads, disk.Read{ID: v.reads.lastID, Extents: extents})
}

// book counts r as out, or with -1 as no longer so.
func (rs *reads) book(r *read, sign int) {
	if len(r.places) > manyCopies {
		rs.large = sign > 0
	} else {
		rs.copies += sign * len(r.places)
	}
}

// Fetched takes the answer to a Read.
func (s *Server) Fetched(reading disk.Reading) {
	rs := &s.vault.reads
	r := rs.out[reading.ID]
	delete(rs.out, reading.ID)
	rs.book(r, -1)
	s.endRead(r, reading)
}

func (s *Server) endRead(r *read, reading disk.Reading) {
	v := s.vault
	failures := s.replaceUnread(r, reading)
	for i, value := range reading.Values {
		if _, unread := slices.BinarySearch(reading.Unread, i); !unread && failures[r.places[i].Point] == nil {
			s.takeValue(r.places[i], value)
		}
	}
	var ended []*wait
	for _, k := range r.keys {
		for _, logged := range s.copies.at(k.point) {
			s.takeCopy(logged)
		}
		if failures[k.point] != nil {
			v.cache.forget(k)
		}
		ended = k.wake(ended, failures[k.point])
	}
	for _, w := range ended {
		v.reads.waits--
		w.then(w.err)
		for _, k := range w.keys {
			k.pins--
		}
	}
	s.trimSoon()
}

// wake tells those who wait for k how reading it has ended, and appends the ones that wait for nothing else.
func (k *cachedKey) wake(ended []*wait, err error) []*wait {
	for _, w := range k.waiting {
		if err != nil {
			w.err = errors.Join(ErrUnread, err)
		}
		w.lacking--
		if w.lacking == 0 {
			ended = append(ended, w)
		}
	}
	k.waiting = nil
	return ended
}

// takeValue takes what the disk has for the copy at a place.
func (s *Server) takeValue(place wire.Place, value string) {
	if s.vault.stubs.find(place) == nil {
		return // It has expired meanwhile.
	}
	c, err := parseVaultValue(value)
	if err == nil && c.Place() == place && c.Record.Key().Point(s.env.Network, c.Home) == place.Point {
		s.takeCopy(c)
		return
	}
	// Without its stub the fingerprints differ, so repair brings it back. Until then readers are told to look further.
	s.dropStub(place)
	s.noteDeclined(place.Point)
	if s.env.Since(s.vault.reads.warned) >= lossGap {
		s.vault.reads.warned = s.env.Now()
		s.env.Warn("records that this node holds for others cannot be read, and will be fetched again; check the disk")
	}
}

func (s *Server) takeCopy(c Copy) {
	if s.vault.stubs.find(c.Place()).packed&tendedBit != 0 {
		c.notes |= tended
	}
	s.vault.cache.insert(c)
}
