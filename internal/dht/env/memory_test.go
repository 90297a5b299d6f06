package env

import (
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/network"
)

func TestOnlyABusyReaderRemembersManyMembersAndOnlyWhileItIs(t *testing.T) {
	rules := network.Rules{Puzzle: identity.Puzzle{MemoryKiB: 8}}
	e := New(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), rules, identity.ID{}, nil, [32]byte{}, nil)
	const members = 2*identity.UsualMemory + 100
	// checksOfASecondMeeting returns how many puzzles it takes to meet them all again.
	checksOfASecondMeeting := func() uint64 {
		var before uint64
		for range 2 {
			before = e.Checks.Puzzles
			for i := range members {
				e.IDOf(identity.Key{byte(i), byte(i >> 8)})
			}
		}
		return e.Checks.Puzzles - before
	}
	lookUp := func(perSecond int) {
		for range 120 * perSecond {
			e.NoteLookup()
			e.Advance(time.Second / time.Duration(perSecond))
		}
	}
	lookUp(40)
	if n := checksOfASecondMeeting(); n != members {
		t.Errorf("a modest reader made %d checks", n)
	}
	lookUp(60)
	if n := checksOfASecondMeeting(); n != 0 {
		t.Errorf("a busy reader made %d checks", n)
	}
	e.Advance(quietSpan)
	if n := checksOfASecondMeeting(); n != members {
		t.Errorf("a reader that was busy long ago made %d checks", n)
	}
}
