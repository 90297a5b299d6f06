package query

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// fill reads a first page as a cache does.
func (s *scene) fill() (a Answer, took time.Duration) {
	job, none := new(rpc.Job), func(record.Tag) record.Record { return record.Record{} }
	s.Fill(job, key, wire.Page{Limit: wire.MaxLimit, Salt: 1}, none, func(answer Answer) { a = answer })
	return a, s.Until(time.Minute, func() bool { return job.Over })
}

// loseFirst has each of nodes lose its first n answers about the page, or else to follow-ups.
func loseFirst(nodes []*rpctest.Node, n int, page bool) {
	for i := range nodes {
		lost := 0
		tamper(nodes[i:i+1], func(get *wire.Get, _ *wire.Answer) bool {
			if page != (get.Limit > 0) {
				return true
			}
			lost++
			return lost > n
		})
	}
}

// divided returns a scene in which the closest members lie about who came first under a popular key, and its real seniors.
func divided(liars int) (s *scene, seniors []record.Record) {
	s = newScene(24)
	real, _ := s.versions(100)
	decoys, _ := s.versions(100)
	s.hold(s.nodes, real...)
	s.hold(s.nodes[:liars], decoys...)
	return s, real[:wire.MaxLimit/2]
}

func TestAFillPutsAMinoritysSeniorsAheadOfTheSpares(t *testing.T) {
	s, seniors := divided(14)
	a, _ := s.fill()
	if kept := among(seniors, a.Records[:min(len(a.Records), wire.MaxLimit)]); kept < len(seniors) {
		t.Errorf("%d of the seniors are on the page (%v)", kept, a.Err)
	}
}

func TestLiarsDoNotWinAnElectionByTheHonestMembersLosses(t *testing.T) {
	s, seniors := divided(10)
	loseFirst(s.nodes[12:14], 1, true)
	loseFirst(s.nodes[14:16], 2, true)
	loseFirst(s.nodes[16:], 3, true)
	if a, _ := s.read(Query{}); among(seniors, a.Records) < len(seniors) {
		t.Errorf("%d of the seniors are on the page (%v)", among(seniors, a.Records), a.Err)
	}
}

// Nine of the home are dead, and the liars look like the honest members of the test above.
func TestAMinorityOfLiarsHoldsUpAnElectionOnlyBriefly(t *testing.T) {
	s, seniors := divided(5)
	loseFirst(s.nodes[12:15], 1, true)
	loseFirst(s.nodes[15:], 100, true)
	if a, took := s.read(Query{}); among(seniors, a.Records) < len(seniors) || took > 3*time.Second {
		t.Errorf("%d of the seniors came after %v (%v)", among(seniors, a.Records), took, a.Err)
	}
}

// To the reader this is also a home of which ten are dead and four lie. So the page has the seniors of both sides.
func TestLiarsDoNotWinAnElectionHoweverManyAnswersAreLost(t *testing.T) {
	s, seniors := divided(10)
	loseFirst(s.nodes[12:14], 1, true)
	loseFirst(s.nodes[14:], 100, true)
	if a, _ := s.read(Query{}); among(seniors, a.Records) < len(seniors) {
		t.Errorf("%d of the seniors are on the page (%v)", among(seniors, a.Records), a.Err)
	}
}

// The liar has no vote, but it might be the last holder of an update, and so it is asked about every owner.
func TestOneSilentWitnessDoesNotEmptyThePageOfASwampedHome(t *testing.T) {
	s, seniors := divided(1)
	s.Finder.Directory.Caught(s.nodes[0].Position)
	tamper(s.nodes[:1], func(get *wire.Get, _ *wire.Answer) bool { return get.Limit > 0 })
	loseFirst(s.nodes[10:], 1, true)
	a, took := s.fill()
	if len(a.Records) < wire.MaxLimit || among(seniors, a.Records) < len(seniors) || took > 5*time.Second {
		t.Errorf("%d records came after %v, %d of them the seniors' (%v)", len(a.Records), took, among(seniors, a.Records), a.Err)
	}
}
