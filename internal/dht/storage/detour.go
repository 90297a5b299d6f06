package storage

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A copy that cannot be read cannot move, so its segment is spared while later ones are freed. Those may have ended
// other copies in the spared one, which would come back at a start. So each such freeing first writes voids, which say
// that nothing but the spared copies counts before the vault's start.

const (
	// maxStuck is how many copies may be passed over. More are no bad sector, but a disk that is away.
	maxStuck = 256
	// maxSpan is how far the vault may run ahead of a spared copy, well within what [short] tells apart.
	maxSpan = 12 << 30
)

// A detour is a vault's way past the copies that cannot be read.
type detour struct {
	// stuck has the keys that have failed to move since the last sweep.
	stuck map[keyspace.Point]bool
	// spared has the addresses of the copies that lie before the vault's start, in order.
	spared []uint64
	// voids are those that have been loaded, until Resume.
	voids [][2]uint64
}

// noteStuck takes keys that could not all be read, and reports whether the moves can go on without those.
func (s *Server) noteStuck(points []keyspace.Point) bool {
	v, stuck, copies := s.vault, map[keyspace.Point]bool{}, 0
	for _, point := range points {
		stuck[point] = s.unread(point)
	}
	maps.Copy(stuck, v.stuck)
	maps.DeleteFunc(stuck, func(_ keyspace.Point, isStuck bool) bool { return !isStuck })
	for point := range stuck {
		copies += v.stubs.owners(point)
	}
	if copies <= maxStuck {
		v.stuck = stuck
	}
	return copies <= maxStuck
}

func (v *vault) copiesBefore(start uint64) (addresses []uint64) {
	if len(v.stuck)+len(v.spared) == 0 {
		return nil
	}
	for st := range v.stubs.each(wire.Everything) {
		if st.at != inLog && v.address(st.at) < start {
			addresses = append(addresses, v.address(st.at))
		}
	}
	slices.Sort(addresses)
	return addresses
}

func (v *vault) outrunsSpared() bool { return len(v.spared) > 0 && v.end-v.spared[0] > maxSpan }

// freeAround writes the voids, frees, and cleans again. It first waits for the entries that have replaced the void
// ones, since a power cut can keep any part of one sync.
func (s *Server) freeAround(start uint64, spared []uint64) {
	s.vault.moves = moves{running: true}
	s.journal.WhenDurable(s.journal.Written(), func(err error) {
		s.vault.moves = moves{}
		if err != nil {
			return
		}
		from := uint64(0)
		for _, to := range append(slices.Clone(spared), start) {
			value := make([]byte, voidSize)
			binary.BigEndian.PutUint64(value, from)
			binary.BigEndian.PutUint64(value[8:], to)
			s.append(string(value))
			from = to + 1
		}
		s.free(start, spared)
		s.env.After(0, s.clean)
	})
}

func (v *vault) loadVoid(value string) {
	b := []byte(value)
	v.voids = append(v.voids, [2]uint64{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])})
}

// dropVoided forgets the copies that were loaded from void addresses.
func (s *Store) dropVoided() {
	v, last := s.vault, uint64(0)
	for _, void := range v.voids {
		last = max(last, void[1])
	}
	var voided []wire.Place
	for st := range v.stubs.each(wire.Everything) {
		at := v.address(st.at)
		if at < last && slices.ContainsFunc(v.voids, func(void [2]uint64) bool { return void[0] <= at && at < void[1] }) {
			voided = append(voided, v.stubs.place(st))
		}
	}
	for _, place := range slices.Backward(voided) {
		s.dropStub(place)
	}
	v.voids = nil
}
