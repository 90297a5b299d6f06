package api

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
)

func TestPointers(t *testing.T) {
	net, clients := startNetwork(t, 9)
	owner, reader := clients[0], clients[1]
	name := "/v1/pointers/" + net.Nodes[0].Key().String() + "/releases/stable"
	ask(t, reader, "GET "+name, "").is(t, http.StatusNotFound)
	ask(t, reader, "GET /v1/pointers/releases", "").is(t, http.StatusBadRequest)
	for _, body := range []string{"", `{"value": 12}`, `{"value": "a", "addresses": []}`, `{"value": "a", "ttl_seconds": 0}`} {
		ask(t, owner, "PUT /v1/pointers/releases/stable", body).is(t, http.StatusBadRequest)
	}

	saved := ask(t, owner, "PUT /v1/pointers/releases%2Fstable", `{"value": "twelve"}`).is(t, http.StatusOK).body
	found := ask(t, reader, "GET "+name, "").is(t, http.StatusOK).body
	listed := ask(t, owner, "GET /v1/pointers", "").is(t, http.StatusOK).body
	checkDocument(t, "Pointer", saved)
	checkDocument(t, "Pointer", found)
	checkDocument(t, "Pointers", listed)
	got := decode[Pointer](t, found)
	if got.Value != "twelve" || got.Label != "releases/stable" {
		t.Errorf("it finds %s", found)
	}
	for _, rc := range decode[Pointer](t, saved).Receipts[:8] {
		if !rc.Verify(net.Network, got.Signed) {
			t.Errorf("the receipt of %v is for something else", rc.Peer)
		}
	}

	checkDocument(t, "Pointer", ask(t, owner, "DELETE /v1/pointers/releases/stable", "").is(t, http.StatusOK).body)
	ask(t, reader, "GET "+name, "").is(t, http.StatusNotFound)
}

func TestAClientChecksAPointersExpiryByTheNodesClock(t *testing.T) {
	now := time.Now().Add(-48 * time.Hour)
	for left, want := range map[time.Duration]error{time.Hour: nil, -time.Hour: lanternway.ErrTimedOut} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(timeHeader, now.Format(time.RFC3339Nano))
			send(w, Pointer{Expires: now.Add(left), Signed: []byte{1}})
		}))
		if _, err := NewClient(server.URL).FindPointer(t.Context(), lanternway.PeerKey{}, "a"); !errors.Is(err, want) {
			t.Errorf("with %v left it gives %v", left, err)
		}
		server.Close()
	}
}
