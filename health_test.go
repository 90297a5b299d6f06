package lanternway

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway/internal/dht/lookup"
)

func TestACheckIsGoodOnlyByARecentTestThatNothingHasPutInDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h healthCheck
		var tests atomic.Int32
		expect := func(takes time.Duration, outcome, want error, wantTests int32) {
			t.Helper()
			began := time.Now()
			got := h.check(t.Context(), func() error {
				tests.Add(1)
				time.Sleep(takes)
				return outcome
			})
			if !errors.Is(got, want) || tests.Load() != wantTests || time.Since(began) > fullWait {
				t.Fatalf("got %v after %d tests and %v, want %v after %d", got, tests.Load(), time.Since(began), want, wantTests)
			}
		}
		const quick, slow = time.Second, 8 * time.Second
		expect(quick, nil, nil, 1)
		time.Sleep(successLasts - time.Second)
		expect(quick, ErrNoPeers, nil, 1)

		h.doubt(lookup.NetworkSplit)
		split := h.trouble
		expect(slow, ErrNoPeers, split, 2)
		expect(slow, nil, split, 2)
		time.Sleep(slow - fullWait + time.Second)
		expect(quick, nil, ErrNoPeers, 2)

		time.Sleep(anyLasts)
		expect(0, nil, nil, 3)

		// A success of an hour ago says nothing.
		time.Sleep(time.Hour)
		expect(slow, ErrNoPeers, errTestPending, 4)
		time.Sleep(slow)
	})
}

func TestATestThatIsRefusedAsBusyEndsNoDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h healthCheck
		after := func(outcome error) error {
			time.Sleep(successLasts)
			return h.check(t.Context(), func() error { return outcome })
		}
		check(t, after(ErrBusy))
		h.doubt(lookup.NetworkSplit)
		expect(t, after(ErrBusy), ErrTimedOut)
		expect(t, after(ErrBusy), ErrTimedOut)
		check(t, after(nil))
		check(t, after(ErrBusy))
	})
}

func TestACheckFailsOnceMostMembersAreGone(t *testing.T) {
	t.Parallel()
	nodes := testnet(t, 12).Nodes
	eventually(t, "lookups work", func() bool { return nodes[0].CheckLookups(t.Context()) == nil })
	for _, n := range nodes[2:] {
		check(t, n.Close())
	}
	if _, err := nodes[0].Find(t.Context(), keyNamed(1), Query{}); !errors.Is(err, ErrTimedOut) {
		t.Fatalf("a lookup gives %v", err)
	}
	if err := nodes[0].CheckLookups(t.Context()); !errors.Is(err, ErrTimedOut) {
		t.Errorf("a lookup has timed out, and the check gives %v", err)
	}
}
