package tracker

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

func TestAStopThatWasGivenUpEndsOnlyWhatCameBeforeIt(t *testing.T) {
	for stopFirst, want := range map[bool]int{true: 1, false: 0} {
		story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
			gone, hangUp := context.WithCancel(t.Context())
			hangUp()
			stop := httptest.NewRequestWithContext(gone, http.MethodGet, Path+"?"+hash+"&port=6881&event=stopped", nil)
			start := httptest.NewRequest(http.MethodGet, Path+"?"+started, nil)
			if stopFirst {
				stop, start = door.Arrive(stop), door.Arrive(start)
			} else {
				start, stop = door.Arrive(start), door.Arrive(stop)
			}
			tracker.ServeHTTP(httptest.NewRecorder(), start)
			tracker.ServeHTTP(httptest.NewRecorder(), stop)
			if got := len(tracker.leases.Through(lease.Tracker)); got != want {
				t.Errorf("the stop came first: %t, and there are %d leases", stopFirst, got)
			}
		})
	}
}
