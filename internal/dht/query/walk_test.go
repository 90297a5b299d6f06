package query

import (
	"errors"
	"testing"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A call for 100 records reads six pages in a row, and has one Deadline for them all.
func TestAHundredOwnersAreReadInOneCallThoughAFifthOfTheHomeStalls(t *testing.T) {
	for name, answersFollowUps := range map[string]bool{"bluff": true, "fall silent": false} {
		s := newScene(24)
		_, real := s.versions(5 * wire.MaxLimit)
		s.hold(s.nodes, real...)
		serve(s.nodes[5:7], rpctest.Silent)
		serve(s.nodes[:5], func(q *rpc.Inquiry) {
			a, get := &wire.Answer{Replica: true, More: true}, q.Body.(*wire.Get)
			for range get.Limit {
				a.Page = append(a.Page, record.Version{Owner: record.Tag(s.Rand.Uint64()), Seq: 1})
			}
			for _, have := range get.Have {
				a.Others = append(a.Others, record.Version{Owner: have.Owner, Seq: have.Seq + 1})
			}
			if get.Limit > 0 || answersFollowUps {
				s.After(patience*3/4, func() { q.Reply(a) })
			}
		})
		began := s.Now()
		all, err := s.walk(0)
		if took := s.Since(began); among(real, all) < len(real) || took > Deadline {
			t.Errorf("beside liars who %s, %d owners came in %v (%v)", name, among(real, all), took, err)
		}
	}
}

// Salted homes that have gained nothing for minutes look the same whether the copying has ended, or its holders are
// flooded. If a silent member of an old crowd kept every walk from ending, any crowd could do that for ever.
func TestAWalkInAnOldCrowdEndsOnItsSaltedHomesAndHasTheRestOnceThatIsCopied(t *testing.T) {
	t.Parallel()
	s := withHomeOf(24)
	_, real := s.versions(wire.MaxLimit)
	copied := real[:wire.MaxLimit/2]
	s.hold(s.nodes, copied...)
	serve(s.nodes[:24], rpctest.Silent)
	s.listSinceLong(s.surround())
	if all, err := s.walk(0); among(copied, all) < len(copied) || (err != nil && !errors.Is(err, ErrUnsure)) {
		t.Errorf("the walk had %d of the %d owners that were copied (%v)", among(copied, all), len(copied), err)
	}
	s.hold(s.nodes, real...)
	if all, err := s.walk(0); err != nil || among(real, all) < len(real) {
		t.Errorf("once all were copied, the walk had %d owners (%v)", among(real, all), err)
	}
}

// Six Sybils and six placed IDs stand beside 20 honest members, who all answer.
func TestAFewPlacedIDsDoNotTakeTheLotteryOfAFirstPage(t *testing.T) {
	t.Parallel()
	s := withHomeOf(32)
	_, real := s.versions(2 * wire.MaxLimit)
	_, decoys := s.versions(wire.MaxLimit)
	s.hold(s.nodes, real...)
	s.hold(s.nodes[:12], decoys...)
	a, _ := s.read(Query{})
	if seniors := real[:wire.MaxLimit/2]; among(seniors, a.Records) < len(seniors) {
		t.Fatalf("%d seniors have a place (%v)", among(seniors, a.Records), a.Err)
	}
	knownbug.Shows(t, "Q9", among(decoys, a.Records) == wire.MaxLimit/2, "the liars have half of the page")
}
