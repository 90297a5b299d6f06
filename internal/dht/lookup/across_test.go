package lookup

import (
	"testing"

	"github.com/lanternway/lanternway/internal/dht/rpc/rpctest"
	"github.com/lanternway/lanternway/internal/keyspace"
	"github.com/lanternway/lanternway/internal/knownbug"
	"github.com/lanternway/lanternway/internal/wire"
)

// lookThroughBusyBridge makes a lookup in a divided home, whose only bridge turns every request away.
func lookThroughBusyBridge() result {
	s := newScene()
	s.across, s.bridges = []keyspace.Point{point ^ 1, point ^ 2}, s.Scatter(1, rpctest.Anywhere)
	serve(s.bridges, rpctest.Always(&wire.Refusal{Reason: wire.Busy}))
	return s.look()
}

// Any Sybils can announce addresses of the other IP version.
func TestSybilsWhoPoseAsAnotherIPVersionDoNotMakeLookupsFail(t *testing.T) {
	if r := lookThroughBusyBridge(); !r.settled || r.Unsure() {
		t.Error("the lookup does not go by the honest home")
	}
}

// The reader sees just what it does in the test above.
func TestWhatIsSavedInTheOtherIPVersionIsNotDeniedWhileItsBridgeIsBusy(t *testing.T) {
	r := lookThroughBusyBridge()
	knownbug.Shows(t, "R6", r.settled && !r.Unsure() && r.fetched == 0, "the lookup goes by the members of its own IP version alone")
}
