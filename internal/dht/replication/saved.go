package replication

import (
	"slices"
	"strconv"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
)

const (
	// The keys of sources.newUntil and Repairer.lostSince. Both are kept in Unix milliseconds.
	newKey, lostKey = "new-until", "lost-since"
	// Earlier releases kept the time lostUntilAfter later than lostSince, under lostUntilKey.
	lostUntilKey, lostUntilAfter = "lost-until", 10 * time.Minute
	// standingKey is that of Repairer.standing.
	standingKey = "standing"
)

// A standing says what the records on a peer's disk are worth. Having some shows nothing, since a peer that is catching
// up keeps whatever it is sent.
type standing string

// The standings, in the order in which a peer that has begun with nothing reaches them. Their values are on disk.
const (
	neverCaughtUp standing = "behind"
	// rootless is for a peer that has served, but has taken over some of its keys from nobody.
	rootless standing = "rootless"
	whole    standing = ""
)

// Entries returns what r has on disk.
func (r *Repairer) Entries() []disk.Entry {
	entries := []disk.Entry{
		timeEntry(newKey, r.sources.newUntil), timeEntry(lostKey, r.lostSince),
		r.standing.entry(), disk.Forgot(r.forgot), r.sources.debtsEntry(),
	}
	return slices.DeleteFunc(entries, func(e disk.Entry) bool { return e.Value == "" })
}

// Restore takes the entries of an earlier life, by key. The store must have been loaded.
func (r *Repairer) Restore(saved map[string]string) {
	r.sources.newUntil, r.lostSince = r.savedTime(saved[newKey], neededFor), r.savedTime(saved[lostKey], 0)
	if until := r.savedTime(saved[lostUntilKey], lostUntilAfter); !until.IsZero() {
		if r.env.Now().Before(until) {
			r.setLost(until.Add(-lostUntilAfter))
		}
		r.Save(timeEntry(lostUntilKey, time.Time{}))
	}
	r.standing = standing(saved[standingKey])
	if !r.server.Loaded() {
		r.setStanding(neverCaughtUp)
	}
	r.startedAs = r.standing
	if saved[disk.ForgotKey] != "" {
		r.Forgot()
	}
	r.sources.restoreDebts(saved[debtsKey])
}

// Forgot says that the peer has lost some or all of the records of an earlier life. It must follow Restore.
func (r *Repairer) Forgot() {
	r.setForgot(true)
	if r.startedAs == whole {
		r.setStanding(rootless)
		r.startedAs = rootless
	}
}

func (r *Repairer) setForgot(forgot bool) {
	if r.forgot != forgot {
		r.forgot = forgot
		r.Save(disk.Forgot(forgot))
	}
}

// keptRecords reports whether the peer has started with records that it had served in an earlier life.
func (r *Repairer) keptRecords() bool { return r.server.Loaded() && r.startedAs != neverCaughtUp }

// noteStanding writes down how far the peer has come. That follows the writes of all that it has fetched.
func (r *Repairer) noteStanding() {
	switch rooted := r.rooted(); {
	case !r.CaughtUp():
	case rooted:
		r.setStanding(whole)
	default:
		r.setStanding(rootless)
	}
	if r.forgot && r.CaughtUp() && !r.quorumUnheard(r.Ball()) {
		r.setForgot(false)
	}
}

func (r *Repairer) setStanding(s standing) {
	if r.standing != s {
		r.standing = s
		r.Save(s.entry())
	}
}

func (s standing) entry() disk.Entry {
	return disk.Entry{Shelf: disk.Peers, Key: standingKey, Value: string(s)}
}

// timeEntry returns the entry for a time, which deletes the key if that is zero.
func timeEntry(key string, t time.Time) disk.Entry {
	if t.IsZero() {
		return disk.Entry{Shelf: disk.Peers, Key: key}
	}
	return disk.Entry{Shelf: disk.Peers, Key: key, Value: strconv.FormatInt(t.UnixMilli(), 10)}
}

// savedTime returns the time in an entry's value, or zero.
// A clock that has been set back cannot put it further ahead than most.
func (r *Repairer) savedTime(value string, most time.Duration) time.Time {
	millis, err := strconv.ParseInt(value, 10, 64)
	if err != nil {
		return time.Time{}
	}
	return r.env.Now().Add(min(time.UnixMilli(millis).Sub(r.env.Now()), most))
}
