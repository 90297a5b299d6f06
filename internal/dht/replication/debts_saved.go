package replication

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

// A source may be silent when the peer starts again, so the disk has those in debt that have given most.

const debtsKey = "debts"

// savedDebts is the value under debtsKey, in JSON.
type savedDebts struct {
	Sources  []savedSource `json:"sources"`
	PassedOn edits         `json:"passed_on,omitempty"`
}

type savedSource struct {
	Position    uint64 `json:"position"`
	Corrections edits  `json:"corrections,omitempty"`
}

func (ss *sources) debtsEntry() disk.Entry {
	return disk.Entry{Shelf: disk.Peers, Key: debtsKey, Value: ss.savedDebts}
}

// saveDebts writes them down if they have changed.
func (ss *sources) saveDebts() {
	debtors := slices.DeleteFunc(slices.Clone(ss.all), func(s *source) bool { return !ss.inDebt(s) })
	slices.SortStableFunc(debtors, func(a, b *source) int {
		return cmp.Or(ss.byMerit(b, a), cmp.Compare(b.given, a.given))
	})
	saved := savedDebts{PassedOn: ss.corrections}
	for _, s := range debtors[:min(len(debtors), wire.MaxSources)] {
		saved.Sources = append(saved.Sources, savedSource{uint64(s.position), s.corrections})
	}
	var value []byte
	if len(debtors) > 0 {
		value, _ = json.Marshal(saved) // It fails only for a date beyond the year 9999, which no valid record has.
	}
	if string(value) != ss.savedDebts {
		ss.savedDebts = string(value)
		ss.r.Save(ss.debtsEntry())
	}
}

// restoreDebts takes each source to owe anything, until it has answered.
func (ss *sources) restoreDebts(value string) {
	var saved savedDebts
	ss.savedDebts = value
	if json.Unmarshal([]byte(value), &saved) != nil {
		return
	}
	ss.corrections = saved.PassedOn
	for _, debtor := range saved.Sources {
		s := ss.hear(keyspace.Point(debtor.Position), firstPause)
		s.mayOweAnywhere()
		s.shares, s.offered, s.corrections = true, true, debtor.Corrections
		s.misses = 1
	}
}
