package rollcall

import (
	"testing"

	"github.com/lanternway/lanternway/internal/wire"
)

func TestPassingTheBarToSettleLiftsNoSuspicionOfAPartition(t *testing.T) {
	s := newScene(40)
	s.Assume()
	s.answer(20, wire.Pong{})
	if s.passes(ToDeny) || !s.passes(ToSettle) || !s.suspects {
		t.Errorf("with half of the members, it suspects a partition: %t", s.suspects)
	}
}
