package publish

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/disk"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/dht/storage"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

const networkSize = 1 << 16

// spell makes members from letters, the closest to point 0 first and gap members' worth of space apart:
// s signed, S signed at the third try, r refused, l lied, and a digit was silent for so many tries.
func spell(letters string, gap int) (members []*lookup.Peer) {
	rounds := 0
	for i, letter := range letters {
		p := &lookup.Peer{Tries: 1, Replica: letter == 's' || letter == 'S'}
		p.Contact.Position = keyspace.Point(keyspace.Radius(float64((i+1)*gap), networkSize))
		p.Outcome = map[rune]lookup.Outcome{'s': lookup.Held, 'S': lookup.Held, 'r': lookup.Refused, 'l': lookup.Lied}[letter]
		if letter == 'S' {
			p.Tries = 3
		} else if p.Outcome == lookup.Unasked {
			p.Outcome, p.Tries = lookup.Silent, int(letter-'0')
		}
		members, rounds = append(members, p), max(rounds, p.Tries)
	}
	for _, p := range members {
		p.Prompt = p.Replied() && p.Tries < rounds
	}
	return members
}

func TestThoseWhoMayBeReachableAndCloserThanTheQuorumArePassedOver(t *testing.T) {
	const quorum = "ssssssss"
	many := strings.Repeat
	for name, c := range map[string]struct {
		letters     string
		least, most float64
	}{
		"the closest signed":           {quorum + "rrrrrrrrrrrrrrrr", 0, 0},
		"closer members refused":       {"rrrrrssssrrrrssss", 9, 9},
		"closer members lied":          {many("l", 16) + quorum, 0, 0},
		"silence after one try":        {many("1", 16) + many("s", 16), 16, 16},
		"silence on a clean link":      {many("3", 16) + many("s", 16), 0.1, maxPassed},
		"silence after two tries":      {many("2", 16) + many("s", 16), 16, 16},
		"silence on a lossy link":      {many("3", 16) + many("sssS", 4), 16, 16},
		"long silence on a lossy link": {many("9", 16) + many("sssS", 4), 1, maxPassed},
		"the rings were asked too":     {many("r", 30) + quorum + many("r", 82), 30, 30},
	} {
		if passed, signed := passedOver(spell(c.letters, 1), 0, networkSize, false, false); !signed || passed < c.least || passed > c.most {
			t.Errorf("%s: %.1f were passed over", name, passed)
		}
	}
	// The same members, but in a network so much smaller that all of them stand in the home.
	// They are reachable whoever runs them, so the signers are not among the closest 20.
	if passed, _ := passedOver(spell(many("r", 30)+quorum+many("r", 82), 1), 0, networkSize/6, false, false); passed != 30 {
		t.Errorf("far more refused than a home has: %.1f were passed over", passed)
	}
	if passed, _ := passedOver(spell(many("1", 30)+quorum+many("r", 82), 1), 0, networkSize/6, false, false); passed != 6 {
		t.Errorf("far more were silent than a home has: %.1f were passed over", passed)
	}
	if _, signed := passedOver(spell("sssssssrrl1", 1), 0, networkSize, false, false); signed {
		t.Error("seven are a quorum")
	}
}

func TestInACrowdThoseWhoWereNotAskedArePassedOverToo(t *testing.T) {
	// The last signer stands where 24 honest members should be closer.
	if passed, _ := passedOver(spell("ssssssss", 3), 0, networkSize, true, false); math.Round(passed) < 24 {
		t.Errorf("%.1f were passed over", passed)
	}
}

func TestNamingMembersAtManyAddressesDoesNotMakeAHomeLookDense(t *testing.T) {
	members := spell(strings.Repeat("r", 13)+"ssssssss1", 1)
	for range 100 {
		members = append(members, new(*members[len(members)-1]))
	}
	if passed, _ := passedOver(members, 0, networkSize, false, false); passed != 13 {
		t.Errorf("%.1f of 13 were passed over", passed)
	}
}

func TestEightSignersDoNotSaveARecordWhileTheRestOfTheHomeCatchesUp(t *testing.T) {
	s := newScene()
	serve(s.holders[record.Quorum:], rpctest.Always(&wire.Refusal{Reason: wire.CatchingUp}))
	if o := s.publish(offering()); o.Err == nil {
		t.Error("it was saved")
	}
	s.behave(s.holders[record.Quorum : record.Quorum+2])
	if o := s.publish(offering()); o.Err != nil {
		t.Errorf("with ten signers: %v", o.Err)
	}
}

func TestSevenListersCannotStrikeOutAMemberWhileNineAreSilent(t *testing.T) {
	honest := &wire.Located{Members: []wire.Prefix{1}}
	lists := slices.Concat(slices.Repeat([]*wire.Located{honest}, 4), slices.Repeat([]*wire.Located{{}}, 7))
	if len(agreedList(lists, 20).Members) == 0 {
		t.Error("it was struck out")
	}
}

func TestEightWhoMayAllBeLiarsDoNotSaveARecordWhileTheRestAreAway(t *testing.T) {
	s := newSceneOf(40)
	var away []*rpctest.Node
	for group := range slices.Chunk(s.holders, 5) {
		away = append(away, group[1:]...)
	}
	s.lose(away)
	if o := s.publish(offering()); !errors.Is(o.Err, errMayAllLie) || !errors.Is(o.Err, ErrFewHolders) {
		t.Errorf("with a fifth of the listed members, the call ended with %v", o.Err)
	}
	s.behave(away)
	s.lose(nil)
	s.Advance(time.Minute)
	s.Review(func() int { return len(s.holders) })
	if s.Advance(rpc.ReplyWait); s.Totals().Unsaved > 0 {
		t.Error("it is not saved once the others are back")
	}
}

func TestMembersWhoseDisksAreSlowAreNotTakenForGone(t *testing.T) {
	for _, stall := range []time.Duration{time.Second, 1500 * time.Millisecond, 2 * time.Second, time.Hour} {
		s := newSceneOf(9)
		began := s.env.Now()
		for _, node := range s.holders[5:] {
			journal := disk.NewJournal(node.Env, new([]disk.Entry))
			server, usual := storage.NewServer(node.Env, node.Endpoint, journal, 1<<20), node.Serve
			node.Serve = func(q *rpc.Inquiry) {
				if store, ok := q.Body.(*wire.Store); ok {
					server.ServeStore(q, store, func(keyspace.Point) storage.Duty { return storage.Replica })
				} else {
					usual(q)
				}
			}
			node.Env.After(stall, func() { journal.Synced(journal.Written() - journal.Durable()) })
		}
		o := s.publish(offering())
		took, want := s.env.Since(began), error(nil)
		if stall > rpc.ReplyWait {
			want = ErrFewHolders
		}
		if t.Logf("a stall of %v took %v", stall, took); !errors.Is(o.Err, want) || took > 3*time.Second {
			t.Errorf("a stall of %v: %v", stall, o.Err)
		}
	}
}
