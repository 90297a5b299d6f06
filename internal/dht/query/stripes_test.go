package query

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/env"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestAFullPageComesWithTheFirstAnswers(t *testing.T) {
	s := newScene(24)
	_, all := s.versions(wire.MaxLimit)
	s.hold(s.nodes, all...)
	followUps := 0
	tamper(s.nodes, func(get *wire.Get, _ *wire.Answer) bool {
		if get.Limit == 0 {
			followUps++
		}
		return true
	})
	if a, _ := s.read(Query{}); among(a.Records, all) != len(all) || followUps > 0 {
		t.Errorf("%d records came, with %d follow-ups (%v)", len(a.Records), followUps, a.Err)
	}
}

// silenceAllButReplayers has 8 holders drawn at random replay, and the others fall silent after their first answers.
// It returns what is replayed.
func (s *scene) silenceAllButReplayers(owners int) []record.Record {
	var older, newer []record.Record
	for _, owner := range s.Scatter(owners, rpctest.Anywhere) {
		// Half of a test's signature is zeros, which pack into nothing. This address makes up for them.
		d := record.Draft{
			Key: key, Owner: owner.Key, Seq: record.SeqAt(s.Now()), Addresses: [][]byte{owner.Key[:]},
			Expires: s.Now().Add(time.Hour), Keep: s.Now().Add(time.Hour),
		}
		r, _ := d.Sign(owner.Env.Network, owner.Env.Keys)
		older, newer = append(older, owner.Sign(key, time.Minute)), append(newer, r)
	}
	s.hold(s.nodes, newer...)
	tamper(s.nodes, func(get *wire.Get, _ *wire.Answer) bool { return get.Limit > 0 })
	s.hold(env.Draw(s.Rand, slices.Clone(s.nodes), 8), older...)
	return older
}

// An owner is replayed only if all who were dealt its record are among the 8. On a full page that is three or four.
func TestReplayersSeldomHaveAllTheStripesOfARecord(t *testing.T) {
	const trials = 50
	for owners, allowed := range map[int]float64{1: 0, wire.MaxLimit / 2: 0, wire.MaxLimit: 0.03} {
		s, replayed := newScene(24), 0
		for range trials {
			older := s.silenceAllButReplayers(owners)
			a, _ := s.read(Query{})
			replayed += among(a.Records, older)
		}
		if float64(replayed) > allowed*float64(trials*owners) {
			t.Errorf("%d of %d records were replayed", replayed, trials*owners)
		}
	}
}

func TestAReaderThatCouldNotPayForThePageTimesOutRatherThanBelieveReplayers(t *testing.T) {
	s := newScene(24)
	s.silenceAllButReplayers(wire.MaxLimit)
	var first Answer
	s.Read(new(rpc.Job), Query{Key: key}, nil, func(a Answer) { first = a })
	s.Finder.Endpoint.Admit(new(rpc.Job), func() {})
	if s.Advance(time.Minute); !errors.Is(first.Err, ErrTimedOut) {
		t.Errorf("%d records came (%v)", len(first.Records), first.Err)
	}
}
