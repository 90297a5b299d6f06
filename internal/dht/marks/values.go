package marks

import (
	"crypto/sha256"
	"slices"

	"github.com/lanternway/lanternway/internal/record"
)

// A number orders an owner's versions only for record.MaxLag, since renewals then move it along. An owner that is
// restored from an older backup can therefore sign a pointer's earlier value under a higher number. So a pointer has a
// second mark, for the time at which its value was set. A restore can come at any time, so it never expires.

// pointerValues stands in for the owner of all value marks, which gives them a floor of their own.
const pointerValues record.Tag = 1<<64 - 1

// lasts reports whether l belongs to a value mark or to their floor.
func (l level) lasts() bool { return l.Owner == pointerValues }

// valueMarkOf returns the value mark that r would set, if r is another owner's pointer.
func (s *markSet) valueMarkOf(r record.Record) (m mark, ok bool) {
	if r.Key().Kind != record.Pointer || r.Version().Owner == s.self {
		return m, false
	}
	of := markOf(r)
	sum := sha256.Sum256(of.Key[:])
	// A date in the future would hide the owner's later values for good, once the owner has forgotten that date.
	set := min(valueSeq(r), record.SeqAt(r.Issued()))
	return mark{markKey(sum[:]), level{set, pointerValues, of.Issued}}, true
}

// valueSeq returns when r's value was set or withdrawn, as a sequence number.
func valueSeq(r record.Record) uint64 {
	edits := r.Edits()
	return record.SeqOf(slices.Max(edits[:]), 0)
}

// marksOf returns all the marks that r would set.
func (s *markSet) marksOf(r record.Record) []mark {
	if value, ok := s.valueMarkOf(r); ok {
		return []mark{markOf(r), value}
	}
	return []mark{markOf(r)}
}

// HasOldValue reports whether r is a pointer for which a later value may have been seen.
func (s *markSet) HasOldValue(r record.Record) bool {
	m, ok := s.valueMarkOf(r)
	return ok && valueSeq(r) < s.seq(r, m)
}

// NewValue returns the value mark of r, if r would raise it.
func (s *markSet) NewValue(r record.Record) (m mark, raises bool) {
	m, ok := s.valueMarkOf(r)
	return m, ok && m.Seq > s.seq(r, m)
}
