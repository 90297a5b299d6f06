package storage

import (
	"maps"
	"strconv"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// The disk has only about when the peer last declined a record, since strangers choose how many it does.
// After a restart that may have been under any key, until repair has had the time to bring them again.

// DeclinedKey is on the shelf disk.Peers. Its value is in Unix milliseconds.
const DeclinedKey = "declined"

// declines is what a peer has turned away for want of room.
type declines struct {
	// points has when that last was at each, in Unix milliseconds. It may be nil.
	points map[keyspace.Point]int64
	// noted is as the disk has it. None was over a sweepPeriod later. It is zero once all are over.
	noted time.Time
	// anywhere is the latest that one can have been whose point is not known. It was in an earlier life, or points has
	// had no room for it, or repair has given up before it came to it.
	anywhere time.Time
}

// DeclinedEntry returns the entry under DeclinedKey.
func (s *Server) DeclinedEntry() disk.Entry {
	if s.declined.noted.IsZero() {
		return disk.Entry{Shelf: disk.Peers, Key: DeclinedKey}
	}
	return disk.Entry{Shelf: disk.Peers, Key: DeclinedKey, Value: strconv.FormatInt(s.declined.noted.UnixMilli(), 10)}
}

// RestoreDeclined takes the value that an earlier life has left under DeclinedKey.
func (s *Server) RestoreDeclined(value string) {
	noted, err := strconv.ParseInt(value, 10, 64)
	if err != nil {
		return
	}
	now := s.env.Now().UnixMilli() // The clock may have been set back.
	s.declined.noted = time.UnixMilli(min(noted, now))
	s.declined.anywhere = time.UnixMilli(min(noted+sweepPeriod.Milliseconds(), now))
}

// DeclineRest notes that a neighbour may have further records that there is no room for, under any key.
func (s *Server) DeclineRest() { s.declined.points, s.declined.anywhere = nil, s.env.Now() }

func (s *Server) noteDeclined(point keyspace.Point) {
	if s.declined.points == nil {
		s.declined.points = map[keyspace.Point]int64{}
	}
	s.declined.points[point] = s.env.Now().UnixMilli()
	if len(s.declined.points) > declinedPoints {
		s.DeclineRest()
	}
	if s.journal.Err() != nil {
		return // It catches up once the disk takes writes again.
	}
	if s.env.Since(s.declined.noted) >= sweepPeriod {
		s.declined.noted = s.env.Now()
		s.journal.Write(s.DeclinedEntry())
	}
}

func (s *Server) forgetDeclined() {
	maps.DeleteFunc(s.declined.points, func(_ keyspace.Point, at int64) bool { return !s.isLately(time.UnixMilli(at)) })
	if !s.declined.noted.IsZero() && s.env.Since(s.declined.noted) >= declinedFor+sweepPeriod {
		s.declined.noted, s.declined.points = time.Time{}, nil // A map never shrinks.
		s.journal.Write(s.DeclinedEntry())
	}
}

// lackedRoom reports whether others may have taken a record at point that the peer could not.
func (s *Server) lackedRoom(point keyspace.Point) bool {
	if s.journal.Err() != nil || s.journal.Low() != nil {
		return true
	}
	at, declined := s.declined.points[point]
	return s.isLately(s.declined.anywhere) || (declined && s.isLately(time.UnixMilli(at)))
}

func (s *Server) isLately(declined time.Time) bool {
	return !declined.IsZero() && s.env.Since(declined) < declinedFor
}
