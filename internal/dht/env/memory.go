package env

import (
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/timer"
)

// In a large network each lookup meets some 40 strangers, and each of them costs a puzzle check and a key exchange. A
// reader that makes many lookups meets the same members again, so it remembers more of them. Only its own lookups make
// that memory grow, and never what strangers ask of it.

const (
	// Each lookup beyond usualLookups in one busySpan makes room for peersEach more peers.
	usualLookups, busySpan, peersEach = 3000, time.Minute, 128
	// mostPeers is more than a network of full size has. Between that many and twice as many are remembered.
	mostPeers = 2_500_000
	// The room is given back once the reader has not been busy for quietSpan.
	quietSpan = 10 * time.Minute
)

type memory struct {
	peers int
	// part says that the reader meets only a part of the members.
	part bool
	// lookups counts those since span began.
	lookups int
	span    time.Duration
	// shrink is nil unless the memory has grown.
	shrink *timer.Timer
}

// NoteLookup takes the beginning of a lookup for one of the peer's callers.
func (e *Env) NoteLookup() {
	m := &e.memory
	if e.Elapsed()-m.span >= busySpan {
		m.lookups, m.span = 0, e.Elapsed()
	}
	m.lookups++
	const step = 64
	if m.lookups <= usualLookups || m.lookups%step != 0 {
		return
	}
	if m.shrink == nil {
		m.shrink = &timer.Timer{Fire: func() { e.remember(identity.UsualMemory) }}
	}
	e.Reset(m.shrink, quietSpan)
	most := mostPeers
	if m.part {
		most /= 4
	}
	if peers := min(m.lookups-usualLookups, most/peersEach) * peersEach; peers > m.peers {
		e.remember(peers)
	}
}

// RememberPart lowers the bound to a quarter, for a reader that looks up only a part of the keys.
func (e *Env) RememberPart() { e.memory.part = true }

func (e *Env) remember(peers int) {
	e.memory.peers = peers
	e.verdicts.Remember(peers)
	e.work.Resize(peers)
	if keys, ok := e.Keys.(interface{ Remember(peers int) }); ok {
		keys.Remember(peers)
	}
}

// Verdicts returns the memory of the puzzle's verdicts, which may be filled from any goroutine.
func (e *Env) Verdicts() *identity.Verdicts { return e.verdicts }
