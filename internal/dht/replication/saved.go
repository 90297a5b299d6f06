package replication

import (
	"slices"
	"strconv"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
)

// The keys of sources.newUntil and Repairer.lostUntil. Both are kept in Unix milliseconds.
const newKey, lostKey = "new-until", "lost-until"

// Entries returns what r has on disk.
func (r *Repairer) Entries() []disk.Entry {
	entries := []disk.Entry{timeEntry(newKey, r.sources.newUntil), timeEntry(lostKey, r.lostUntil)}
	return slices.DeleteFunc(entries, func(e disk.Entry) bool { return e.Value == "" })
}

// Restore takes the entries of an earlier life, by key.
func (r *Repairer) Restore(saved map[string]string) {
	r.sources.newUntil, r.lostUntil = r.savedTime(saved[newKey]), r.savedTime(saved[lostKey])
}

// timeEntry returns the entry for a time, which deletes the key if that is zero.
func timeEntry(key string, t time.Time) disk.Entry {
	if t.IsZero() {
		return disk.Entry{Shelf: disk.Peers, Key: key}
	}
	return disk.Entry{Shelf: disk.Peers, Key: key, Value: strconv.FormatInt(t.UnixMilli(), 10)}
}

// savedTime returns the time in an entry's value, or zero.
// A clock that has been set back cannot put it further off than lostFor.
func (r *Repairer) savedTime(value string) time.Time {
	millis, err := strconv.ParseInt(value, 10, 64)
	if err != nil {
		return time.Time{}
	}
	return r.env.Now().Add(min(time.UnixMilli(millis).Sub(r.env.Now()), lostFor))
}
