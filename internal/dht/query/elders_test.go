package query

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// These tests are of the promise that an update shows, although a crowd has come and its owner did not see that.

// updatedBeforeACrowd returns a scene in which only the key's own holders have the newer versions.
// The salted homes have the older, and so have 400 IDs that have just been listed.
func updatedBeforeACrowd(owners int) (s *scene, older, newer []record.Record) {
	s = newScene(denseSceneSize)
	older, newer = s.versions(owners)
	s.hold(s.nodes, older...)
	s.hold(s.holders(), newer...)
	crowd := s.place(400, membership.HomeSize)
	s.hold(crowd, older...)
	for _, node := range crowd {
		s.members.Admit(membershiptest.Announce(node))
	}
	return s, older, newer
}

// interrupt has nodes serve in another way for a time.
func (s *scene) interrupt(nodes []*rpctest.Node, span time.Duration, meanwhile func(*rpc.Inquiry)) {
	began := s.Now()
	for _, node := range nodes {
		usual := node.Serve
		node.Serve = func(q *rpc.Inquiry) {
			if s.Since(began) < span {
				meanwhile(q)
			} else {
				usual(q)
			}
		}
	}
}

func sayBusy(q *rpc.Inquiry) { q.Refuse(wire.Busy) }

func TestAnUpdateShowsBesideANewCrowdThoughItsHoldersCannotAnswerAtFirst(t *testing.T) {
	t.Parallel()
	for name, how := range map[string]func(*rpc.Inquiry){"busy": sayBusy, "silent": rpctest.Silent} {
		for _, replayers := range []int{0, 7} {
			s, older, newer := updatedBeforeACrowd(3)
			s.interrupt(s.holders(), 1500*time.Millisecond, how)
			s.hold(s.nodes[:replayers], older...)
			a, took := s.read(Query{})
			if among(a.Records, newer) != len(newer) || took > 5*time.Second {
				t.Errorf("with %s holders and %d replayers, %d records were up to date after %v (%v)",
					name, replayers, among(a.Records, newer), took, a.Err)
			}
		}
	}
}

func TestSaltedHomesDoNotSpeakForTheBusyHoldersBesideANewCrowd(t *testing.T) {
	t.Parallel()
	s, older, _ := updatedBeforeACrowd(3)
	serve(s.holders(), sayBusy)
	s.hold(s.nodes[:5], older...)
	if a, _ := s.read(Query{}); !errors.Is(a.Err, ErrTimedOut) {
		t.Errorf("%d old records came (%v)", among(a.Records, older), a.Err)
	}
}

func TestAKeyIsFoundBesideANewCrowdIfItsHoldersAreGoneOrLie(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*scene){
		"gone":                  func(s *scene) { serve(s.holders(), rpctest.Silent) },
		"liars who seem busy":   func(s *scene) { serve(s.nodes[:10], sayBusy) },
		"liars who keep silent": func(s *scene) { serve(s.nodes[:20], rpctest.Silent) },
	} {
		s, _, newer := updatedBeforeACrowd(3)
		s.hold(s.nodes, newer...)
		spoil(s)
		if a, took := s.read(Query{}); !slices.Equal(a.Records, newer) || took > 5*time.Second {
			t.Errorf("with holders that are %s, %d records came after %v (%v)", name, len(a.Records), took, a.Err)
		}
	}
}
