package query

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/record"
)

func TestAKeptRecordIsReturnedOnlyIfTheHoldersHaveNoWithdrawalOfIt(t *testing.T) {
	for _, withdrawn := range []bool{true, false} {
		s := newScene(24)
		owner := s.Add(2)
		expired, kept := owner.Sign(key, 2*time.Hour), owner.Sign(key, 5*time.Minute)
		s.hold(s.nodes[:1], kept)
		s.hold(s.nodes[1:], expired)
		s.read(Query{})

		// So many dead versions keep the holders from telling all that they have.
		held, _ := s.versions(5)
		for i := range 12 {
			held = append(held, s.nodes[i].Sign(key, 2*time.Hour))
		}
		if withdrawn {
			d := record.Draft{Key: key, Owner: owner.Key, Seq: record.SeqAt(s.Now()), Withdrawn: true}
			d.Expires, d.Keep = s.Now(), s.Now().Add(time.Hour)
			withdrawal, _ := d.Sign(owner.Env.Network, owner.Env.Keys)
			held = append(held, withdrawal)
		}
		s.hold(s.nodes, held...)
		s.hold(s.nodes[:1], expired)
		a, _ := s.read(Query{From: Cursor{After: 1}})
		if a.Err != nil || slices.Contains(a.Records, kept) == withdrawn {
			t.Errorf("withdrawn is %t, and %d records came (%v)", withdrawn, len(a.Records), a.Err)
		}
	}
}
