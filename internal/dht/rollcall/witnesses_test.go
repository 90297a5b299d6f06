package rollcall

import (
	"testing"

	"github.com/lanternway/lanternway/internal/dht/rpc"
	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/wire"
)

// Half of 32 honest members have lapsed beyond a partition. Four liars then join both sides, which hear the same.
func TestNewcomersWhoDenyBeingNewDoNotLiftASideOverTheBar(t *testing.T) {
	passes := func(isNew bool) bool {
		s := newScene(20)
		s.Restore(nil, 32)
		s.answer(20, wire.Pong{Short: true, Enrolled: 32})
		for _, liar := range s.members[:4] {
			liar.Serve = func(q *rpc.Inquiry) { q.Reply(&wire.Pong{New: isNew}) }
		}
		return s.passes(ToSave) && s.passesAs(Call{Bar: ToDeny, Witnesses: true})
	}
	if passes(true) {
		t.Fatal("honest newcomers lift a side over the bar")
	}
	knownbug.Shows(t, "lying-newcomers", passes(false), "each half of 32 members saves and denies, with four liars")
}
