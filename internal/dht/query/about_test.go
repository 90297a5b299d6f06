package query

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/dht/membership/membershiptest"
	"github.com/lanternway/lanternway/internal/dht/rollcall"
	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/wire"
)

// A gateway's client takes an owner of whom a settled reading says nothing for one that has not withdrawn.
func TestAReadingAboutOwnersHasTheNewestVersionOfEach(t *testing.T) {
	for name, stage := range map[string]func(s *scene, older, newer []record.Record){
		"all are honest": func(*scene, []record.Record, []record.Record) {},
		"all but one replay": func(s *scene, older, _ []record.Record) {
			s.hold(s.nodes[1:], older...)
		},
		"all but one withhold": func(s *scene, _, _ []record.Record) { s.hold(s.nodes[1:]) },
		"the honest are catching up": func(s *scene, older, newer []record.Record) {
			s.hold(s.nodes[3:], older...)
			s.holdBehind(s.nodes[:3], newer...)
		},
		"seven are silent": func(s *scene, _, _ []record.Record) { serve(s.nodes[:7], rpctest.Silent) },
		"eleven are silent": func(s *scene, _, _ []record.Record) {
			s.Finder.Roll = rollcall.New(s.Finder.Env, s.Finder.Endpoint, s.members)
			s.Finder.Roll.Assume()
			serve(s.nodes[:11], rpctest.Silent)
		},
		"eleven bluff": func(s *scene, _, newer []record.Record) {
			serve(s.nodes[:11], func(q *rpc.Inquiry) {
				a := &wire.Answer{Replica: true}
				for _, r := range newer[:wire.MaxLimit] {
					a.Others = append(a.Others, record.Version{Owner: r.Version().Owner, Seq: r.Seq() + 1})
				}
				q.Reply(a)
			})
		},
		"a crowd replays": func(s *scene, older, _ []record.Record) {
			home := keyspace.Ball{Centre: key.Point(s.Finder.Env.Network, 0), Radius: s.members.Radius(membership.HomeSize)}
			crowd := s.Scatter(400, home)
			for _, sybil := range crowd {
				s.members.Admit(membershiptest.Announce(sybil))
			}
			s.hold(append(crowd, s.nodes[:40]...), older...)
		},
	} {
		for _, named := range []int{1, 7, wire.MaxLimit} {
			s := newScene(map[bool]int{false: 24, true: 3000}[name == "a crowd replays"])
			var older, newer []record.Record
			for i, owner := range s.Scatter(200, rpctest.Anywhere) {
				life := []time.Duration{-time.Minute, time.Hour}[i%2]
				older, newer = append(older, s.sign(owner, -time.Hour, time.Hour)), append(newer, s.sign(owner, -time.Minute, life))
			}
			s.hold(s.nodes, newer...)
			stage(s, older, newer)
			var q Query
			for _, r := range newer[:named] {
				q.About = append(q.About, r.Version().Owner)
			}
			a, _ := s.read(q)
			settled := (a.Err == nil || errors.Is(a.Err, ErrNotFound)) && !a.Unsure
			maySave := name == "eleven are silent" // They could have saved a withdrawal beyond a partition.
			if got := among(slices.Concat(a.Records, a.Dead), newer[:named]); settled == maySave || got != named {
				t.Errorf("when %s, %d of %d owners are up to date (%v, unsure: %t)", name, got, named, a.Err, a.Unsure)
			}
		}
	}
}
