package replication

import (
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// This file is for a founder that has started with its identity alone. It may have had a community before.
// If it has also moved, newcomers may find it before any member does, and they know no more than it does. So their company proves nothing.

// lostFor is how long such a founder looks for its community.
const lostFor = 10 * time.Minute

// Founded says that the network file names the peer, or that it has nobody to join through. It must follow Restore.
func (r *Repairer) Founded() {
	if r.Bare {
		r.setLost(r.env.Now().Add(lostFor))
	}
}

// lost reports whether the peer may be the founder of an island. Once that is large enough to save records, it is a network like any other.
func (r *Repairer) lost() bool {
	return r.env.Now().Before(r.lostUntil) && r.members.Size() < record.Quorum
}

// inherit takes a record that another holder has given us. One from before the peer lost its store shows that it has found its community.
func (r *Repairer) inherit(given record.Record) {
	if r.env.Now().Before(r.lostUntil) && given.Issued().Before(r.lostUntil.Add(-lostFor)) {
		r.setLost(time.Time{})
	}
}

func (r *Repairer) setLost(until time.Time) {
	r.lostUntil = until
	r.Save(timeEntry(lostKey, until))
}
