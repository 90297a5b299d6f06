package query

import (
	"slices"
	"testing"

	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A reader cannot tell a lying minority from an honest one, so the places that k liars get and that 24-k get add up to a page.
// A minority comes after all the seniors, and every senior is on the page until the liars are more than three fifths.
func TestLiarsGetNoMoreOfAFullPageThanTheirShare(t *testing.T) {
	for liars, places := range []int{0, 0, 0, 0, 0, 1, 1, 1, 1, 1, 10, 10, 10, 10, 10, 19, 19, 19, 19, 19} {
		s := newScene(24)
		real, _ := s.versions(wire.MaxLimit)
		decoys, _ := s.versions(wire.MaxLimit)
		s.hold(s.nodes, real...)
		s.hold(s.nodes[:liars], decoys...)
		a, _ := s.read(Query{})
		if kept := among(real, a.Records); kept < wire.MaxLimit-places {
			t.Fatalf("with %d liars, %d real owners are on the page (%v)", liars, kept, a.Err)
		}
		seniors := real[:wire.MaxLimit/2]
		if 2*liars < len(s.nodes) && !slices.Equal(a.Records[:len(seniors)], seniors) || 5*liars <= 3*len(s.nodes) && among(seniors, a.Records) < len(seniors) {
			t.Errorf("%d liars took the head of the page, or the place of an owner who was there first", liars)
		}
	}
}

func TestAFifthOfTheHomeKeepsItsFirstChoiceOnThePage(t *testing.T) {
	s := newScene(24)
	real, _ := s.versions(1)
	decoys, _ := s.versions(wire.MaxLimit)
	s.hold(s.nodes, decoys...)
	s.hold(s.nodes[:5], real...)
	if a, _ := s.read(Query{}); among(a.Records, real) != 1 {
		t.Errorf("all %d records are decoys (%v)", len(a.Records), a.Err)
	}
}

func TestACrowdTooThinToBeProvedCannotOutvoteTheRealOwner(t *testing.T) {
	s := newScene(24)
	real, _ := s.versions(1)
	decoys, _ := s.versions(wire.MaxLimit)
	tally := newTally(key, wire.Page{Limit: wire.MaxLimit}, nil)
	for i := range 100 {
		w := &witness{votes: true}
		for _, r := range map[bool][]record.Record{true: real, false: decoys}[i < 2] {
			w.claims, w.onPage = append(w.claims, r.Version()), w.onPage+1
		}
		tally.witnesses = append(tally.witnesses, w)
	}
	if !slices.Contains(tally.ranked(s.Now())[:wire.MaxLimit], tally.owner(real[0].Version().Owner)) {
		t.Error("98 voters have kept the first choice of 2 off the page")
	}
}

func TestAFewLiarsCannotHideWhatTheLastHolderHas(t *testing.T) {
	s := newScene(24)
	real, _ := s.versions(1)
	decoys, _ := s.versions(wire.MaxLimit)
	s.hold(s.nodes[:9], decoys...)
	s.hold(s.nodes[23:], real...)
	if a, _ := s.read(Query{}); among(a.Records, real) != 1 {
		t.Errorf("all %d records are decoys (%v)", len(a.Records), a.Err)
	}
}

func TestLiarsWhoSplitTheirVotesTakeNoSeniorsPlaceOnAPageOfAnyLength(t *testing.T) {
	for limit := 1; limit <= wire.MaxLimit; limit++ {
		for each := 1; each <= 11; each++ {
			s := newScene(24)
			real, _ := s.versions(wire.MaxLimit)
			s.hold(s.nodes, real...)
			for liars := range slices.Chunk(s.nodes[:11], each) {
				decoys, _ := s.versions(wire.MaxLimit)
				s.hold(liars, decoys...)
			}
			seniors := real[:wire.Page{Limit: limit}.Seniors()]
			if a, _ := s.read(Query{Limit: limit}); !slices.Equal(a.Records[:len(seniors)], seniors) {
				t.Errorf("with liars in groups of %d, a page of %d has %d seniors", each, limit, among(seniors, a.Records))
			}
		}
	}
}

func TestSlowMembersDecideACloseElection(t *testing.T) {
	s := newScene(24)
	real, _ := s.versions(1)
	decoys, _ := s.versions(wire.MaxLimit)
	s.hold(s.nodes, real...)
	s.hold(s.nodes[:10], decoys...)
	for _, node := range s.nodes[18:] {
		node.Lag = patience * 3 / 2
	}
	if a, _ := s.read(Query{}); a.Records[0] != real[0] {
		t.Error("10 quick liars have the head of the page against 14 honest members")
	}
	s.hold(s.nodes[4:10], real...)
	if _, took := s.read(Query{}); took >= patience*3/2 {
		t.Errorf("with only 4 liars the reader waited for %v", took)
	}
}

func TestWithholdersDoNotHandTheLotteryToAFewReplayers(t *testing.T) {
	const honest, replayers = 8, 4
	s := newScene(24)
	real, _ := s.versions(5 * wire.MaxLimit)
	replayed, _ := s.versions(wire.MaxLimit)
	s.hold(s.nodes[:honest], real...)
	s.hold(s.nodes[honest:honest+replayers], replayed...)
	a, _ := s.read(Query{})
	if among(a.Records, real) < wire.MaxLimit-1 || among(real[:wire.MaxLimit/2], a.Records) < wire.MaxLimit/2 {
		t.Errorf("the replayers have %d places (%v)", among(a.Records, replayed), a.Err)
	}
}

func TestWithholdersDoNotCostSeniorsTheirPlacesWhereFewHonestMembersAreHeard(t *testing.T) {
	const honest, replayers = 4, 5
	s := newScene(24)
	real, _ := s.versions(wire.MaxLimit)
	s.hold(s.nodes[:honest], real...)
	replayed, _ := s.versions(wire.MaxLimit)
	s.hold(s.nodes[honest:honest+replayers], slices.Concat(replayed[:wire.MaxLimit/2], real[wire.MaxLimit/2:])...)
	a, _ := s.read(Query{})
	if seniors := real[:wire.MaxLimit/2]; among(seniors, a.Records) < len(seniors) {
		t.Errorf("%d seniors have a place (%v)", among(seniors, a.Records), a.Err)
	}
}
