package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/refusal"
)

func TestToken(t *testing.T) {
	const here, elsewhere = "127.0.0.1:50000", "192.0.2.7:50000"
	s := &Server{guard: door.Guard{Token: "sesame"}, open: make(chan struct{}), Refusals: refusal.NewLog("door", toldFor)}
	s.Open(methods{"GET": describe, "PUT": describe})

	for _, tt := range []struct {
		from, request, header string
		status                int
	}{
		{here, "GET http://localhost/v1/status", "", 200},
		{here, "GET http://rebound.example/v1/status", "", 401},
		{here, "GET http://[::ffff:7f00:1]:7400/v1/status", "", 401},
		{here, "GET http://proxy.example/v1/status", "Authorization: Bearer sesame", 200},
		{elsewhere, "GET http://localhost/v1/status", "", 401},
		{elsewhere, "GET http://nas/v1/status", "Authorization: Bearer sesam", 401},
		{elsewhere, "GET http://nas/v1/status", "Authorization: Bearer ", 401},
		{elsewhere, "GET http://nas/v1/status", "Cookie: token=sesame", 401},
		{elsewhere, "GET http://nas/v1/status", "Authorization: bearer sesame", 200},
		{elsewhere, "GET http://nas/v1/status", "Authorization: Basic a3VibzpzZXNhbWU=", 200},
		{elsewhere, "GET http://nas/announce?token=sesame", "", 200},
		{elsewhere, "PUT http://nas/v1/providers/x?token=sesame", "Origin: https://evil.example", 403},

		// A lookup tells another site's page who the visitor is, even if it cannot read the answer.
		{here, "GET http://localhost/routing/v1/providers/x", "Origin: https://evil.example", 403},
		{here, "GET http://localhost/v1/providers/x", "Sec-Fetch-Site: cross-site", 403},
		{here, "GET http://localhost/v1/providers/x", "Sec-Fetch-Site: same-site", 403},
		{here, "GET http://localhost/v1/providers/x", "Referer: https://evil.example/", 403},
		{here, "GET http://localhost/v1/providers/x", "Sec-Fetch-Site: same-origin", 200},
		{here, "GET http://localhost/routing/v1/providers/x?token=sesame", "Origin: https://friend.example", 200},
		{here, "GET http://localhost/", "Sec-Fetch-Site: cross-site", 200},

		// A proxy on this machine does not make a stranger local.
		{here, "GET http://localhost/v1/status", "X-Forwarded-For: 192.0.2.7", 401},
		{here, "GET http://localhost/v1/status", "Via: 1.1 proxy", 401},
		{here, "GET http://localhost/v1/status?token=sesame", "Forwarded: for=192.0.2.7", 200},

		// The page's own files are all that can be had without it.
		{elsewhere, "GET http://nas/", "", 200},
		{elsewhere, "GET http://nas/page/page.js", "", 200},
		{elsewhere, "GET http://nas/page/../v1/status", "", 401},
		{elsewhere, "PUT http://nas/", "", 401},
		{elsewhere, "PUT http://nas" + sample, "", 401},
	} {
		method, url, _ := strings.Cut(tt.request, " ")
		r, w := httptest.NewRequest(method, url, nil), httptest.NewRecorder()
		if name, value, ok := strings.Cut(tt.header, ": "); ok {
			r.Header.Set(name, value)
		}
		r.RemoteAddr = tt.from
		if s.serve(w, r); w.Code != tt.status || (w.Code == http.StatusUnauthorized) != (w.Header().Get("WWW-Authenticate") == "Bearer") {
			t.Errorf("%+v got %d, %v", tt, w.Code, w.Header())
		}
	}
	if got := s.Refusals.Tallies(); len(got) == 0 || got[0].Code != "token" {
		t.Errorf("the status would show the refusals %+v", got)
	}
}

func TestARedirectDoesNotMakeALookupOfAWithdrawal(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/moved" {
			send(w, Answer{Settled: true})
		} else {
			http.Redirect(w, r, "/moved", http.StatusMovedPermanently)
		}
	}))
	defer server.Close()
	key, _ := lanternway.KeyOf(strings.NewReader(""))
	if saved, err := NewClient(server.URL).Withdraw(t.Context(), key); err == nil {
		t.Errorf("got %+v", saved)
	}
}

func TestALongNameCostsNoOtherItsName(t *testing.T) {
	_, clients := startNetwork(t, 8)
	key, _ := lanternway.KeyOf(strings.NewReader(""))
	if err := clients[0].SetNames(t.Context(), map[lanternway.Key]string{key: strings.Repeat("é\xff", 3000)}); err != nil {
		t.Error(err)
	}
}
