package ipfs

import (
	"sync"
	"time"
)

const (
	// A round begins when more than roundKeys are waited for at once. Kubo has 16 calls in progress for what has just been
	// added, and sends its daily round a hundred keys at a time.
	roundKeys = 12
	// It ends when no call has come for roundGap.
	roundGap = 2 * time.Second
)

// rounds tells a program's long lists from its single files.
type rounds struct {
	mu      sync.Mutex
	waiting int
	ends    time.Time
}

// enter takes a call with so many keys, and reports whether it is part of a round. leave must follow.
func (r *rounds) enter(keys int) (inRound bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting += keys
	inRound = r.waiting > roundKeys || time.Now().Before(r.ends)
	if inRound {
		r.ends = time.Now().Add(roundGap)
	}
	return inRound
}

func (r *rounds) leave(keys int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting -= keys
}
