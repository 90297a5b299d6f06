package query

import (
	"encoding/binary"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/record"
)

// A floor says only that a record's mark may have left memory. The marks themselves go to the disk's archive, and
// come back when a record is found that lies under a floor. If the archive cannot say, the floor stands in for the mark.

// makeRoom archives marks and writes their floors before it erases them. Writes become durable in order, so a crash leaves one or both.
func (m *Marks) makeRoom() {
	most := MaxMarks
	if m.journal.Low() != nil {
		most += MaxMarks / 8 // The log has a reserve for so many, and the archive has none.
	}
	if m.journal.Err() != nil || m.set.others() <= most {
		return
	}
	m.folds++
	fold := disk.Fold{Number: m.folds, Top: m.set.highestFloor(), Cutoff: record.SeqAt(m.cutoff())}
	floors, folded := m.set.Fold()
	for _, old := range folded {
		if !old.Key.isFloor() {
			fold.Marks = append(fold.Marks, disk.Mark{Key: binary.BigEndian.Uint64(old.Key[:]), Seq: old.Seq})
		}
	}
	m.journal.Write(fold.Entry())
	for _, floor := range floors {
		m.write(floor)
	}
	m.erase(folded)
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
	folds := m.folds
	for _, r := range records {
		if of := markOf(r); m.set.Floored(r) {
			m.journal.Write(disk.Question{
				Key: binary.BigEndian.Uint64(of.Key[:]), Rest: binary.BigEndian.Uint64(of.Key[8:]), Owner: uint64(of.Owner), Folds: folds,
			}.Entry())
		}
	}
	m.journal.WhenDurable(m.journal.Written(), func(err error) {
		if err == nil && folds != m.folds {
			m.Recall(records, then) // The answers may be out of date.
			return
		}
		// Without an answer the floor hides a live record, so nobody sees it. What is seen must stay covered, even if the archive can answer the next time.
		for _, r := range records {
			if of := markOf(r); err == nil && m.set.Floored(r) && (!r.Live(m.env.Now()) || of.Seq == m.set.seq(of)) {
				of.Seq = m.set.seq(of)
				m.set.Restore(of)
				m.write(of)
			}
		}
		then(err)
	})
}

// Recalled takes the archive's answer to a question.
func (m *Marks) Recalled(a disk.Answer) {
	of := mark{level: level{Owner: record.Tag(a.Owner)}}
	binary.BigEndian.PutUint64(of.Key[:], a.Key)
	binary.BigEndian.PutUint64(of.Key[8:], a.Rest)
	if _, has := m.set.levels[of.Key]; !has && a.Folds == m.folds {
		of.Seq = min(a.Seq, m.set.seq(of))
		m.set.Restore(of)
	}
}
