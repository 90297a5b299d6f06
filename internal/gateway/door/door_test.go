package door

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

// The node cannot tell these two histories apart, and they need different answers:
//
//  1. A user's script calls 127.0.0.1 without a token, as the README's curl does. It must be let in.
//  2. The user's forwarder, which only copies bytes as socat and ssh -R do, passes on the same request from a stranger.
//
// In both, a process of the user's connects by loopback and sends the same bytes. So the first decides, and the second is a
// stated limit. What can be told is refused: a forwarder that names itself, and a stranger who does not name localhost.
// No set-up of ours has such a forwarder, which TestAStrangerAtAContainersPortNeedsTheToken in interop shows.
func TestAForwarderOfTheUsersOwnCountsAsTheUser(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if (Guard{Token: "sesame"}).Admit(r) != nil {
			w.WriteHeader(http.StatusUnauthorized)
		}
	}))
	defer server.Close()
	forwarder, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer forwarder.Close()
	go func() {
		for {
			outer, err := forwarder.Accept()
			if err != nil {
				return
			}
			if inner, err := net.Dial("tcp", server.Listener.Addr().String()); err == nil {
				go io.Copy(inner, outer)
				io.Copy(outer, inner)
				inner.Close()
			}
			outer.Close()
		}
	}()
	for _, c := range []struct {
		host, via string
		want      int
	}{
		{"localhost:7400", "", http.StatusOK},
		{"home.example.org:7400", "", http.StatusUnauthorized},
		{"localhost:7400", "1.1 proxy", http.StatusUnauthorized},
	} {
		r, _ := http.NewRequest(http.MethodGet, "http://"+forwarder.Addr().String(), nil)
		r.Host, r.Close, r.Header["Via"] = c.host, true, []string{c.via}
		if response, err := new(http.Transport).RoundTrip(r); err != nil || response.StatusCode != c.want {
			t.Errorf("%+v got %v, %v", c, response, err)
		}
	}
}

func TestALinkThatAPageHasLoadedAheadIsNotTheUsersOwn(t *testing.T) {
	for purpose, admitted := range map[string]bool{"": true, "prefetch": false, "prefetch;prerender": false} {
		r := httptest.NewRequest(http.MethodGet, "http://localhost/v1/providers/x", nil)
		r.RemoteAddr, r.Header = "127.0.0.1:50000", http.Header{"Sec-Fetch-Site": {"none"}, "Sec-Purpose": {purpose}}
		if err := (Guard{}).Admit(r); (err == nil) != admitted {
			t.Errorf("with the purpose %q: %v", purpose, err)
		}
	}
}
