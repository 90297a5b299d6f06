package marks

import (
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
)

// A library's marks would take more memory than its rows do, and each row has its highest number anyway. So the ledger
// takes over the marks of the rows that it packs. It keeps a row until all its versions have expired.

// UseLedger has m ask kept for the mark of an own record that it has none for. That returns 0 if the ledger has none
// either.
func (m *Marks) UseLedger(kept func(record.Key) uint64) { m.set.inLedger = kept }

// HandOver forgets the mark of the peer's own record under key, if the ledger has one as high on disk.
func (m *Marks) HandOver(key record.Key, kept uint64) {
	at := markKeyOf(key, m.env.Self.Key)
	l, has := m.set.levels[at]
	if !has || l.Seq > kept || m.journal.Err() != nil {
		return
	}
	// A number from a fast clock has to be outranked for longer than its row may stay.
	if record.TimeOf(l.Seq).Before(m.env.Now().Add(network.Skew)) {
		m.set.remove(at)
		m.erase([]mark{{Key: at}})
	}
}

// levelOf returns the mark for r's key and owner, which make up key, if there is one.
func (s *markSet) levelOf(r record.Record, key markKey) (l level, has bool) {
	l, has = s.levels[key]
	if has || s.inLedger == nil || r.Version().Owner != s.self {
		return l, has
	}
	l = level{Seq: s.inLedger(r.Key()), Owner: s.self}
	return l, l.Seq > 0
}
