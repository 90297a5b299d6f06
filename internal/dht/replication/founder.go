package replication

import (
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

// This file is for a founder that has started with its identity alone. It may have had a community before.
// If it has also moved, newcomers may find it before any member does, and they know no more than it does. So their company proves nothing.

// Founded says that the network file names the peer, or that it has nobody to join through. It must follow Restore.
func (r *Repairer) Founded() {
	if r.Bare {
		r.setLost(r.env.Now())
	}
}

// lost reports whether the peer may be the founder of an island. Time does not end that. But once the island is large
// enough to save records, it is a network like any other.
func (r *Repairer) lost() bool { return !r.lostSince.IsZero() && r.members.Size() < record.Quorum }

// noteFound keeps a founder whose network has grown from being lost again if that shrinks.
func (r *Repairer) noteFound() {
	if !r.lostSince.IsZero() && !r.lost() {
		r.setLost(time.Time{})
	}
}

// inherit takes a record that another holder has given us. One from before the peer lost its store shows that it has
// found its community.
func (r *Repairer) inherit(given record.Record) {
	if given.Issued().Before(r.lostSince) {
		r.setLost(time.Time{})
	}
}

func (r *Repairer) setLost(since time.Time) {
	r.lostSince = since
	r.Save(timeEntry(lostKey, since))
}
