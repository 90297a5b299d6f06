package main

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/record"
)

// freshWithin is how long after an update a lookup may still miss it.
const freshWithin = 60 * time.Second

// check holds every publish and every lookup to the promises.
func (w *workload) check(lookups []lookup) error {
	for _, o := range w.offers {
		for _, v := range o.versions {
			if err := w.checkSaved(o.key, v.Saved); err != nil {
				return fmt.Errorf("node %d, publishing %v: %w", 1+o.owner, o.key, err)
			}
		}
	}
	var seen [askers]map[*offer]uint64
	for i := range seen {
		seen[i] = map[*offer]uint64{}
	}
	for _, l := range lookups {
		if err := l.check(seen[l.asker]); err != nil {
			return fmt.Errorf("node %d, looking up %v: %w", 1+l.asker, l.key, err)
		}
	}
	return nil
}

func (w *workload) checkSaved(key lanternway.Key, saved api.Saved) error {
	r, err := lanternway.ParseRecord(w.network, saved.Signed)
	if err != nil || !r.Provides(key) || r.Owner != saved.Owner || r.Seq != saved.Seq {
		return errors.New("the signed record is not what was published")
	}
	signers := map[lanternway.PeerKey]bool{}
	for _, rc := range saved.Receipts {
		if rc.Verify(w.network, saved.Signed) {
			signers[rc.Peer] = true
		}
	}
	if len(signers) < record.Quorum {
		return fmt.Errorf("only %d peers gave valid receipts", len(signers))
	}
	return nil
}

// check judges l, given the highest numbers that its node had returned before.
func (l lookup) check(seen map[*offer]uint64) error {
	owners := map[lanternway.PeerKey]bool{}
	for _, r := range l.answer.Records {
		o := l.offers[r.Owner]
		switch {
		case o == nil || !slices.ContainsFunc(o.versions, func(v version) bool { return reflect.DeepEqual(v.Record, r) }):
			return fmt.Errorf("a record that %v never issued", r.Owner)
		case !r.Expires.After(l.ended):
			return fmt.Errorf("an expired record of %v", r.Owner)
		case r.Seq < seen[o]:
			return fmt.Errorf("a record of %v has gone back from number %d to %d", r.Owner, seen[o], r.Seq)
		case r.Seq < o.owedTo(l):
			return fmt.Errorf("a stale record of %v", r.Owner)
		}
		owners[r.Owner], seen[o] = true, r.Seq
	}
	if want := min(len(l.offers), lanternway.DefaultLimit); len(l.answer.Records) != want || len(owners) != want {
		return fmt.Errorf("%d records of %d owners, and there should be %d", len(l.answer.Records), len(owners), want)
	}
	return nil
}

// owedTo returns the lowest number that l may return. An owner knows of its own
// updates at once.
func (o *offer) owedTo(l lookup) (seq uint64) {
	for _, v := range o.versions {
		if age := l.began.Sub(v.at); age >= freshWithin || age >= 0 && o.owner == l.asker {
			seq = v.Seq
		}
	}
	return seq
}
