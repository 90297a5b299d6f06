package routing

import (
	"testing"

	"github.com/lanternway/lanternway/internal/dht/membership"
	"github.com/lanternway/lanternway/internal/keyspace"
)

func TestALopsidedSmallNetworkNeedsNoSaltedHomes(t *testing.T) {
	for _, c := range []struct {
		size    float64
		members keyspace.Distance
		dense   bool
	}{{50, 35, false}, {50, 42, true}, {500, 35, true}} {
		home := keyspace.Ball{Radius: keyspace.Radius(membership.HomeSize, c.size)}
		census := NewCensus(home)
		for i := range c.members {
			census.Admit(keyspace.Point(home.Radius / c.members * i))
		}
		dense := Writers.Capacity(census.Population) != AnyNumber
		if dense != c.dense {
			t.Errorf("%d of %v members in one home: dense is %t", c.members, c.size, dense)
		}
	}
}
