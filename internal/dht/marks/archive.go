package marks

import (
	"encoding/binary"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/record"
)

// A floor says only that a record's mark may have left memory. The marks themselves go to the disk's archive, and come
// back when a record is found that lies under a floor. If the archive has lost them, the floor hides what was issued
// before it. It lets later renewals through, or one lost file would hide most records until their next edit.

// makeRoom archives marks and writes their floors before it erases them. Writes become durable in order, so a crash leaves one or both.
func (m *Marks) makeRoom() {
	if m.Forgetful && m.set.others() > guestRoom/2 {
		m.set.levels, m.set.kept = nil, nil
	}
	most := MaxInMemory
	if m.journal.Low() != nil {
		most += MaxInMemory / 8 // The log has a reserve for so many, and the archive has none.
	}
	if m.journal.Err() != nil || m.set.others() <= most {
		return
	}
	m.folds++
	fold := disk.Fold{Number: m.folds, Top: m.set.latestFloor(), Cutoff: record.Millis(m.cutoff())}
	floors, folded := m.set.Fold()
	for _, old := range folded {
		if old.lasts() {
			old.Issued = disk.Forever
		}
		if !old.Key.isFloor() && old.Seq > 0 { // One of 0 only notes that the archive has none.
			key := binary.BigEndian.Uint64(old.Key[:])
			fold.Marks = append(fold.Marks, disk.Mark{Key: key, Seq: old.Seq, Issued: old.Issued})
		}
	}
	m.journal.Write(fold.Entry())
	for _, floor := range floors {
		m.write(floor)
	}
	m.erase(folded)
}

// FloorsOver returns floors for all owners and values, over an archive of so many folds that has no mark above top.
// It is for a disk that may have lost floors, since the marks under those would not be asked for.
func FloorsOver(folds uint64, top disk.Mark) (floors []disk.Entry) {
	for _, owner := range []record.Tag{anyone, pointerValues} {
		floors = append(floors, (&Marks{folds: folds}).entry(mark{floorKey(owner), level{top.Seq, owner, top.Issued}}))
	}
	return floors
}

// Floored reports whether judging any of records takes a Recall.
func (m *Marks) Floored(records []record.Record) bool {
	return slices.ContainsFunc(records, m.set.Floored)
}

// Recall fetches the marks of the records that lie under a floor, and calls then, which is at once if none does.
// Records that have been kept for a while need that again before they are judged, since their marks may have been folded.
func (m *Marks) Recall(records []record.Record, then func(error)) {
	m.makeRoom()
	m.set.Use(records)
	if !m.Floored(records) {
		then(nil)
		return
	}
	if err := m.journal.Err(); err != nil {
		then(err)
		return
	}
	folds, unread := m.folds, m.unread
	for _, r := range records {
		for _, of := range m.set.underFloor(r) {
			m.journal.Write(disk.Question{
				Key: binary.BigEndian.Uint64(of.Key[:]), Rest: binary.BigEndian.Uint64(of.Key[8:]), Owner: uint64(of.Owner), Folds: folds,
				RecordSeq: of.Seq, RecordIssued: of.Issued,
			}.Entry())
		}
	}
	m.journal.WhenDurable(m.journal.Written(), func(err error) {
		if err == nil && folds != m.folds {
			m.Recall(records, then) // The answers may be out of date.
			return
		}
		if err == nil && unread != m.unread && m.Floored(records) {
			err = m.journal.ReadErr()
		}
		for _, r := range records {
			for _, of := range m.set.underFloor(r) {
				if err == nil {
					m.goByFloor(of, r.Withdrawn() && !of.lasts())
				}
			}
		}
		then(err)
	})
}

// goByFloor settles a record's mark for which the archive has no answer.
func (m *Marks) goByFloor(of mark, withdrawn bool) {
	floor := m.set.floor(of.Owner)
	switch {
	case of.Issued > floor.Issued:
		m.set.Restore(of.justBelow())
	// A withdrawal must stay covered, even if the archive answers later. Only a new edit can follow it, and that is above
	// the floor. An offer stays hidden and gets no mark, since the floor's number would hide its renewals too.
	case withdrawn, of.Seq == floor.Seq:
		of.level = floor
		m.set.Restore(of)
		m.write(of)
	}
}

// justBelow returns the mark that admits m's record and no older one. Seeing the record then raises it, and writes it.
func (m mark) justBelow() mark {
	m.Seq = max(m.Seq, 1) - 1
	return m
}

// Recalled takes the archive's answer to a question.
func (m *Marks) Recalled(a disk.Answer) {
	if a.Err != nil {
		m.unread++
		m.journal.ReadFailed(a.Err, func(done func(error)) { m.askAgain(a.Question, done) })
		return
	}
	asked := mark{level: level{a.RecordSeq, record.Tag(a.Owner), a.RecordIssued}}
	binary.BigEndian.PutUint64(asked.Key[:], a.Key)
	binary.BigEndian.PutUint64(asked.Key[8:], a.Rest)
	floor := m.set.floor(asked.Owner)
	if _, has := m.set.levels[asked.Key]; has || a.Folds != m.folds {
		return
	}
	found := mark{asked.Key, level{min(a.Seq, floor.Seq), asked.Owner, floor.Issued}}
	switch {
	case a.LostUntil == 0:
		m.set.Restore(found)
	case asked.Issued > min(a.LostUntil, floor.Issued):
		found.level = found.cover(asked.justBelow().level)
		m.set.Restore(found)
	}
}

// askAgain repeats a question. If the archive still cannot be read, Recalled has said so before done is called.
func (m *Marks) askAgain(q disk.Question, done func(error)) {
	if err := m.journal.Err(); err != nil {
		done(err)
		return
	}
	m.journal.WhenDurable(m.journal.Write(q.Entry()), done)
}
