package peer

import (
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// SetBootstrap replaces Config.Bootstrap, for a driver that has resolved a name.
func (p *Peer) SetBootstrap(contacts []wire.Contact) { p.joining.bootstrap = contacts }

// DiskLow reports that writes still succeed but may not for long, or with nil
// that this is over. Meanwhile the peer acts as if its quota were used up, so
// that the room that is left goes to updates and to its own calls.
func (p *Peer) DiskLow(err error) {
	switch was := p.disk.low; {
	case err != nil && was == nil:
		p.warn("the disk is full or failing, so this node takes no new records; free some space", "error", err)
	case err == nil && was != nil:
		p.inform("the disk has room again")
	}
	p.disk.low, p.keeper.Full = err, err != nil
}

// Returnable updates or drops the records that a caller must not see now, for a
// driver that has kept some for a while. It reuses the slice.
func (p *Peer) Returnable(now time.Time, records []record.Record) []record.Record {
	p.setClock(now)
	return p.returnable(records)
}
