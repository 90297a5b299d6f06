package storage

import (
	"iter"
	"slices"
	"time"
)

// All yields the copies of a store that has no vault.
func (s *Store) All() iter.Seq[Copy] { return slices.Values(slices.Concat(s.copies.runs...)) }

// expire forgets the copies that are over at now.
func (s *Store) expire(now time.Time) []Copy {
	return s.erase(func(c *Copy) bool { return c.Until <= now.UnixMilli() })
}
