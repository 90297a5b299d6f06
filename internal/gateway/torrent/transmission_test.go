package torrent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"
)

const announceAt = "http://127.0.0.1:7400/announce"

func attachTo(t *testing.T, rpc http.HandlerFunc) error {
	server := httptest.NewServer(rpc)
	defer server.Close()
	at, _ := url.Parse(server.URL)
	_, err := Attach(t.Context(), Transmission(Remote{URL: *at}), announceAt, nil, ignoreNames)
	return err
}

// This Transmission takes a new session ID after each call, and like 4.0.0 has no two URLs that differ in their query.
func TestAMagnetLinkIsAttachedAgainThroughNewSessions(t *testing.T) {
	calls, has := 0, announceAt+"?unread=1"
	err := attachTo(t, func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set(sessionHeader, fmt.Sprint(calls)); r.Header.Get(sessionHeader) != fmt.Sprint(calls) {
			w.WriteHeader(http.StatusConflict)
			return
		}
		var call struct {
			Arguments struct {
				TrackerAdd    []string
				TrackerRemove []int
			}
		}
		json.NewDecoder(r.Body).Decode(&call)
		result := "success"
		switch calls++; {
		case call.Arguments.TrackerRemove != nil:
			has = ""
		case call.Arguments.TrackerAdd != nil && has != "":
			result = "error setting announce list"
		case call.Arguments.TrackerAdd != nil:
			has = call.Arguments.TrackerAdd[0]
		}
		fmt.Fprintf(w, `{"result": %q, "arguments": {"torrents": [{"metadataPercentComplete": 1, "trackers": [{"announce": %q}]}]}}`, result, has)
	})
	if err != nil || has != announceAt {
		t.Errorf("the torrent has %q: %v", has, err)
	}
}

func TestARefusalThatIsNotOfTheLoginIsQuoted(t *testing.T) {
	for _, c := range []struct {
		status     int
		body, want string
	}{
		{403, "<h1>403: Forbidden</h1><p>See the <tt>rpc-whitelist</tt> entry.</p>", "See the rpc-whitelist entry."},
		{421, "<p>Add the hostname to rpc-host-whitelist.</p>", "rpc-host-whitelist"},
		{403, "Forbidden", ""},
		{401, "<h1>401: Unauthorized</h1>", ""},
	} {
		err := attachTo(t, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, c.body, c.status) })
		if errors.Is(err, ErrLogin) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%d %s gives %v", c.status, c.body, err)
		}
	}
}

func TestAClientThatHangsIsSaidTo(t *testing.T) {
	for _, beginsToAnswer := range []bool{false, true} {
		over := make(chan struct{})
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if beginsToAnswer {
				w.(http.Flusher).Flush()
			}
			<-over
		}))
		at, _ := url.Parse(server.URL)
		for _, client := range []Client{Transmission(Remote{URL: *at}), QBittorrent(Remote{URL: *at})} {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			if _, err := Attach(ctx, client, server.URL, nil, ignoreNames); err == nil || !strings.Contains(err.Error(), "paused, busy or stuck") {
				t.Errorf("%T: %v", client, err)
			}
			cancel()
		}
		close(over)
		server.Close()
	}
}
