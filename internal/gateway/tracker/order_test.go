package tracker

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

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
			if got := len(tracker.leases.ByKey(lease.Tracker)); got != want {
				t.Errorf("the stop came first: %t, and there are %d leases", stopFirst, got)
			}
		})
	}
}

func TestTheLaterOfAStopAndAnAnnounceStandsWhicheverIsHandledFirst(t *testing.T) {
	for last, want := range map[string]int{"stopped": 0, "started": 1} {
		story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
			request := func(event string) *http.Request {
				return door.Arrive(httptest.NewRequest(http.MethodGet, Path+"?"+hash+"&port=6881&event="+event, nil))
			}
			earlier := request(map[string]string{"stopped": "started", "started": "stopped"}[last])
			tracker.ServeHTTP(httptest.NewRecorder(), request(last))
			reply := httptest.NewRecorder()
			if tracker.ServeHTTP(reply, earlier); reply.Header().Get("Connection") != "close" {
				t.Error("the connection is kept")
			}
			if got := len(tracker.leases.ByKey(lease.Tracker)); got != want {
				t.Errorf("the client has %s, and there are %d leases", last, got)
			}
		})
	}
}

// overdue is a context whose timer has yet to fire.
type overdue struct{ context.Context }

func (overdue) Deadline() (time.Time, bool) { return time.Unix(1, 0), true }

func TestADialThatTimesOutIsNoRefusal(t *testing.T) {
	if refuses(overdue{t.Context()}, netip.MustParseAddrPort("127.0.0.1:1")) {
		t.Error("the client is taken for gone")
	}
}

func TestAStopBetweenTwoAnnouncesEndsNothingWhicheverIsHandledFirst(t *testing.T) {
	story(t, func(t *testing.T, _ *fakeNode, tracker *Tracker) {
		var requests []*http.Request
		for _, event := range []string{"started", "stopped", "started"} {
			requests = append(requests, door.Arrive(httptest.NewRequest(http.MethodGet, Path+"?"+hash+"&port=6881&event="+event, nil)))
		}
		for _, i := range []int{2, 0, 1} {
			tracker.ServeHTTP(httptest.NewRecorder(), requests[i])
		}
		if len(tracker.leases.ByKey(lease.Tracker)) != 1 {
			t.Error("the lease has ended")
		}
	})
}
