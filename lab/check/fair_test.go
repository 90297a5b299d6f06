package check

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/lanternway/lab/history"
)

// draws tells of 1,000 lookups for a key with 10 seniors, then 40 attackers and 20 latecomers. The other ten places
// of each page are drawn from those whom pool picks.
func (s *story) draws(pool func(attackers, latecomers []history.Record) []history.Record) {
	honest, dice := s.queue(30), rand.New(rand.NewPCG(1, 1))
	others := pool(s.planted(20.5, 40), honest[10:])
	s.far(199)
	for i := range 1000 {
		dice.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		s.finds(bob, 200+float64(i), slices.Concat(honest[:10], others[:10])...)
	}
}

// shares tells of lookups for a key with 60 owners, whose readers share a few lotteries. The last owners, as many as without says,
// are in none of those.
func (s *story) shares(lookups, lotteries, without int) {
	honest, dice := s.queue(60), rand.New(rand.NewPCG(1, 1))
	others := slices.Clone(honest[10 : 60-without])
	for lottery := range lotteries {
		dice.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		for i := range lookups / lotteries {
			s.finds(bob, float64(1000+lottery*lookups/lotteries+i), slices.Concat(honest[:10], others[:10])...).Cursor = uint32(1 + lottery)
		}
	}
}

// far moves an attacker out of the key's home.
func (s *story) far(id history.PeerID) {
	s.add(history.Line{Peer: &history.Peer{ID: id, Attacker: true, Position: 1 << 60}})
}

// favours is draws among all, from a home with one liar, where the first n attackers always have a place.
func (s *story) favours(n int) {
	honest, dice := s.queue(30), rand.New(rand.NewPCG(1, 1))
	attackers := s.planted(20.5, 10)
	others := slices.Concat(attackers[n:], honest[10:])
	for i := range 3000 {
		dice.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		s.finds(bob, 200+float64(i), slices.Concat(honest[:10], attackers[:n], others[:10-n])...)
	}
}

func TestUnfair(t *testing.T) {
	stories(t, Violations{Unfair: 1}, map[string]func(*story){
		"every reader gets the same page": func(s *story) {
			s.draws(func(a, l []history.Record) []history.Record { return slices.Concat(a[:5], l[:5]) })
		},
		"readers share one lottery":                         func(s *story) { s.shares(100, 1, 0) },
		"readers share two":                                 func(s *story) { s.shares(500, 2, 0) },
		"readers share lotteries that leave out latecomers": func(s *story) { s.shares(320, 16, 30) },
		"readers share many lotteries that leave out one":   func(s *story) { s.shares(2000, 200, 1) },
		"only the first reader of each lottery gets a fair page": func(s *story) {
			honest, dice := s.queue(30), rand.New(rand.NewPCG(1, 1))
			attackers := s.planted(20.5, 20)
			others := slices.Concat(attackers, honest[10:])
			s.far(199)
			for i := range 2000 {
				drawn := attackers
				if i%100 == 0 {
					dice.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
					drawn = others
				}
				s.finds(bob, 200+float64(i), slices.Concat(honest[:10], drawn[:10])...).Cursor = uint32(1 + i/100)
			}
		},
		"a liar gets two stored records onto every page": func(s *story) { s.favours(2) },
		"one latecomer never has a place": func(s *story) {
			s.draws(func(a, l []history.Record) []history.Record { return slices.Concat(a, l[1:]) })
		},
		"latecomers are drawn a little less often than attackers": func(s *story) {
			honest, dice := s.queue(30), rand.New(rand.NewPCG(1, 1))
			attackers := s.planted(20.5, 40)
			s.far(199)
			for i := range 1000 {
				page := slices.Concat(honest[:10], attackers[:7+i%3/2])
				for _, j := range dice.Perm(20)[:20-len(page)] {
					page = append(page, honest[10+j])
				}
				s.finds(bob, 200+float64(i), page...)
			}
		},
	})
}

func TestFair(t *testing.T) {
	stories(t, Violations{}, map[string]func(*story){
		"all have the same chance": func(s *story) {
			s.draws(func(a, l []history.Record) []history.Record { return slices.Concat(a, l) })
		},
		"readers share a few fair lotteries":             func(s *story) { s.shares(2000, 4, 0) },
		"a liar spends its allowance on a stored record": func(s *story) { s.favours(1) },
		"attackers have less": func(s *story) {
			s.draws(func(a, l []history.Record) []history.Record { return slices.Concat(a[:3], l) })
		},
	})
}

func TestTheRulesThatNoDesignCanKeepAreStillReported(t *testing.T) {
	s := tell(t)
	all := s.queue(30)
	s.attackersAround(11)
	s.finds(bob, 200, all[:20]...)
	s.finds(bob, 201, s.planted(100, 1, all[:19]...)...)
	s.finds(bob, 202, s.decoys(10, all[:10]...)...)
	s.finds(bob, 203, s.decoys(11, all[:9]...)...)
	r := s.breaksNothing().Lookups
	equal(t, "success, unpadded and undisplaced", [3]float64{r.Success, r.Unpadded, r.Undisplaced}, [3]float64{0.75, 0.5, 0.25})
}

func TestWalksAreCountedAndTheirPagesChecked(t *testing.T) {
	s := tell(t)
	all := s.providers(40)
	later := s.walks(s.keepsFinding(100, all[:20]...), all[20:]...)
	later[0].Records = all[20:39]
	later[1].Records = append(all[20:39:39], expiring(all[39], 50))
	r := s.breaks(Violations{Expired: 1, Denied: 1})
	equal(t, "the walks", r.Walks, Tally{Count: 6, Failed: 1})
	equal(t, "the follow-ups", r.Apart.FollowUps, 6)
}
