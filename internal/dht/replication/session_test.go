package replication

import (
	"crypto/sha512"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/network"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/testseed"
	"github.com/lanternway/lanternway/internal/wire"
)

var start = time.Unix(1<<30, 0)

// unsigned spares the tests the signatures, which are the peer's to check.
type unsigned struct{ identity.Keyring }

func (unsigned) Sign(message []byte) identity.Signature { return sha512.Sum512(message) }

func version(key, owner, number int) wire.Store {
	d := record.Draft{Key: record.ProvidersOf(binary.BigEndian.AppendUint64(nil, uint64(key))), Seq: record.SeqAt(start) + uint64(number)}
	d.Expires, d.Keep = start.Add(time.Hour), start.Add(time.Hour)
	binary.BigEndian.PutUint64(d.Owner[:], uint64(owner))
	r, err := d.Sign(network.ID{}, unsigned{})
	if err != nil {
		panic(err)
	}
	return wire.Store{Record: r}
}

func put(v storage.View, s wire.Store) (wire.Place, bool) {
	held, changed, _ := v.Store.Put(start, storage.Copy{Record: s.Record, Point: s.Record.Key().Point(network.ID{}, 0)})
	return held.Place(), changed
}

// holding returns the view of a peer with one record under each of n keys.
func holding(n int) storage.View {
	all := keyspace.Ball{Radius: keyspace.Everywhere}
	v := storage.View{Store: storage.NewStore(1 << 30), Ours: all, Theirs: all, Clock: start}
	for key := range n {
		put(v, version(key, key, 0))
	}
	return v
}

// A neighbour answers a request, or returns nil.
type neighbour func(wire.Request) wire.Body

func honest(v storage.View) neighbour {
	return func(request wire.Request) wire.Body {
		if m, ok := request.(*wire.Compare); ok {
			return &wire.Compared{CaughtUp: true, Radius: v.Ours.Radius, Parts: v.Split(m.Scope.Span, m.Parts)}
		}
		m := request.(*wire.Pull)
		pulled, _ := v.Lacking(m.Scope.Span, m.Have, 1100)
		return pulled
	}
}

// reconcile runs a session in which each request takes 10 ms, and counts them.
func reconcile(ours storage.View, with neighbour) (outcome Outcome, requests int) {
	return finish(NewSession(start, ours, rand.New(rand.NewPCG(testseed.Mix(1), 2)), new(Pulls)), ours, with)
}

func finish(s *Session, ours storage.View, with neighbour) (outcome Outcome, requests int) {
	for ; ; requests++ {
		request := s.Next(start.Add(time.Duration(requests) * 10 * time.Millisecond))
		if request == nil {
			outcome, _ = s.Done()
			return outcome, requests
		}
		switch reply := with(request).(type) {
		case *wire.Compared:
			s.Compared(start, request.(*wire.Compare), reply)
		case *wire.Pulled:
			var last wire.Place
			news := 0
			for _, c := range reply.Copies {
				var changed bool
				if last, changed = put(ours, c); changed {
					news++
				}
			}
			s.Pulled(request.(*wire.Pull), reply.More, last, news)
		default:
			s.Failed(start, request)
		}
	}
}

func TestCostIsInProportionToTheDifference(t *testing.T) {
	t.Parallel()
	for _, held := range []int{0, 600, 10_000} {
		ours, theirs := holding(held), holding(held)
		for round, differ := range []int{0, 1, 10, 100, 1000} {
			// Half are new, and half are updates if there is anything to update.
			for i := range differ {
				put(theirs, version(i*(1-i%2*2), i, 1+round))
			}
			outcome, requests := reconcile(ours, honest(theirs))
			t.Logf("%d of %d differ: %d requests", differ, held, requests)
			if outcome.News != differ || outcome.Broken || requests > 1+4*differ {
				t.Errorf("%d of %d differ: %d requests came to %+v", differ, held, requests, outcome)
			}
		}
	}
}

func TestOneKeysOwnersAreSplitUpToo(t *testing.T) {
	t.Parallel()
	ours, theirs := holding(0), holding(0)
	for owner := range 5000 {
		put(ours, version(0, owner, 0))
		put(theirs, version(0, owner, owner/4999))
	}
	if outcome, requests := reconcile(ours, honest(theirs)); outcome.News != 1 || requests > 5 {
		t.Errorf("%d requests came to %+v", requests, outcome)
	}
}

// After a partition each is ahead in places, and a session may spend its credit
// on those. The other's session then clears them out of the way.
func TestNeighboursThatAreEachAheadAgreeAfterThreeSessions(t *testing.T) {
	t.Parallel()
	ours, theirs := holding(600), holding(600)
	for key := range 100 {
		put(ours, version(key, key, 1))
	}
	put(theirs, version(500, 500, 1))
	reconcile(ours, honest(theirs))
	reconcile(theirs, honest(ours))
	reconcile(ours, honest(theirs))
	if outcome, _ := reconcile(theirs, honest(ours)); outcome.Differed {
		t.Error("they still differ")
	}
}

func TestALiarCannotKeepASessionGoing(t *testing.T) {
	t.Parallel()
	dice, invented := rand.New(rand.NewPCG(3, 4)), 1000
	differs := func(pulled func() []wire.Store) neighbour {
		return func(request wire.Request) wire.Body {
			m, ok := request.(*wire.Compare)
			if !ok {
				return &wire.Pulled{More: true, Copies: pulled()}
			}
			reply := &wire.Compared{Radius: keyspace.Everywhere}
			for i := range keyspace.Point(m.Parts) {
				last := m.Scope.First.Point + (m.Scope.Last.Point-m.Scope.First.Point)/keyspace.Point(m.Parts)*(i+1)
				reply.Parts = append(reply.Parts, wire.Part{Last: wire.Place{Point: last}, Sum: dice.Uint64()})
			}
			return reply
		}
	}
	for name, c := range map[string]struct {
		liar neighbour
		most int
	}{
		"is silent":       {func(wire.Request) wire.Body { return nil }, 3},
		"shows nothing":   {differs(func() []wire.Store { return nil }), 24},
		"replays":         {differs(func() []wire.Store { return []wire.Store{version(1, 1, 0)} }), 24},
		"invents records": {differs(func() []wire.Store { invented++; return []wire.Store{version(invented, 0, 0)} }), int(maxTime/(10*time.Millisecond)) + 1},
	} {
		if outcome, requests := reconcile(holding(600), c.liar); requests > c.most {
			t.Errorf("a neighbour that %s cost %d requests, which came to %+v", name, requests, outcome)
		}
	}
}

func TestAPatientSessionFindsTheOneRecordOfANeighbourWhoIsBehind(t *testing.T) {
	t.Parallel()
	for key := 2000; key < 2020; key++ {
		ours, theirs := holding(1000), holding(800)
		put(theirs, version(key, key, 0))
		s := NewSession(start, ours, rand.New(rand.NewPCG(testseed.Mix(1), 2)), new(Pulls))
		s.BePatient()
		if outcome, _ := finish(s, ours, honest(theirs)); outcome.News != 1 {
			t.Errorf("key %d came to %+v", key, outcome)
		}
	}
}

// forged signs with whatever it is given. An owner can choose the start of its signatures by trying about 2^33 times.
type forged struct {
	identity.Keyring
	start uint64
}

func (f forged) Sign([]byte) (s identity.Signature) {
	binary.BigEndian.PutUint64(s[:], f.start)
	return s
}

func TestAnOwnerCannotMakeItsRecordPassForAnothers(t *testing.T) {
	t.Parallel()
	// The twin has the same stamp, or one that differs as much as its point does.
	for _, offsets := range []uint64{0, 1} {
		s := newScene(2)
		holders := s.settle(s.nodes)
		holders[0].give(s.record)
		point := keyOf(1).Point(s.Rules.ID(), 0)
		seq := s.record.Seq() ^ offsets*uint64(s.point^point)
		d := record.Draft{Key: keyOf(1), Seq: seq, Expires: s.record.Expires(), Keep: s.record.Keep()}
		twin, _ := d.Sign(s.Rules.ID(), forged{start: s.record.Digest()})
		_, _, _ = holders[1].server.Put(s.Now(), storage.Copy{Record: twin, Point: point})
		s.Advance(time.Minute)
		if !holders[1].has(s.record) {
			t.Error("repair does not bring the honest record")
		}
	}
}

func TestASessionThatWaitsForAnothersPullKeepsItsCredit(t *testing.T) {
	ours, holder, others := holding(0), honest(holding(6000)), Pulls{{Scope: wire.Scope{Span: wire.Everything}}}
	s := NewSession(start, ours, rand.New(rand.NewPCG(testseed.Mix(1), 2)), &others)
	finish(s, ours, holder)
	others, s.resume = nil, time.Time{}
	if o, _ := finish(s, ours, holder); o.News == 0 {
		t.Errorf("it has pulled nothing, and ends with %+v", o)
	}
}
