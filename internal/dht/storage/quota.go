package storage

// Nothing is ever evicted, so room is rationed as it is given out: the fuller
// the store, the less that any one party may have of it.
const (
	// keyShare is the part of the free room that one key may hold.
	keyShare = 16
	// partyShare is the same for one owner, or for all owners from one host. A
	// subnet may have twice that. It does not apply to the first half of the quota,
	// which an archivist in a small network may need.
	partyShare = 64
	// overdraft is the part by which longer versions may take a store past its quota.
	overdraft = 4
)

// admit reports whether there is room for a new copy, and books it if so.
func (s *Store) admit(c *Copy) bool {
	size := len(c.Record.Signed())
	free := s.quota - s.bytes - size
	if free < 0 || len(s.At(c.Point))*size > free/keyShare {
		return false
	}
	if !s.rationed(free) {
		return true
	}
	if max(s.shares[uint64(c.owner)], s.shares[c.host()], s.shares[uint64(c.Source)]/2) > free/partyShare {
		return false
	}
	s.book(c, size)
	return true
}

// admitGrowth is admit for an update that makes held longer by so many bytes. It is
// far more lenient, or a full peer would go stale, but an owner could otherwise
// fill its share with short records and then make each five times as long.
func (s *Store) admitGrowth(held *Copy, by int) bool {
	free := s.quota - s.bytes - by
	if !s.rationed(free) {
		return true
	}
	if by > 0 && (free < -s.quota/overdraft || s.shares[uint64(held.owner)] > s.quota/partyShare) {
		return false
	}
	s.book(held, by)
	return true
}

// rationed reports whether so little room is free that shares count, and if so has
// them ready. Once counted they count until something expires, or a stranger could
// have them counted again with every other request.
func (s *Store) rationed(free int) bool {
	if s.shares == nil && free < s.quota/2 {
		s.shares = map[uint64]int{}
		for i := range s.copies {
			s.book(&s.copies[i], len(s.copies[i].Record.Signed()))
		}
	}
	return s.shares != nil
}

func (s *Store) book(c *Copy, bytes int) {
	s.shares[uint64(c.owner)] += bytes
	// What a host took beyond its share, before that counted, must not shut out its neighbours.
	if s.shares[c.host()] += bytes; s.shares[c.host()] <= s.quota/2/partyShare {
		s.shares[uint64(c.Source)] += bytes
	}
}

func (c *Copy) host() uint64 { return (1+uint64(c.Host))<<32 | uint64(c.Source) }
