package dht

import (
	"github.com/lanternway/lanternway/internal/dht/rollcall"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// Attendance returns how many members of the peer's zone are listed, and how many of those have stopped answering.
func (p *Peer) Attendance() (listed, silent int) {
	for e := range p.roll.Zone.In(keyspace.All) {
		listed++
		if p.table.Silent(e.Position) {
			silent++
		}
	}
	return listed, silent
}

// NeededToSave returns how many members must answer the roll call of one of the peer's publishes.
func (p *Peer) NeededToSave() int { return p.rollCall.Needed(rollcall.ToSave) }
