package replication

import (
	"strconv"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/record"
)

// This file is for a founder that the network file names, and that has started with its identity alone. It has had a community before.
// If it has also moved, newcomers may find it before any member does, and they know no more than it does. So their company proves nothing.

// lostKey is where Repairer.lostUntil is, in Unix milliseconds. Earlier releases ignore it.
const lostKey = "lost-until"

// Founded says that the network file names the peer. It must follow Restore.
func (r *Repairer) Founded() {
	if r.Bare {
		r.setLost(r.env.Now().Add(longDoubt))
	}
}

// lost reports whether the peer may be the founder of an island. Once that is large enough to save records, it is a network like any other.
func (r *Repairer) lost() bool {
	return r.env.Now().Before(r.lostUntil) && r.members.Size() < record.Quorum
}

// inherit takes a record that another holder has given us. One from before the peer lost its store shows that it has found its community.
func (r *Repairer) inherit(given record.Record) {
	if r.env.Now().Before(r.lostUntil) && given.Issued().Before(r.lostUntil.Add(-longDoubt)) {
		r.setLost(time.Time{})
	}
}

func (r *Repairer) setLost(until time.Time) {
	r.lostUntil = until
	r.Save(timeEntry(lostKey, until))
}

// timeEntry returns the entry for a time, which deletes the key if that is zero.
func timeEntry(key string, t time.Time) disk.Entry {
	if t.IsZero() {
		return disk.Entry{Shelf: disk.Peers, Key: key}
	}
	return disk.Entry{Shelf: disk.Peers, Key: key, Value: strconv.FormatInt(t.UnixMilli(), 10)}
}

// savedTime returns the time in an entry's value, or zero. A clock that has been set back cannot put it further off than longDoubt.
func (r *Repairer) savedTime(value string) time.Time {
	millis, err := strconv.ParseInt(value, 10, 64)
	if err != nil {
		return time.Time{}
	}
	return r.env.Now().Add(min(time.UnixMilli(millis).Sub(r.env.Now()), longDoubt))
}
