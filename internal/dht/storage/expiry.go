package storage

import (
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/wire"
)

// eraseExpired forgets the copies that the peer has outlived. Until then one that is over by the clock is only hidden.
//
// A peer that was off for days would so keep its store full of dead copies for as long as they had left. If that
// has cost a live record its place, the clock alone decides, provided that the network at large shares it.
func (s *Server) eraseExpired() {
	now := s.env.Now()
	over := func(c *Copy) bool { return s.env.Outlived(c.Record.Issued(), time.UnixMilli(c.Until)) }
	_, lately := s.Declined(now)
	byClock := lately && s.ClockIsShared()
	if s.vault != nil {
		s.eraseFromVault(byClock)
		return
	}
	if byClock {
		over = func(c *Copy) bool { return c.Until <= now.UnixMilli() }
	}
	for _, c := range s.erase(over) {
		s.journal.Write(disk.Entry{Shelf: disk.Held, Key: c.entryKey()})
	}
}

// eraseStride is the most copies that are erased from the vault for one sync.
const eraseStride = maxUnsynced / 2

// eraseFromVault takes every record to have had the longest lifetime, since a stub does not say when it was issued.
func (s *Server) eraseFromVault(byClock bool) {
	now := s.env.ProvenNow(s.env.Rules.MaxLifetime + network.Skew).UnixMilli()
	if byClock {
		now = s.env.Now().UnixMilli()
	}
	var over []wire.Place
	stubs := &s.vault.stubs
	for st := range stubs.each(wire.Everything) {
		if len(over) == eraseStride {
			break
		}
		if st.untilMillis() <= now {
			over = append(over, stubs.place(st))
		}
	}
	for _, place := range slices.Backward(over) {
		s.bury(place)
	}
	if len(over) < eraseStride {
		s.trimSoon()
		s.vault.stuck = nil // Each sweep tries them again.
		s.clean()
		return
	}
	s.journal.WhenDurable(s.journal.Written(), func(err error) {
		if err == nil {
			s.env.After(0, s.eraseExpired)
		}
	})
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
