package door

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lanternway/lanternway/internal/knownbug"
)

// A forwarder that only copies bytes, as socat and ssh -R do, adds nothing by which a Guard could know it.
func TestAStrangerBehindAPlainForwarderNeedsTheToken(t *testing.T) {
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
		outer, err := forwarder.Accept()
		if err != nil {
			return
		}
		defer outer.Close()
		if inner, err := net.Dial("tcp", server.Listener.Addr().String()); err == nil {
			defer inner.Close()
			go io.Copy(inner, outer)
			io.Copy(outer, inner)
		}
	}()
	r, _ := http.NewRequest(http.MethodGet, "http://"+forwarder.Addr().String(), nil)
	r.Host, r.Close = "localhost:7400", true
	response, err := new(http.Transport).RoundTrip(r)
	if err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "N7", response.StatusCode == http.StatusOK, "a request that a local program has passed on was let in without the token")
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
