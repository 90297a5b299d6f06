package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

func TestAnInfoHashIsFoundThoughItsDigitsTimeOutAsAFilesHash(t *testing.T) {
	it := itemsOf(strings.Repeat("ab", 32))[0].hashed()
	torrent, ok := it.asInfoHash()
	if !ok {
		t.Fatal("it is no info hash")
	}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if key, _ := lanternway.ParseKey(path.Base(r.URL.Path)); key == torrent {
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprint(w, `{"settled": true, "records": [{"expires": "2200-01-01T00:00:00Z"}]}`)
			return
		}
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(http.StatusGatewayTimeout)
		fmt.Fprint(w, `{"type": "urn:lanternway:problem:timed-out", "status": 504}`)
	}))
	defer node.Close()
	if answer, err := findItem(t.Context(), api.NewClient(node.URL), it, api.Query{}); len(answer.Records) != 1 {
		t.Errorf("it found %d records (%v)", len(answer.Records), err)
	}
}
