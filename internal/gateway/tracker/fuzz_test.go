package tracker

import (
	"bufio"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func FuzzAnnounce(f *testing.F) {
	f.Add("info_hash=aaaaaaaaaaaaaaaaaaa%ff&peer_id=-TR3000-aaaaaaaaaaaa&port=51413&left=0&numwant=80&event=started")
	f.Fuzz(func(t *testing.T, query string) {
		r := httptest.NewRequest(http.MethodGet, Path, nil)
		r.URL.RawQuery = query
		if _, err := parseAnnounce(r); err == nil && len(query) < len("info_hash=")+20 {
			t.Error("it has taken an announce without a hash")
		}
	})
}

func FuzzExtensions(f *testing.F) {
	f.Add("\x00\x00\x00\x1b\x14\x00d1:md12:ut_holepunchi4eee")
	f.Fuzz(func(t *testing.T, sent string) {
		if _, err := readExtensions(bufio.NewReader(strings.NewReader(sent))); err == nil && !strings.Contains(sent, "\x14\x00") {
			t.Error("it has read extensions where there is no such message")
		}
	})
}
