package cache

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// spoilers are a fifth of the peers, and owners of records so long that an answer has room for one.
type spoilers struct {
	*scene
	// versions has each of their owners' records, the oldest first.
	versions map[record.Tag][]record.Record
	claimed  int
}

// As holders they show the last owner whom they are asked about, in a version that is new to the asker and old to honest holders,
// and claim all the others. As caches they answer no follow-ups.
func newSpoilers(s *scene) *spoilers {
	l := &spoilers{scene: s, versions: map[record.Tag][]record.Record{}}
	for i := 0; i < size; i += 5 {
		honest := s.peers[i].Serve
		s.peers[i].Serve = func(q *rpc.Inquiry) {
			switch get, ok := q.Body.(*wire.Get); {
			case !ok || get.Limit > 0:
				honest(q)
			case !get.ToCache():
				l.spoil(q, get, honest)
			}
		}
	}
	return l
}

func (l *spoilers) spoil(q *rpc.Inquiry, get *wire.Get, honest func(*rpc.Inquiry)) {
	a := &wire.Answer{Replica: true}
	for _, have := range get.Have {
		versions := l.versions[have.Owner]
		if i := slices.IndexFunc(versions, func(r record.Record) bool { return r.Seq() > have.Seq }); i >= 0 && a.Records == nil {
			a.Records = versions[i : i+1]
		} else {
			a.Others = append(a.Others, record.Version{Owner: have.Owner, Seq: record.SeqAt(l.Now().Add(time.Minute))})
		}
	}
	if a.Records == nil {
		honest(q)
	} else {
		l.claimed += len(a.Others)
		q.Reply(a)
	}
}

// sign gives the holders an owner's next version.
func (l *spoilers) sign(owner *rpctest.Node, withdrawn bool) record.Record {
	d := record.Draft{Key: key, Owner: owner.Key, Seq: record.SeqAt(l.Now()), Expires: l.Now(), Keep: l.Now().Add(time.Hour), Withdrawn: withdrawn}
	if !withdrawn {
		d.Expires, d.Addresses = d.Keep, slices.Repeat([][]byte{bytes.Repeat([]byte{1}, 75)}, 8)
	}
	r, err := d.Sign(owner.Env.Network, owner.Env.Keys)
	if err != nil {
		panic(err)
	}
	l.fill(l.store, r)
	l.versions[r.Version().Owner] = append(l.versions[r.Version().Owner], r)
	return r
}

// The liars' owners come and go, so that caches which were filled at different times must ask the holders about each other's pages.
func TestLiarsWhoSpoilTheChecksOfOwnersOffThePageFailNoLookup(t *testing.T) {
	t.Parallel()
	s := newScene()
	_, lasting := s.provide(5)
	l := newSpoilers(s)
	s.Every(time.Second, s.Rand, func() {
		owner := s.Add(0)
		for i := range 15 {
			s.After(time.Duration(i)*time.Second, func() { l.sign(owner, i == 14) })
		}
	})
	s.crowd(70, 10*time.Second)
	began := s.Now()
	expectAll(t, s.crowd(70, 10*time.Second), lasting)
	if late := s.Since(began) - 10*time.Second; late > 5*time.Second || l.claimed == 0 {
		t.Errorf("the last answer took %v, and the liars made %d claims", late, l.claimed)
	}
}
