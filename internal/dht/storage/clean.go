package storage

import (
	"cmp"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// Segments are freed the oldest first, so no older version can outlast on disk the entry that has ended it. Every
// record is renewed or expires within days, and most segments so die by themselves. Only where over half of the vault
// is dead are the copies in the oldest one written anew.

// moveStride is about how many copies are moved for each sync.
const moveStride = 256

// moves is the state of bringing copies to the end of the vault.
type moves struct {
	// Of the keys at points, the copies are to move that lie before an address, or are not in the vault yet.
	points []keyspace.Point
	before uint64
	// running says that some are on their way.
	running bool
}

// liveSize returns about how many addresses the store's copies take.
func (s *Store) liveSize() uint64 {
	return uint64(s.bytes) + uint64(s.vault.stubs.count*disk.FrameSize(valueSize(0)))
}

// overgrown reports whether updates have outrun the freeing of segments so far that no more may be taken.
func (s *Store) overgrown() bool {
	v := s.vault
	return v != nil && (v.end-v.start > 3*uint64(s.ledger.quota)+2*s.liveSize()+4*disk.SegmentSize || v.outrunsSpared())
}

// clean frees the segments that nothing is left in, and begins to empty the oldest one if the vault is too long.
func (s *Server) clean() {
	v := s.vault
	if v.moves.running || s.journal.Err() != nil {
		return
	}
	oldest := v.end
	for st := range v.stubs.each(wire.Everything) {
		if st.at != inLog && !v.stuck[st.point] {
			oldest = min(oldest, v.address(st.at))
		}
	}
	start := max(v.start, oldest/disk.SegmentSize*disk.SegmentSize)
	switch spared := v.copiesBefore(start); {
	case start == v.start && slices.Equal(spared, v.spared):
	case len(spared) > 0:
		s.freeAround(start, spared)
		return
	default:
		s.free(start, nil)
	}
	v.moves.before = v.start
	isTooLong := v.end-v.start > 2*(s.liveSize()+disk.SegmentSize)
	if isTooLong {
		v.moves.before += disk.SegmentSize
	}
	if !isTooLong && len(s.copies.runs)+len(v.spared) == 0 {
		return
	}
	v.moves.points = v.due()
	if len(v.moves.points) > 0 {
		s.move()
	}
}

// free frees the segments before start, but for those with the spared addresses.
func (s *Server) free(start uint64, spared []uint64) {
	v := s.vault
	v.start, v.spared = start, spared
	freeing := disk.Freeing(start, spared)
	isFreed := func(n uint64) bool { return n < start/disk.SegmentSize && !freeing.Spares(n) }
	v.segments = slices.DeleteFunc(v.segments, isFreed)
	s.journal.Write(s.SegmentsEntry())
	s.journal.Write(freeing)
}

func (v *vault) mustMove(st *stub) bool { return st.at == inLog || v.address(st.at) < v.moves.before }

// holdsUpMoves reports whether the moves that are on their way cannot end without the copy at a place.
func (v *vault) holdsUpMoves(place wire.Place) bool {
	st := v.stubs.find(place)
	return v.moves.running && st != nil && v.mustMove(st)
}

// due returns the points of the copies that must move, in the order in which they lie on disk.
func (v *vault) due() (points []keyspace.Point) {
	type entry struct {
		point keyspace.Point
		at    uint32
	}
	var due []entry
	for st := range v.stubs.each(wire.Everything) {
		if v.mustMove(st) && !v.stuck[st.point] {
			due = append(due, entry{st.point, st.at})
		}
	}
	slices.SortStableFunc(due, func(a, b entry) int { return cmp.Compare(a.at, b.at) })
	points = make([]keyspace.Point, len(due))
	for i, st := range due {
		points[i] = st.point
	}
	return points
}

// move goes through the keys in moves, some for each sync, and then cleans again. If the disk is in trouble it gives up
// until the next sweep.
func (s *Server) move() {
	v, m := s.vault, &s.vault.moves
	if len(m.points) == 0 {
		*m = moves{}
		s.env.After(0, s.clean)
		return
	}
	points := v.nextStride()
	m.running = true
	s.With(points, func(err error) {
		isPassable := err == nil || s.noteStuck(points)
		if !isPassable || cmp.Or(s.journal.Err(), s.journal.Low()) != nil {
			*m = moves{}
			return
		}
		for _, point := range points {
			if !v.stuck[point] {
				s.moveKey(point)
			}
		}
		s.journal.WhenDurable(s.journal.Written(), func(error) { s.env.After(0, s.move) })
	})
}

// nextStride takes the next keys out of moves: one, or as many as have moveStride copies.
func (v *vault) nextStride() (points []keyspace.Point) {
	rest, copies := v.moves.points, 0
	for ; len(rest) > 0; rest = rest[1:] {
		copies += v.stubs.owners(rest[0])
		if copies > moveStride && len(points) > 0 {
			break
		}
		points = append(points, rest[0])
	}
	// A key is listed once for each of its copies, and all move together.
	if v.stubs.owners(points[0]) > moveStride {
		rest = slices.DeleteFunc(rest, func(p keyspace.Point) bool { return p == points[0] })
	}
	v.moves.points = rest
	return points
}

func (s *Server) moveKey(point keyspace.Point) {
	copies := s.At(point)
	for i := range copies {
		if s.vault.mustMove(s.vault.stubs.find(copies[i].Place())) {
			s.save(&copies[i])
		}
	}
}
