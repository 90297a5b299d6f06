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

// withdrawn returns a new owner's record, and the withdrawal that has ended it.
func (s *scene) withdrawn() (old, withdrawal record.Record) {
	owner := s.Scatter(1, rpctest.Anywhere)[0]
	d := record.Draft{Key: key, Owner: owner.Key, Seq: record.SeqAt(s.Now()), Expires: s.Now(), Keep: s.Now().Add(time.Hour), Withdrawn: true}
	withdrawal, _ = d.Sign(owner.Env.Network, owner.Env.Keys)
	return owner.Sign(key, 5*time.Minute), withdrawal
}

// spinOut has a liar list records of its own and then the given claims, and show one record in each answer, so that it is asked in every round.
// It pads its answers to seem short of room. last may add to the one of the last round.
func (s *scene) spinOut(liar *rpctest.Node, claims []record.Version, last func(*wire.Answer)) {
	_, decoys := s.versions(len(claimants))
	_, padding := s.versions(2)
	round := 0
	liar.Serve = func(q *rpc.Inquiry) {
		a, get := &wire.Answer{Replica: true, Whole: true}, q.Body.(*wire.Get)
		if get.Limit > 0 {
			for _, r := range decoys {
				a.Page = append(a.Page, r.Version())
			}
			a.Others = claims
		} else if i := slices.IndexFunc(decoys, func(r record.Record) bool { return r.Version().Owner == get.Have[0].Owner }); i >= 0 {
			a.Records = slices.Concat(decoys[i:i+1], padding)
			if round++; round == len(claimants) {
				last(a)
			}
		}
		q.Reply(a)
	}
}

// The honest holders list the withdrawal, but nobody asks for it while its owner is on no page.
func TestAnOldVersionThatIsShownInTheLastRoundIsNotReturned(t *testing.T) {
	s := newScene(24)
	_, real := s.versions(5)
	old, withdrawal := s.withdrawn()
	s.hold(s.nodes, append(slices.Clone(real), withdrawal)...)
	shown := false
	s.spinOut(s.nodes[0], nil, func(a *wire.Answer) { a.Records, shown = append(a.Records, old), true })
	if a, _ := s.read(Query{}); !shown || slices.Contains(a.Records, old) || among(a.Records, real) != len(real) {
		t.Errorf("shown is %t, returned is %t, and %d real records came (%v)", shown, slices.Contains(a.Records, old), among(a.Records, real), a.Err)
	}
}

func TestAClaimThatIsNeverProvedHidesNobody(t *testing.T) {
	s := newScene(24)
	_, real := s.versions(2)
	s.hold(s.nodes, real...)
	newer := func(r record.Record) record.Version {
		return record.Version{Owner: r.Version().Owner, Seq: r.Seq() + 1}
	}
	// The liars' own records head the page, so those are asked for first.
	for _, liar := range s.nodes[:8] {
		s.spinOut(liar, []record.Version{newer(real[0])}, func(a *wire.Answer) { a.Others = append(a.Others, newer(real[1])) })
	}
	if a, _ := s.read(Query{}); among(a.Records, real) != len(real) {
		t.Errorf("%d real records came (%v)", among(a.Records, real), a.Err)
	}
}

func TestALinkThatDropsOneRoundOfFollowUpsLetsNoOldVersionThrough(t *testing.T) {
	for name, how := range map[string]func(*rpc.Inquiry){"lost": rpctest.Silent, "refused": rpctest.Always(&wire.Refusal{Reason: wire.Busy})} {
		s := newScene(24)
		_, real := s.versions(100)
		old, withdrawal := s.withdrawn()
		s.hold(s.nodes, append(slices.Clone(real), withdrawal)...)
		honest, back := s.nodes[0].Serve, s.Now().Add(2*rpctest.RoundTrip)
		serve(s.nodes, func(q *rpc.Inquiry) {
			if q.Body.(*wire.Get).Limit == 0 && s.Now().Before(back) {
				how(q)
			} else {
				honest(q)
			}
		})
		s.hold(s.nodes[:5], old)
		if a, _ := s.read(Query{}); slices.Contains(a.Records, old) {
			t.Errorf("when follow-ups are %s, the withdrawn record came", name)
		}
	}
}

func TestAPageOfLongRecordsTakesOneRequestForEach(t *testing.T) {
	s := newScene(24)
	var long []record.Record
	for _, owner := range s.Scatter(wire.MaxLimit, rpctest.Anywhere) {
		d := record.Draft{Key: key, Owner: owner.Key, Seq: record.SeqAt(s.Now()), Expires: s.Now().Add(time.Hour), Keep: s.Now().Add(time.Hour)}
		d.Addresses = slices.Repeat([][]byte{make([]byte, 190)}, 3)
		r, _ := d.Sign(owner.Env.Network, owner.Env.Keys)
		long = append(long, r)
	}
	s.hold(s.nodes, long...)
	followUps := 0
	tamper(s.nodes, func(get *wire.Get, a *wire.Answer) bool {
		if get.Limit == 0 {
			followUps++
		} else {
			a.Records = long[:1]
		}
		return true
	})
	if a, _ := s.read(Query{}); len(a.Records) != len(long) || followUps > len(long) {
		t.Errorf("%d records came after %d follow-ups (%v)", len(a.Records), followUps, a.Err)
	}
}
