package lookup

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/wire"
)

func TestAnOrdinaryWalkSettlesCheaply(t *testing.T) {
	t.Parallel()
	const walks = 200
	asked := 0
	for seed := range uint64(4) {
		for n, i := newWorld(seed, 20_000), 0; i < walks/4; i++ {
			o := n.walk()
			if asked += len(o.Asked()); o.State() != Settled || o.fooled || o.Alarmed() || o.took > 2*time.Second {
				t.Fatalf("state %v after %v; fooled: %v; alarmed: %v", o.State(), o.took, o.fooled, o.Alarmed())
			}
		}
	}
	if asked > 50*walks {
		t.Errorf("a walk asks %d peers", asked/walks)
	}
}

// Cells that went to the nearest peer, and paths that were credited with whatever a
// liar showed, let each of these fool one walk in a hundred or more.
func TestShadowsDoNotFoolAWalk(t *testing.T) {
	for name, place := range map[string]layout{"beside": beside, "aloof": aloof} {
		for _, a := range []struct {
			ids     int
			density float64
		}{{4000, 0.4}, {4000, 0.8}, {100, 3}} {
			t.Run(fmt.Sprint(a.ids, " ", name, " at ", a.density), func(t *testing.T) {
				t.Parallel()
				n := newWorld(1, 20_000)
				n.attack(a.ids, a.density, place)
				for i := range 300 {
					if o := n.walk(); o.fooled || o.State() == Stuck && !o.Alarmed() {
						t.Fatalf("walk %d ended in state %v; fooled: %v", i, o.State(), o.fooled)
					}
				}
			})
		}
	}
}

// Honest peers vouch for nobody in a pack, so only liars' paths get there. Thinly spread
// IDs made those the majority, and the honest paths' warnings went unheeded.
func TestASiegeRaisesTheAlarm(t *testing.T) {
	for _, density := range []float64{0.7, 0.2} {
		n := newWorld(1, 50_000)
		n.boast = true
		n.attack(9600, density, aloof)
		n.attack(400, 10, aloof)
		for i := range 300 {
			if o := n.walk(); o.fooled {
				t.Fatalf("at %v, walk %d was fooled after asking %d peers", density, i, len(o.Asked()))
			}
		}
	}
}

func TestLongPathsSettle(t *testing.T) {
	t.Parallel()
	n := newWorld(1, 2_000_000)
	for i := range 10 {
		if o := n.walk(); o.State() != Settled || o.fooled {
			t.Errorf("walk %d ended in state %v after asking %d peers; fooled: %v", i, o.State(), len(o.Asked()), o.fooled)
		}
	}
}

func TestAWalkThatHearsNothingIsStuck(t *testing.T) {
	n := newWorld(1, 2000)
	n.mute = 1
	if o := n.walk(); o.State() == Settled {
		t.Errorf("it settled after asking %d peers", len(o.Asked()))
	}
}

func TestALiarsLeadsAreGivenUpOn(t *testing.T) {
	n := newWorld(1, 100)
	liar, now := n.mint(n.target^1<<63, true), time.Unix(1, 0)
	w := NewWalk(Plan{
		Target: n.target, Size: 1000, Radius: keyspace.Radius(28, 1000), Patience: time.Second, Paths: 16, Quorum: 10,
		Roots: func(int) []wire.Lead { return []wire.Lead{{Contact: *liar}} },
	})
	var madeUp []wire.Lead
	for i := range keyspace.K {
		madeUp = append(madeUp, wire.Lead{Contact: *n.mint(n.target^keyspace.Point(i+1), true)})
	}
	w.Heard(now, w.Next(now), Routed, Report{}, madeUp)
	for c := w.Next(now); c != nil; c = w.Next(now) {
		w.Heard(now, c, Impostor, Report{}, nil)
	}
	if spent := len(w.paths[0].members); spent > 3 || w.State() == Settled {
		t.Errorf("the path made %d requests, and the walk's state is %v", spent, w.State())
	}
}
