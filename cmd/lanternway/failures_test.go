package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

func TestATimeOutHasItsExitCodeWhoeverNoticesIt(t *testing.T) {
	if code := exitCode(fmt.Errorf("%w: the records expired", lanternway.ErrTimedOut)); code != exitFailed {
		t.Errorf("it is %d", code)
	}
}

func TestFindWaitsForANodeThatIsStarting(t *testing.T) {
	t.Parallel()
	var tries atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if tries.Add(1) == 1 {
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprint(w, `{"type": "urn:lanternway:problem:starting", "status": 503, "detail": "still starting"}`)
			return
		}
		w.Header().Set("Content-Type", "application/x-ndjson")
		fmt.Fprint(w, `{"records": [{"expires": "2200-01-01T00:00:00Z"}], "settled": true}`)
	}))
	defer node.Close()
	if page, err := awaitItem(t.Context(), api.NewClient(node.URL), itemsOf("bafkqaaa")[0], api.Query{}); len(page.Records) != 1 {
		t.Errorf("it ends with %v", err)
	}
}

func TestNamesAreSentAgainIfTheNodeGoesAwayMeanwhile(t *testing.T) {
	t.Parallel()
	var tries atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/names" && tries.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprint(w, `{"publications": [], "names": {}}`)
	}))
	defer node.Close()
	b := &batch{job: &job{client: &client{Client: api.NewClient(node.URL)}, bar: newListProgress()}}
	if err := b.entrust(t.Context(), itemsOf(fmt.Sprintf("magnet:?xt=urn:btih:%040d&dn=film", 1)), false); err != nil || tries.Load() != 2 {
		t.Errorf("the names were sent %d times (%v)", tries.Load(), err)
	}
}

func TestFindMakesNoSecondLookupOnANodeThatIsCutOff(t *testing.T) {
	var tries atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		tries.Add(1)
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(http.StatusGatewayTimeout)
		fmt.Fprintf(w, `{"type": "urn:lanternway:problem:timed-out", "detail": "timed out: %v"}`, lanternway.ErrNoPeers)
	}))
	defer node.Close()
	_, err := findItem(t.Context(), api.NewClient(node.URL), itemsOf(fmt.Sprintf("%064d", 1))[0], api.Query{})
	if exitCode(err) != exitFailed || tries.Load() != 1 {
		t.Errorf("after %d lookups it ends with %v", tries.Load(), err)
	}
}
