package disk

import (
	"encoding/binary"
	"math"
)

// Archive is the shelf for the marks that a peer has no memory for. Its entries are not given back at a start. They are
// messages: each Fold adds marks, and each Question asks for one. The driver hands over its answers before it reports
// the questions as durable. It may leave any unanswered, and must if it has missed a Fold that may have had the mark.
const Archive Shelf = Shelves

// A Mark is the highest number seen under a key. Two keys that begin alike share one, which can hide a version but not roll one back.
// Issued is when its version was, in Unix milliseconds, as are all times here.
type Mark struct{ Key, Seq, Issued uint64 }

// Forever is the Issued of a Mark that no Cutoff ends. It is the last minute that 32 bits can count.
const Forever uint64 = math.MaxUint32 * 60_000

// A Fold is a batch of marks that leave memory.
type Fold struct {
	// Number is one more than that of the Fold before.
	Number uint64
	// Top is at least the latest Issued of all earlier folds that is still needed. Those before Cutoff no longer are.
	Top, Cutoff uint64
	Marks       []Mark
}

// foldKey is that of a Fold's entry.
const foldKey = "fold"

// Entry returns f as a write.
func (f Fold) Entry() Entry {
	b := appendNumbers(make([]byte, 0, 24+24*len(f.Marks)), f.Number, f.Top, f.Cutoff)
	for _, m := range f.Marks {
		b = appendNumbers(b, m.Key, m.Seq, m.Issued)
	}
	return Entry{Shelf: Archive, Key: foldKey, Value: string(b)}
}

// FoldIn returns the Fold that e is, if it is one.
func FoldIn(e Entry) (f Fold, ok bool) {
	if e.Shelf != Archive || e.Key != foldKey {
		return f, false
	}
	f = Fold{Number: number(e.Value, 0), Top: number(e.Value, 1), Cutoff: number(e.Value, 2)}
	for i := 3; 8*i < len(e.Value); i += 3 {
		f.Marks = append(f.Marks, Mark{number(e.Value, i), number(e.Value, i+1), number(e.Value, i+2)})
	}
	return f, true
}

// A Question asks for the mark under a key, as of the Fold with the number Folds or any later one.
type Question struct {
	Key, Folds uint64
	// These are the asker's own notes.
	Rest, Owner, RecordSeq, RecordIssued uint64
}

// An Answer has the mark that was asked for, which is 0 if there is none.
type Answer struct {
	Question
	Seq uint64
	// LostUntil, if not 0, says that a higher mark may have been lost, of a version that was issued by then.
	LostUntil uint64
	// Err says that the archive cannot be read for now. The mark is then not known, and not lost either.
	Err error
}

// Entry returns q as a write. It has no value, so a disk that has no archive stores nothing.
func (q Question) Entry() Entry {
	key := appendNumbers(nil, q.Key, q.Folds, q.Rest, q.Owner, q.RecordSeq, q.RecordIssued)
	return Entry{Shelf: Archive, Key: string(key)}
}

// QuestionIn returns the Question that e is, if it is one.
func QuestionIn(e Entry) (q Question, ok bool) {
	if e.Shelf != Archive || e.Key == foldKey {
		return q, false
	}
	n := func(i int) uint64 { return number(e.Key, i) }
	return Question{n(0), n(1), n(2), n(3), n(4), n(5)}, true
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}

func number(s string, i int) uint64 { return binary.BigEndian.Uint64([]byte(s[8*i : 8*i+8])) }
