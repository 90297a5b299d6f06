package identity

import (
	"sync"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/recent"
)

// Verdicts remembers what a Puzzle has said of keys. It is safe for concurrent use, and must be given a size first.
type Verdicts struct {
	mu    sync.Mutex
	known recent.Map[Key, verdict]
}

type verdict struct {
	position keyspace.Point
	valid    bool
}

// Try is p.Try, and reports whether that had to be computed. p must always be the same.
func (vs *Verdicts) Try(p *Puzzle, key Key) (id ID, valid, computed bool) {
	vs.mu.Lock()
	v, known := vs.known.Get(key)
	if !known {
		vs.mu.Unlock()
		id, v.valid = p.Try(key)
		v.position = id.Position
		vs.mu.Lock()
	}
	vs.known.Put(key, v)
	vs.mu.Unlock()
	return ID{key, v.position}, v.valid, !known
}

// Remember has the verdicts on so many keys kept. A smaller number than before forgets them all.
func (vs *Verdicts) Remember(keys int) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.known.Resize(keys)
}
