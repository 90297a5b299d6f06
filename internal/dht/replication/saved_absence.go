package replication

import (
	"cmp"
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
)

// This file keeps an absence on disk, as three entries in JSON.

const (
	absenceKey, lapsedKey, owingKey = "absence", "lapsed", "debts"
	// Earlier releases had no absenceKey, and kept the end of a newcomer's wait under newUntilKey.
	newUntilKey = "new-until"
)

type savedAbsence struct {
	Whole    time.Time `json:"whole,omitzero"`
	Since    time.Time `json:"since,omitzero"`
	Served   time.Time `json:"served,omitzero"`
	Forgot   bool      `json:"forgot,omitzero"`
	ForgotBy time.Time `json:"forgot_by,omitzero"`
	Founded  bool      `json:"founded,omitzero"`

	Inheritance inheritance `json:"inheritance,omitzero"`
}

// savedOwing has the sources that were owing. One may be silent at the next start, and a liar would then pass for it.
type savedOwing struct {
	Sources  []savedSource `json:"sources"`
	PassedOn edits         `json:"passed_on,omitempty"`
}

type savedSource struct {
	Position keyspace.Point `json:"position"`
	Edits    edits          `json:"corrections,omitempty"`
}

func jsonEntry(key string, value any) disk.Entry {
	text, _ := json.Marshal(value) // It fails only for a date beyond the year 9999.
	return disk.Entry{Shelf: disk.Peers, Key: key, Value: string(text)}
}

func (r *Repairer) absenceEntry() disk.Entry {
	a := &r.absence
	return jsonEntry(absenceKey, savedAbsence{
		Whole: a.whole.UTC(), Since: a.since.UTC(), Served: a.served.UTC(),
		Forgot: a.forgot, ForgotBy: a.forgotBy.UTC(), Founded: a.founded, Inheritance: a.inheritance,
	})
}

func (r *Repairer) lapsedEntry() disk.Entry {
	if len(r.lapsed) == 0 {
		return disk.Entry{Shelf: disk.Peers, Key: lapsedKey}
	}
	return jsonEntry(lapsedKey, r.lapsed)
}

func (ss *sources) owingEntry() disk.Entry {
	return disk.Entry{Shelf: disk.Peers, Key: owingKey, Value: ss.saved}
}

// saveOwing writes down who is owing, if that has changed.
func (ss *sources) saveOwing() {
	r := ss.r
	if !r.catchUp.done {
		return // It has yet to learn who of those on the disk still is.
	}
	saved := savedOwing{PassedOn: ss.edits}
	for _, s := range ss.all {
		owing := r.absence.listed >= mayBeOld && r.waitFor(s, s.position, true) == isOwing
		if owing || ss.provesEdits(s) {
			saved.Sources = append(saved.Sources, savedSource{s.position, s.edits})
		}
	}
	value := ""
	if len(saved.Sources) > 0 {
		slices.SortFunc(saved.Sources, func(a, b savedSource) int { return cmp.Compare(a.Position, b.Position) })
		value = jsonEntry(owingKey, saved).Value
	}
	if value != ss.saved {
		ss.saved = value
		r.Save(ss.owingEntry())
	}
}

// restoreAbsence takes the entries of an earlier life. One that cannot be read leaves the peer in more doubt.
func (r *Repairer) restoreAbsence(saved map[string]string) {
	var times savedAbsence
	if value, ok := saved[absenceKey]; ok {
		_ = json.Unmarshal([]byte(value), &times)
	} else {
		times = r.migrateAbsence(saved)
		r.migrateTable(saved)
	}
	r.absence.founded = r.absence.founded || times.Founded
	r.absence.inheritance = times.Inheritance
	r.absence.lapsed = r.inheritedBefore()
	// A clock that has been set back shows nothing of how long the peer was off.
	if times.Served.After(r.env.Now()) {
		times = savedAbsence{}
	}
	r.absence.forgot, r.absence.forgotBy = times.Forgot, times.ForgotBy
	r.setAbsence(times)
	if saved[newUntilKey] != "" {
		r.Save(disk.Entry{Shelf: disk.Peers, Key: newUntilKey})
	}
	_ = json.Unmarshal([]byte(saved[lapsedKey]), &r.lapsed)
	r.leaveFounding()

	var owing savedOwing
	_ = json.Unmarshal([]byte(saved[owingKey]), &owing)
	r.sources.saved, r.sources.edits = saved[owingKey], owing.PassedOn
	for _, was := range owing.Sources {
		s := r.sources.hear(was.Position, firstPause)
		s.mayOweAnywhere()
		s.shares, s.refused, s.misses, s.edits = true, true, 1, was.Edits
	}
}

func (r *Repairer) setAbsence(times savedAbsence) {
	a := &r.absence
	a.whole, a.since, a.served, a.saved = times.Whole, times.Since, times.Served, times.Served
	r.Save(r.absenceEntry())
}

// migrateAbsence takes the store of an earlier release to have been complete when it last heard another peer, unless
// it shows a doubt.
func (r *Repairer) migrateAbsence(saved map[string]string) (times savedAbsence) {
	if r.standing == neverCaughtUp {
		return times
	}
	heard := r.env.LastNoted()
	if heard.IsZero() {
		heard = r.server.LastSent(r.env.Self.Key) // The first releases took no notes of the clock.
	}
	times.Served = heard
	// A newcomer that stopped before the end of its wait may have been in the middle of a hand-over. Founders
	// were given that wait too, but it kept no silent member needed at a peer that had nobody to join through.
	millis, err := strconv.ParseInt(saved[newUntilKey], 10, 64)
	isNew := err == nil && heard.Before(time.UnixMilli(millis)) && r.Joins()
	if r.standing == whole && saved[owingKey] == "" && !isNew {
		times.Whole, times.Since = heard, heard
	}
	return times
}

// migrateTable takes the contacts in a store of the first release, which has no lists, for lapsed members.
func (r *Repairer) migrateTable(saved map[string]string) {
	for _, c := range membership.FirstReleasesTable(saved) {
		if c.Key != r.env.Self.Key && !r.hasLapsed(c.Position) && len(r.lapsed) < maxSources {
			r.lapsed = append(r.lapsed, lapse{Position: c.Position, Key: c.Key, Noticed: r.env.Now()})
		}
	}
	if len(r.lapsed) > 0 {
		r.Save(r.lapsedEntry())
	}
}
