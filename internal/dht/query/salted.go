package query

import (
	"math/rand/v2"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/record"
)

const (
	// cleanHomes is how many salted homes a reader takes the word of.
	cleanHomes = 2
	// proof is how many homes of a level must fail for a reader to go higher. A writer stops at a level of
	// which three quarters are clean, and a reader misses those in 8 draws once in 65,000 times.
	proof = 8
	// maxSampled bounds the homes that one reading visits: enough for each level, and the last one twice.
	maxSampled = (lookup.Levels + 1) * proof
)

// A sampler picks the salted homes that a reader visits. A writer fills every home of every level up to its
// last, so any clean home there has the newest version. Above that level there may be an older one, or none.
type sampler struct {
	rand    *rand.Rand
	level   int
	untried []record.Home
	// out, clean and failed count homes. failedHere are those of this level.
	out, clean, failed, failedHere int
}

// next returns a home to visit now, if there is one.
func (s *sampler) next() (record.Home, bool) {
	// Each home that fails shows that more will.
	if s.clean >= cleanHomes || s.failed+s.out >= maxSampled || s.out >= min(cleanHomes-s.clean+2*s.failed, proof) {
		return 0, false
	}
	if spent := len(s.untried) == 0 || s.failedHere+s.out >= proof && s.level < lookup.Levels; spent {
		if s.out > 0 || s.clean > 0 || s.level == lookup.Levels {
			return 0, false
		}
		s.level, s.failedHere = s.level+1, 0
		homes := lookup.Level(s.level)
		s.untried = env.Draw(s.rand, homes, len(homes))
	}
	home := s.untried[0]
	s.untried, s.out = s.untried[1:], s.out+1
	return home, true
}

// found takes whether a home that next gave was heard out, and not crowded.
func (s *sampler) found(clean bool) {
	if s.out--; clean {
		s.clean++
	} else {
		s.failed, s.failedHere = s.failed+1, s.failedHere+1
	}
}
