package peer

import (
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// SetBootstrap replaces Config.Bootstrap, for a driver that has resolved a name.
func (p *Peer) SetBootstrap(contacts []wire.Contact) { p.joining.bootstrap = contacts }

// Returnable drops the records that a caller must not see now, for a driver
// that has kept some for a while. It reuses the slice.
func (p *Peer) Returnable(now time.Time, records []record.Record) []record.Record {
	p.now = now
	return p.returnable(records)
}
