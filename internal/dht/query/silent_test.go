package query

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are of holders that give their page and then fall silent: they cause no old answer, and hide no key.

func TestLiarsWhoListWhatNobodyHasAndFallSilentDoNotHideAKey(t *testing.T) {
	for _, honest := range []int{1, enoughVoters - 1, 11} {
		s := newScene(24)
		_, real := s.versions(1)
		s.hold(s.nodes, real...)
		serve(s.nodes[honest:], func(q *rpc.Inquiry) {
			if q.Body.(*wire.Get).Limit > 0 {
				madeUp := record.Version{Owner: record.Tag(s.Rand.Uint64()), Seq: 1}
				q.Reply(&wire.Answer{Replica: true, Page: []record.Version{madeUp}})
			}
		})
		if a, took := s.read(Query{}); !slices.Equal(a.Records, real) || took > 2*time.Second {
			t.Errorf("with %d honest holders, %d records came after %v (%v)", honest, len(a.Records), took, a.Err)
		}
	}
}

// neverShow has nodes give pages without one record, as if it had been dealt to none of them, and answer nothing else.
func neverShow(nodes []*rpctest.Node, unshown record.Record) {
	tamper(nodes, func(get *wire.Get, a *wire.Answer) bool {
		a.Records = slices.DeleteFunc(a.Records, func(r record.Record) bool { return r == unshown })
		return get.Limit > 0
	})
}

// The replayers know which record only they were dealt. They list its owner first, and are up to date on all others.
func TestEightReplayersCannotChooseAnOwnerToOutdate(t *testing.T) {
	for _, victim := range []int{0, 5, 15} {
		s := newScene(24)
		older, newer := s.versions(wire.MaxLimit)
		s.hold(s.nodes, newer...)
		neverShow(s.nodes, newer[victim])
		s.hold(s.nodes[:enoughVoters], slices.Concat(older[victim:victim+1], newer[:victim], newer[victim+1:])...)
		a, _ := s.read(Query{})
		if among(a.Records, older) > 0 || len(a.Records) != wire.MaxLimit-1 || a.Next == (Cursor{}) {
			t.Errorf("%d of %d records are old, and the cursor is %v (%v)",
				among(a.Records, older), len(a.Records), a.Next, a.Err)
		}
	}
}

// The bluffers show a page of their own records, and list a newer version of the real owner's among them.
func TestBluffersWithAFullPageDoNotHideAnOwner(t *testing.T) {
	for _, honest := range []int{enoughVoters, enoughVoters + 1} {
		s := newScene(24)
		real, bluffed := s.versions(1)
		_, decoys := s.versions(wire.MaxLimit - 1)
		s.hold(s.nodes, append(decoys, bluffed...)...)
		neverShow(s.nodes, bluffed[0])
		s.hold(s.nodes[:honest], real...)
		if all, err := s.walk(0); !slices.Contains(all, real[0]) {
			t.Errorf("with %d honest holders, the cursor does not reach the owner (%v)", honest, err)
		}
		if a, _ := s.read(Query{}); honest > enoughVoters && !slices.Contains(a.Records, real[0]) {
			t.Errorf("with %d honest holders, the first provider is not on the first page (%v)", honest, a.Err)
		}
	}
}
