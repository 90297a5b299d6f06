package dht

import "github.com/lanternway/lanternway/internal/keyspace"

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
