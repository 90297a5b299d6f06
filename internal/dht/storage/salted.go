package storage

import (
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// batchGap is how long a salted home expects another batch of a key's owners. A flooded holder takes about half
// of it to write one.
const batchGap = 3 * time.Minute

// beingCopied reports whether point is a salted home that has lately gained a whole batch of owners.
// The key's own holders may then have more, so a walk by cursor must not end here.
func (s *Store) beingCopied(now time.Time, point keyspace.Point) bool {
	copies, since, gained := s.At(point), now.Add(-batchGap).UnixMilli(), 0
	for i := range copies {
		if copies[i].Home > 0 && copies[i].Since > since {
			gained++
		}
	}
	return gained >= wire.MaxLimit
}
