package storage

import (
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/recent"
)

// The disk has only whether the peer has lately declined a record, since strangers choose how many it does.
// After a restart that may have been under any key, until repair has had the time to bring them again.

// DeclinedKey is on the shelf disk.Peers.
const DeclinedKey = "declined"

// declines is what a peer has turned away for want of room.
type declines struct {
	// points has when that last was at each, in Unix milliseconds.
	points recent.Map[keyspace.Point, int64]
	// latest is zero once all are over. anywhere is when the peer started, if they were not over then.
	latest, anywhere time.Time
}

// DeclinedEntry returns the entry under DeclinedKey.
func (s *Server) DeclinedEntry() disk.Entry {
	if s.declined.latest.IsZero() {
		return disk.Entry{Shelf: disk.Peers, Key: DeclinedKey}
	}
	return disk.Entry{Shelf: disk.Peers, Key: DeclinedKey, Value: "1"}
}

// RestoreDeclined takes the value that an earlier life has left under DeclinedKey.
func (s *Server) RestoreDeclined(value string) {
	if value != "" {
		s.declined.latest, s.declined.anywhere = s.env.Now(), s.env.Now()
	}
}

func (s *Server) noteDeclined(point keyspace.Point) {
	s.declined.points.Put(point, s.env.Now().UnixMilli())
	if s.journal.Err() != nil {
		return // It catches up once the disk takes writes again.
	}
	isFirst := s.declined.latest.IsZero()
	s.declined.latest = s.env.Now()
	if isFirst {
		s.journal.Write(s.DeclinedEntry())
	}
}

func (s *Server) forgetDeclined() {
	if !s.declined.latest.IsZero() && s.env.Since(s.declined.latest) >= declinedFor {
		s.declined.latest, s.declined.anywhere = time.Time{}, time.Time{}
		s.journal.Write(s.DeclinedEntry())
	}
}

// lackedRoom reports whether others may have taken a record at point that the peer could not.
func (s *Server) lackedRoom(point keyspace.Point) bool {
	if s.journal.Err() != nil || s.journal.Low() != nil {
		return true
	}
	last := s.declined.anywhere
	if at, declined := s.declined.points.Get(point); declined {
		last = time.UnixMilli(at)
	}
	return !last.IsZero() && s.env.Since(last) < declinedFor
}
