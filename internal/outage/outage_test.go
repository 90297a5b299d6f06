package outage

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/wire"
)

var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func contact(i int) wire.Contact { return wire.Contact{ID: identity.ID{Key: identity.Key{byte(i)}}} }

func TestNeighboursWhoLeaveTogetherAreNotChurn(t *testing.T) {
	for gap, want := range map[time.Duration]int{time.Second: 11, lately / 5: 0} {
		var (
			m    Memory
			lost []wire.Contact
		)
		for i := range 11 {
			lost = m.Drop(epoch.Add(time.Duration(i)*gap), contact(i), 50)
		}
		if len(lost) != want {
			t.Errorf("%d are lost of those who left %v apart", len(lost), gap)
		}
	}
}

func TestTheLostAreBoundedAndTriedLessUntilTheyAreGivenUp(t *testing.T) {
	var m Memory
	random := rand.New(rand.NewPCG(1, 1))
	for i := range 2 * MaxLost {
		m.Lose(epoch, contact(i), random)
	}
	if len(m.Lost()) != MaxLost || !m.Find(contact(2*MaxLost-1).Key) {
		t.Errorf("%d are kept, or the latest is not", len(m.Lost()))
	}
	if m.End(1, MaxLost) || !m.End(MaxLost/2, MaxLost) {
		t.Error("it takes the wrong number to end the outage")
	}
	keen, later, last := m.Tick(epoch), m.Tick(epoch.Add(keenFor)), m.Tick(epoch.Add(lostFor))
	if keen <= later || later == 0 || last != 0 || len(m.Lost()) != 0 {
		t.Errorf("the tries go %d, %d, %d", keen, later, last)
	}
}
