package meter

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"
)

func TestAgainstTheObviousWay(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	var m Meter
	var times []time.Duration
	last := map[netip.AddrPort]time.Duration{}
	for now := -10 * time.Minute; now < time.Hour; {
		now += time.Duration(dice.IntN(200)) * time.Millisecond
		if dice.IntN(2000) == 0 {
			now += time.Duration(dice.IntN(200)) * time.Second
		}
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{11, 0, byte(dice.IntN(100)), 1}), uint16(dice.IntN(10)))
		then, known := last[addr]
		known = known && now-then < Memory
		last[addr], times = now, append(times, now)
		for (now+time.Hour)/time.Second-(times[0]+time.Hour)/time.Second >= spanSeconds {
			times = times[1:]
		}

		if m.Knows(addr, now) != known {
			t.Fatalf("at %v: Knows is not %v", now, known)
		}
		if isNew, packets := m.Note(addr, now), m.Count(now); isNew == known || packets != len(times) {
			t.Fatalf("at %v: got %v, %d; want %v, %d", now, isNew, packets, !known, len(times))
		}
	}
}
