package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func FuzzReadLookups(f *testing.F) {
	f.Add(`{"keys": ["bafkqaaa", "magnet:?xt=urn:btih:c12fe1c06bba254a9dc9f519b335aa7c1367a88a"]}`)
	f.Fuzz(func(t *testing.T, body string) {
		texts, list, err := readLookups(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)))
		if err == nil && (len(list) == 0 || len(list) != len(texts)) {
			t.Errorf("it has %d keys for %d texts", len(list), len(texts))
		}
	})
}
