package tracker

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway"
)

// An introducingNode counts its introductions.
type introducingNode struct {
	fakeNode
	introductions atomic.Int32
}

func (n *introducingNode) Introduce(context.Context, lanternway.PeerKey, lanternway.Key, lanternway.Program) error {
	n.introductions.Add(1)
	return nil
}

// A shutGate keeps every client's leases, and publishes none.
type shutGate struct{ openGate }

func (shutGate) Publishes(context.Context, string) bool { return false }

func TestWhoIsIntroducedAndWhoIsWarned(t *testing.T) {
	const first = starved + "&event=started"
	for name, c := range map[string]struct {
		reach         lanternway.Reach
		announce      string
		gate          Gate
		introductions int32
		warning       string
	}{
		"a download":            {lanternway.ByIntroduction, first, openGate{}, 6, ""},
		"a withheld client":     {lanternway.ByIntroduction, first, shutGate{}, 0, ""},
		"a seed":                {lanternway.ByIntroduction, "left=0", openGate{}, 0, ""},
		"open seeders":          {lanternway.Direct, first, openGate{}, 0, ""},
		"open ones give none":   {lanternway.Direct, starved, openGate{}, 6, ""},
		"closed ones give none": {lanternway.ByIntroduction, starved, openGate{}, 6, "forward the client's port"},
		"hopeless":              {lanternway.Unreachable, first, openGate{}, 0, "both your router and theirs"},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := &introducingNode{fakeNode: fakeNode{published: make(chan string, 100)}}
			for i := range 20 {
				node.knows(byte(1+i), fmt.Sprintf("/ip4/192.0.2.%d/tcp/1", 1+i))
				r := &node.answer.Records[i]
				r.Presence, r.Reach, r.Obstacle = lanternway.Online, c.reach, lanternway.BothRoutersChangePorts
			}
			tracker := newTracker(t, node)
			tracker.gate = c.gate
			r := ask(t, tracker, 0, c.announce)
			synctest.Wait()
			warned := strings.Contains(r.Warning, c.warning) && (r.Warning == "") == (c.warning == "")
			if got := node.introductions.Load(); got != c.introductions || !warned {
				t.Errorf("%s: %d introductions, and the warning %q", name, got, r.Warning)
			}
			time.Sleep(2 * lifetime)
		})
	}
}

// A desertedNode has only one owner who still answers.
type desertedNode struct {
	fakeNode
	met atomic.Bool
}

func (n *desertedNode) Introduce(_ context.Context, o lanternway.PeerKey, _ lanternway.Key, _ lanternway.Program) error {
	if o[0] != 1 {
		time.Sleep(5 * time.Second)
		return lanternway.ErrTimedOut
	}
	n.met.Store(true)
	return nil
}

func TestTheOneSeederThatIsLeftAmongEighteenIsIntroduced(t *testing.T) {
	for range 20 { // The order is drawn.
		synctest.Test(t, func(t *testing.T) {
			node := &desertedNode{fakeNode: fakeNode{published: make(chan string, 100)}}
			for i := range byte(18) {
				node.knows(1+i, fmt.Sprintf("/ip4/192.0.2.%d/tcp/1", 1+i))
			}
			ask(t, newTracker(t, node), 0, starved+"&event=started")
			time.Sleep(11 * time.Second)
			if !node.met.Load() {
				t.Error("it has not been called")
			}
			time.Sleep(2 * lifetime)
		})
	}
}

func TestOnlyAPublishedClientDialsItsCallers(t *testing.T) {
	for gate, want := range map[Gate]int{openGate{}: 30, shutGate{}: 0} {
		story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
			dialled, conversations := 0, 0
			tracker.gate = gate
			tracker.starved.introduce = func(_ context.Context, _ netip.AddrPort, _ string, peers []netip.AddrPort) error {
				time.Sleep(time.Second)
				dialled, conversations = dialled+len(peers), conversations+1
				return nil
			}
			ask(t, tracker, 0, "left=0")
			var callers []lanternway.Caller
			for i := range 60 { // Half are for a torrent that no client has.
				callers = append(callers, lanternway.Caller{Key: numbered(i % 2), Addr: netip.MustParseAddrPort("192.0.2.1:1")})
			}
			tracker.Answer(t.Context(), slices.Values(callers))
			if dialled != want || conversations > 2 {
				t.Errorf("with %T the client was told of %d callers in %d conversations", gate, dialled, conversations)
			}
		})
	}
}
