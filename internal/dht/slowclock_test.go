//go:build !race

package dht

import (
	"slices"
	"testing"
	"time"
)

// slowOwner returns a stage whose owner has saved an offer, and then runs with a clock that peers accept though it is
// slow. The intent is to replace that offer, for less time than the clock is slow by.
func slowOwner(t *testing.T) (stage, Intent) {
	s := newStage(t)
	s.owner.save(offerAt(0, elsewhere, 1))
	s.owner.restartWithClock(-8 * time.Minute)
	s.run(15 * time.Second)
	in := offerAt(0, elsewhere, 2)
	in.Lifetime = 5 * time.Minute
	return s, in
}

func TestAnOfferForOnceHasItsLifetimeThoughItsOwnersClockIsSlow(t *testing.T) {
	for name, give := range map[string]func(*node, Intent){
		"call": func(n *node, in Intent) { n.save(in) },
		"list": func(n *node, in Intent) { n.handOver(in) },
	} {
		for _, then := range []time.Duration{-8 * time.Minute, 0} {
			t.Run(name+"/"+then.String(), func(t *testing.T) {
				s, in := slowOwner(t)
				give(s.owner, forOnce(in))
				s.settles(10*time.Second, 2)
				s.owner.restartWithClock(then)
				s.settles(4*time.Minute, 2)
				s.settles(time.Minute)
			})
		}
	}
}

func TestAShortOfferIsRenewedInTimeThoughItsOwnersClockIsSlow(t *testing.T) {
	s, in := slowOwner(t)
	first := s.owner.save(in)
	versions := map[uint64]bool{}
	for i := range 60 {
		if got := s.reader.ports(in.Key); !slices.Equal(got, []byte{2}) {
			t.Fatalf("after %v readers get %v", s.now.Sub(first.Issued()), got)
		}
		if i == 30 {
			s.owner.restartOn(s.owner.saved)
		}
		versions[s.owner.publisher.Latest(in.Key).Seq()] = true
		s.run(20 * time.Second)
	}
	if len(versions) > 12 {
		t.Errorf("it took %d versions for four lifetimes", len(versions))
	}
}
