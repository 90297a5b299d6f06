package api

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
)

func TestAClientChecksExpiryByTheNodesClock(t *testing.T) {
	for _, ahead := range []time.Duration{-48 * time.Hour, 0, 48 * time.Hour} {
		now := time.Now().Add(ahead)
		live, expired := Record{Seq: 1, Expires: now.Add(time.Hour)}, Record{Seq: 2, Expires: now.Add(-time.Hour)}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(timeHeader, time.Now().Add(ahead).Format(time.RFC3339Nano))
			if r.URL.Path == "/v1/providers/b" {
				send(w, Answer{Records: []Record{expired}, Settled: true})
				return
			}
			if r.URL.Path != lookupsPath {
				send(w, Answer{Records: []Record{expired, live}, Next: "more", Settled: true})
				return
			}
			w.Header().Set("Content-Type", "application/x-ndjson")
			send(w, Lookup{Index: 1, Status: 200, Records: []Record{expired}})
			send(w, Lookup{Index: 0, Status: 200, Records: []Record{expired, live}})
		}))
		c := NewClient(server.URL)
		if a, err := c.FindPeer(t.Context(), lanternway.PeerKey{}, Query{}); len(a.Records) != 1 || a.Records[0].Seq != 1 {
			t.Errorf("%v ahead, a lookup gives %+v, %v", ahead, a.Records, err)
		}
		var got [3]Lookup
		err := c.FindAll(t.Context(), []string{"a", "b", "c"}, Query{}, func(l Lookup) { got[l.Index] = l })
		if got[0].Status != 200 || len(got[0].Records) != 1 || got[1].Status != 504 || len(got[1].Records) > 0 {
			t.Errorf("%v ahead, a list gives %+v", ahead, got)
		}
		if !errors.Is(err, ErrNoNode) {
			t.Errorf("an answer that lacks a line gives %v", err)
		}
		server.Close()
	}
}

func TestAClientWaitsForALookupOfEachHashInALink(t *testing.T) {
	keys, c := make([]lanternway.Key, 8), NewClient("127.0.0.1:1")
	var allowed time.Duration
	c.HTTP.Transport = &http.Transport{Proxy: func(r *http.Request) (*url.URL, error) {
		deadline, _ := r.Context().Deadline()
		allowed = time.Until(deadline)
		return nil, errors.ErrUnsupported
	}}
	if _, err := c.FindContent(t.Context(), keys, Query{}); allowed < 80*time.Second {
		t.Errorf("it takes the node for hung after %v (%v)", allowed, err)
	}
}

func TestAClientAsksAgainForAnOwnerWhoseRecordHasExpiredOnItsWay(t *testing.T) {
	steady, renewed := Record{Expires: time.Now().Add(time.Hour)}, Record{Seq: 2, Expires: time.Now().Add(time.Hour)}
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		records := []Record{steady, renewed}
		if requests.Add(1)%2 == 1 {
			records[1] = Record{Seq: 1, Expires: time.Now().Add(-time.Second)}
		}
		if r.URL.Path != lookupsPath {
			send(w, Answer{Records: records, Settled: true})
			return
		}
		w.Header().Set("Content-Type", "application/x-ndjson")
		send(w, Lookup{Key: "a", Status: 200, Records: records})
	}))
	defer server.Close()
	c := NewClient(server.URL)
	var line Lookup
	if err := c.FindAll(t.Context(), []string{"a"}, Query{}, func(l Lookup) { line = l }); len(line.Records) != 2 {
		t.Errorf("a list gives %+v, %v", line, err)
	}
	if a, err := c.FindPeer(t.Context(), lanternway.PeerKey{}, Query{}); len(a.Records) != 2 {
		t.Errorf("a lookup gives %d records, %v", len(a.Records), err)
	}
}

// The node has stood still between the last check of its lookup and the write.
func TestALineOfAListLacksARecordThatExpiredWhileItWasPrepared(t *testing.T) {
	now := time.Now()
	live, expired := Record{Seq: 1, Expires: now.Add(time.Hour)}, Record{Seq: 2, Expires: now}
	for _, l := range []Lookup{
		{Status: 200, Records: []Record{expired, live}},
		{Status: 504, Reason: "holders_silent", Unconfirmed: []Record{expired, live}},
	} {
		w := httptest.NewRecorder()
		sendLine(w, l, func() time.Time { return now })
		got := decode[Lookup](t, w.Body.String())
		if got.Status != 504 || got.Reason == "" || len(got.Records) > 0 || len(got.Unconfirmed) != 1 || got.Unconfirmed[0].Seq != 1 {
			t.Errorf("it sent %s", w.Body)
		}
	}
}

func TestALineOfAListHasAReasonThoughTheNodesDiskHasFailed(t *testing.T) {
	if l := lookupFrom("key", lanternway.Lookup{Err: errors.New("the disk has stalled")}); l.Reason != "overloaded" {
		t.Errorf("the line is %+v", l)
	}
}
