package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A ballot is what one member says of one owner.
type ballot struct {
	place  int
	since  int64
	source uint32
}

// tenures are the answers to one page of a poll.
type tenures struct {
	voters  int
	ballots map[record.Tag][]ballot
	// ends has where the next page should begin, by each voter who has more. Pages overlap, since voters' pages end at different owners.
	ends []int64
}

func (t *tenures) add(now time.Time, list []wire.Tenure, limit int) {
	if t.voters++; t.ballots == nil {
		t.ballots = map[record.Tag][]ballot{}
	}
	list = list[:min(len(list), limit)]
	for place, tenure := range list {
		since := now.UnixMilli() - int64(tenure.Age)
		if !slices.ContainsFunc(list[:place], func(other wire.Tenure) bool { return other.Owner == tenure.Owner }) {
			t.ballots[tenure.Owner] = append(t.ballots[tenure.Owner], ballot{place, since, tenure.Source})
		}
		if len(list) == limit && place == limit*3/4 {
			t.ends = append(t.ends, since)
		}
	}
}

type verdict struct {
	owner record.Tag
	ballot
}

// agreed returns the owners that most voters list, in the order of their median places. A voter
// who does not list an owner counts as giving it the last place.
func (t *tenures) agreed() (verdicts []verdict) {
	for owner, ballots := range t.ballots {
		median := t.voters / 2
		if len(ballots) <= median {
			continue
		}
		v := verdict{owner: owner}
		slices.SortFunc(ballots, func(a, b ballot) int { return cmp.Compare(a.place, b.place) })
		v.place = ballots[median].place
		slices.SortFunc(ballots, func(a, b ballot) int { return cmp.Compare(a.since, b.since) })
		v.since = ballots[median].since
		v.source = t.source(owner)
		verdicts = append(verdicts, v)
	}
	slices.SortFunc(verdicts, func(a, b verdict) int {
		return cmp.Or(cmp.Compare(a.place, b.place), cmp.Compare(a.since, b.since), cmp.Compare(a.owner, b.owner))
	})
	return verdicts
}

// source returns the source that most of the voters give an owner who know of any, or 0. Those who got its record by repair
// know none. So it need not be most of all voters, if they are as many as sign for a record that is saved.
func (t *tenures) source(owner record.Tag) uint32 {
	var sources []uint32
	for _, b := range t.ballots[owner] {
		if b.source != 0 {
			sources = append(sources, b.source)
		}
	}
	// Only the lower half is the owner's. The upper may stand for a delegate, and each voter may have had another.
	slices.SortFunc(sources, func(a, b uint32) int { return cmp.Or(cmp.Compare(uint16(a), uint16(b)), cmp.Compare(a, b)) })
	if len(sources) == 0 || 2*len(t.ballots[owner]) <= t.voters {
		return 0
	}
	// A source that most have is in the middle of them.
	source, all := sources[len(sources)/2], len(sources)
	same := len(slices.DeleteFunc(sources, func(other uint32) bool { return uint16(other) != uint16(source) }))
	if 2*same <= all || same < min(record.Quorum, t.voters/2+1) {
		return 0
	}
	return source
}
