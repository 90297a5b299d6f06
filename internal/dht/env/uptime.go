package env

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/network"
)

// A peer cannot tell three days without power from a clock that has jumped three days ahead. So it erases by the time
// that it has run: if its clock read T when it took a record, and it has run for D since, then T+D has surely come.
//
// That takes no field beside each record. The peer notes what its clock read at the end of each stretch of running,
// and a record is erased once it is over by every such note that can be from when the record was there.

const (
	// noteGap is how often a peer that hears from others notes its clock.
	noteGap = 5 * time.Minute
	// takenEarly is how long before its date of issue a record may have been taken, as far as the notes show.
	takenEarly = network.Skew + noteGap
	// driftAllowed is how far the clock may move against the running time within one stretch.
	driftAllowed = 5 * time.Second
	// maxNotes bounds the stretches that are told apart.
	maxNotes = 48
	noteSize = 16
)

// A clockNote says what the clock read at one point of the running time. Both are in milliseconds.
type clockNote struct{ ran, clock int64 }

// origin is what the clock would have read when the peer first ran, if it had never stopped or been set.
func (n clockNote) origin() int64 { return n.clock - n.ran }

// uptime is how long the peer has run, in all its lives, and what its clock read meanwhile.
type uptime struct {
	// started is when this life began, by the monotonic clock, and before is the length of all earlier ones.
	started time.Time
	before  time.Duration
	// notes are in the order in which they were made, and each has a later origin than the one before.
	notes []clockNote
	// latest is the last note of this life.
	latest clockNote
}

func (e *Env) clockNote() clockNote {
	ran := e.uptime.before + max(e.Now().Sub(e.uptime.started), 0)
	return clockNote{ran: ran.Milliseconds(), clock: e.Now().UnixMilli()}
}

// ProvenNow returns the time to erase by, for things that need to be kept for at most lifetime after they were
// issued. It is Now, less any time that the peer has not seen pass while such a thing may have been with it.
func (e *Env) ProvenNow(lifetime time.Duration) time.Time {
	now := e.clockNote()
	for _, n := range e.uptime.notes {
		if now.ran-n.ran < (lifetime + takenEarly).Milliseconds() {
			return time.UnixMilli(min(now.clock, n.origin()+now.ran))
		}
	}
	return time.UnixMilli(now.clock)
}

// Outlived reports whether something that was issued at one time, and is needed until another, may be erased.
func (e *Env) Outlived(issued, until time.Time) bool {
	return !e.Now().Before(until) && !e.ProvenNow(until.Sub(issued)).Before(until)
}

// NoteClock must be called before anything is taken from another peer. If it reports true, SavedUptime must go to
// disk ahead of that. A clock by which no peer would talk to us is never noted, so booting in 1970 holds up nothing.
func (e *Env) NoteClock() (changed bool) {
	u, now := &e.uptime, e.clockNote()
	steady := max(now.origin()-u.latest.origin(), u.latest.origin()-now.origin()) <= driftAllowed.Milliseconds()
	if steady && now.ran-u.latest.ran < noteGap.Milliseconds() {
		return false
	}
	if steady && now.origin() > u.latest.origin() {
		now.clock = u.latest.origin() + now.ran // The stretch goes on, and drift begins no new one.
	}
	u.latest = now
	// A note says nothing that a later one with an origin as early does not say for longer.
	u.notes = slices.DeleteFunc(u.notes, func(n clockNote) bool { return n.origin() >= now.origin() })
	u.notes = append(u.notes, now)
	if len(u.notes) > maxNotes {
		u.mergeClosest(now.ran)
	}
	return true
}

// mergeClosest makes one note of the two that are closest for their age. It proves no more than either did.
func (u *uptime) mergeClosest(ran int64) {
	apart := func(i int) float64 {
		return float64(u.notes[i+1].ran-u.notes[i].ran) / float64(ran-u.notes[i].ran+1)
	}
	closest := 0
	for i := range len(u.notes) - 2 {
		if apart(i) < apart(closest) {
			closest = i
		}
	}
	u.notes[closest+1].clock = u.notes[closest].origin() + u.notes[closest+1].ran
	u.notes = slices.Delete(u.notes, closest, closest+1)
}

// LastNoted returns what the clock read at the last note, which is from soon before the peer last heard another. It is
// zero if there is none.
func (e *Env) LastNoted() time.Time {
	if n := len(e.uptime.notes); n > 0 && e.uptime.notes[n-1].clock != 0 {
		return time.UnixMilli(e.uptime.notes[n-1].clock)
	}
	return time.Time{}
}

// SavedUptime returns what RestoreUptime takes: the running time and then each note, in big-endian milliseconds.
func (e *Env) SavedUptime() string {
	b := binary.BigEndian.AppendUint64(nil, uint64(e.clockNote().ran))
	for _, n := range e.uptime.notes {
		b = binary.BigEndian.AppendUint64(b, uint64(n.ran))
		b = binary.BigEndian.AppendUint64(b, uint64(n.clock))
	}
	return string(b)
}

// RestoreUptime takes what an earlier life saved. If that is nothing, as in a folder of an earlier
// release, nothing is known of when its records were taken, and each is kept for its whole lifetime from now.
func (e *Env) RestoreUptime(saved string) {
	u, b := &e.uptime, []byte(saved)
	if len(b)%noteSize != 8 {
		u.notes = []clockNote{{}}
		return
	}
	number := func(b []byte) int64 { return int64(binary.BigEndian.Uint64(b)) }
	u.before, u.notes = time.Duration(number(b))*time.Millisecond, nil
	for note := range slices.Chunk(b[8:], noteSize) {
		u.notes = append(u.notes, clockNote{ran: number(note), clock: number(note[8:])})
	}
}
