package query

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestLiarsWhoPoseAsLaggingHideNoRecord(t *testing.T) {
	const gone = 4
	for home, liars := range map[int]int{24: 17, 32: 15, 42: 20, 60: 36} {
		s := withHomeOf(home)
		saved, _ := s.versions(1)
		s.hold(s.nodes[:home], saved...)
		serve(s.nodes[home-gone:home], rpctest.Silent)
		accomplice := s.nodes[len(s.nodes)-1:]
		serve(accomplice, rpctest.Silent)
		tamper(s.nodes[:liars], func(_ *wire.Get, a *wire.Answer) bool {
			a.Sources = []wire.Source{{Contact: rpctest.Contacts(accomplice)[0], Needed: true, Indispensable: true}}
			return true
		})
		s.Advance(2 * time.Minute)
		if a, took := s.read(Query{}); !slices.Equal(a.Records, saved) || took > 5*time.Second {
			t.Errorf("with %d liars of %d, %d records came after %v (%v)", liars, home, len(a.Records), took, a.Err)
		}
	}
}
