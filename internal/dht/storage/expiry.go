package storage

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
)

// eraseExpired forgets the copies that the peer has outlived. Until then one that is over by the clock is only hidden.
//
// A peer that was off for days would so keep its store full of dead copies for as long as they had left. If that
// has cost a live record its place, the clock alone decides, provided that the network at large shares it.
func (s *Server) eraseExpired() {
	now := s.env.Now()
	over := func(c *Copy) bool { return s.env.Outlived(c.Record.Issued(), time.UnixMilli(c.Until)) }
	if _, lately := s.Declined(now); lately && s.ClockIsShared() {
		over = func(c *Copy) bool { return c.Until <= now.UnixMilli() }
	}
	for _, c := range s.erase(over) {
		s.journal.Write(disk.Entry{Shelf: disk.Held, Key: c.Entry().Key})
	}
}

// erase forgets the copies that are over, and returns them.
func (s *Store) erase(over func(*Copy) bool) (gone []Copy) {
	var judged Copy // One variable, so that no copy goes to the heap.
	s.copies.removeFunc(func(c Copy) bool {
		judged = c
		if !over(&judged) {
			return false
		}
		gone = append(gone, c)
		s.count(&judged, -1)
		return true
	})
	return gone
}
