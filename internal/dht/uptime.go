package dht

import "github.com/lanternway/lanternway/internal/dht/disk"

// uptimeKey is where the running time is, on the shelf disk.Peers.
const uptimeKey = "uptime"

func (p *Peer) uptimeEntry() Entry {
	return Entry{Shelf: disk.Peers, Key: uptimeKey, Value: p.env.SavedUptime()}
}

// noteClock runs before anything that another peer has sent is taken. Writes become durable in
// order, so no copy or mark is on disk without a note of what the clock read at about that time.
func (p *Peer) noteClock() {
	if p.journal.Err() == nil && p.env.NoteClock() {
		p.journal.Write(p.uptimeEntry())
	}
}

// clockIsShared reports whether the clock is agreed among more members than Sybils could account for.
func (p *Peer) clockIsShared() bool { return p.env.ClockIsAgreed() && !p.roll.Depleted(1) }
