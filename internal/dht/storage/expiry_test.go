package storage

import "time"

// expire forgets the copies that are over at now.
func (s *Store) expire(now time.Time) []Copy {
	return s.erase(func(c *Copy) bool { return c.Until <= now.UnixMilli() })
}
