package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

// A node keeps a pointer that it could not save, and publishes it later.
func TestAModeratorTakesBackABlockWhosePublishHasFailed(t *testing.T) {
	var mu sync.Mutex
	var blocked []lanternway.PeerKey
	var pointer string
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		w.Header().Set("Content-Type", "application/json")
		var body api.Value
		if r.Method == http.MethodGet || json.NewDecoder(r.Body).Decode(&body) != nil {
			_ = json.NewEncoder(w).Encode(api.Blocked{Peers: append([]lanternway.PeerKey{}, blocked...)})
			return
		}
		pointer = *body.Value
		if len(blocked) == 0 {
			fmt.Fprint(w, `{"label": "banned", "signed": "AA=="}`)
			return
		}
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(http.StatusGatewayTimeout)
		fmt.Fprint(w, `{"type": "urn:lanternway:problem:timed-out", "status": 504}`)
	}))
	defer node.Close()

	m := &moderator{client: &client{Client: api.NewClient(node.URL)}, label: "banned"}
	for _, owners := range [][]lanternway.PeerKey{nil, {{1}}, nil} {
		mu.Lock()
		blocked = owners
		mu.Unlock()
		if err := m.publish(t.Context(), lanternway.PeerKey{}); (err != nil) != (owners != nil) {
			t.Fatalf("publishing %d owners gave %v", len(owners), err)
		}
	}
	mu.Lock()
	defer mu.Unlock()
	if strings.TrimSpace(pointer) != "blocked:" {
		t.Errorf("nobody is blocked, and the pointer has %q", pointer)
	}
}
