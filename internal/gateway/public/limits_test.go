package public

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/public/publictest"
	"github.com/lanternway/lanternway/internal/via"
)

func from(address string, forwarded ...string) func(*http.Request) {
	return func(r *http.Request) {
		r.RemoteAddr, r.Header["X-Forwarded-For"] = net.JoinHostPort(address, "1234"), forwarded
	}
}

func TestAVisitorIsOneAddressOrOneIPv6Subnet(t *testing.T) {
	proxies := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}
	for name, c := range map[string]struct{ flooder, same, other func(*http.Request) }{
		"IPv4":   {from("192.0.2.1"), from("::ffff:192.0.2.1"), from("192.0.2.2")},
		"IPv6":   {from("2001:db8::1"), from("2001:db8::ffff:2"), from("2001:db8:0:1::1")},
		"forged": {from("192.0.2.1", "192.0.2.8"), from("192.0.2.1", "192.0.2.9"), from("192.0.2.8")},
		"proxied": {
			from("10.0.0.1", "192.0.2.2, 192.0.2.1"), from("10.0.0.2", "192.0.2.3", "192.0.2.1:5, 10.0.0.1"),
			from("10.0.0.1", "192.0.2.2"),
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, served := New(offering(), Policy{Rate: 3, Proxies: proxies}), 0
			for began := time.Now(); time.Now().Equal(began); { // A refusal takes time.
				if get(g, providers, c.flooder).Code == http.StatusOK {
					served++
				}
			}
			get(g, providers, c.flooder)
			same, other := get(g, providers, c.same), get(g, providers, c.other)
			if served != 30 || same.Code != 429 || same.Header().Get("Retry-After") == "" || other.Code != 200 {
				t.Fatalf("%s: %d were served, and then came %d and %d", name, served, same.Code, other.Code)
			}
			if time.Sleep(refusalWait); get(g, providers+"?limit=60", c.same).Code != 200 || get(g, "/", c.same).Code != 429 {
				t.Fatalf("%s: three pages do not cost a second", name)
			}
		})
	}
}

func TestOneVisitorCannotFillTheNodesQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := &publictest.Node{Before: func(context.Context) error {
			time.Sleep(time.Second)
			return lanternway.ErrNotFound
		}}
		g := New(node, Policy{Rate: DefaultRate})
		var flood sync.WaitGroup
		for i := range 1000 {
			flood.Go(func() { get(g, fmt.Sprintf("/v1/providers/%040x", i), from("192.0.2.1")) })
		}
		synctest.Wait()
		began := time.Now()
		if n := node.Lookups.Load(); n != lookingEach {
			t.Errorf("the node works on %d of its lookups", n)
		}
		if w := get(g, providers, from("192.0.2.2")); w.Code != http.StatusNotFound || time.Since(began) != time.Second {
			t.Errorf("another visitor gets %d after %v", w.Code, time.Since(began))
		}
		flood.Wait()
	})
}

func listOf(keys int) string {
	texts := make([]string, keys)
	for i := range texts {
		texts[i] = fmt.Sprintf(`"%040x"`, i)
	}
	return `{"keys": [` + strings.Join(texts, ",") + `]}`
}

func TestAListGoesAtItsVisitorsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		w := call(New(offering(), Policy{Rate: 10}), "POST", "/v1/lookups", listOf(300))
		if lines := strings.Count(w.Body.String(), `"status":404`); lines != 300 || time.Since(began) < 20*time.Second {
			t.Fatalf("%d lines came in %v", lines, time.Since(began))
		}
	})
}

func TestRequestsThatAreRefused(t *testing.T) {
	node := offering()
	g := New(node, Policy{})
	for _, c := range []struct {
		status     int
		path, body string
	}{
		{403, providers + "?watch=true", ""},
		{403, "/v1/pointers/" + owner.Key.String() + "/a?watch=1", ""},
		{403, providers + "?explain=true", ""},
		{403, "/v1/lookups?explain=true", listOf(1)},
		{400, providers + "?limit=101", ""},
		{400, "/v1/providers/abc", ""},
		{400, via.Path + key.String() + "?owners=" + strings.Repeat("1,", 20) + "1", ""},
		{400, "/v1/lookups", listOf(maxList + 1)},
		{400, "/v1/lookups", listOf(1) + strings.Repeat(" ", maxListBody)},
	} {
		method := "GET"
		if c.body != "" {
			method = "POST"
		}
		if w := call(g, method, c.path, c.body); w.Code != c.status || w.Header().Get("Access-Control-Allow-Origin") != "*" {
			t.Errorf("%s: got %d: %s", c.path, w.Code, w.Body)
		}
	}
	if node.Lookups.Load() > 0 {
		t.Error("the node has been asked")
	}
}

func TestAFailureSaysNothingOfTheNode(t *testing.T) {
	full := fmt.Errorf("%w: /home/secret/store is full", lanternway.ErrDisk)
	g := New(&publictest.Node{Before: func(context.Context) error { return full }}, Policy{})
	for _, w := range []*httptest.ResponseRecorder{
		get(g, providers), get(g, "/routing/v1/providers/bafkqaaa"), call(g, "POST", "/v1/lookups", listOf(1)),
	} {
		if body := w.Body.String(); strings.Contains(body, "secret") || !strings.Contains(body, errUnavailable.Error()) {
			t.Errorf("got %s", body)
		}
	}
}

func listen(t *testing.T, cfg Config) *Server {
	cfg.Addr, cfg.Logger = "127.0.0.1:0", slog.New(slog.DiscardHandler)
	s, err := Listen(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	s.Serve(offering())
	return s
}

func TestSlowAndOversizedRequestsLeaveOthersServed(t *testing.T) {
	t.Parallel()
	s := listen(t, Config{Policy: Policy{Rate: DefaultRate}})
	flooder := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	var slow []net.Conn
	began := time.Now()
	for i := range 4 * connectionsEach {
		conn, err := flooder.Dial("tcp", s.listener.Addr().String())
		if err != nil && i == 0 {
			t.Skip("this system has no second loopback address")
		} else if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		io.WriteString(conn, []string{"GET / HT", "POST /v1/lookups HTTP/1.1\r\nHost: a\r\nContent-Length: 99\r\n\r\n{"}[i%2])
		slow = append(slow, conn)
	}
	for path, want := range map[string]int{providers: 200, providers + strings.Repeat("0", 20<<10): 431} {
		if response, err := http.Get(s.URL() + path); err != nil || response.StatusCode != want {
			t.Fatal(response, err)
		}
	}
	greedy := http.Client{Transport: &http.Transport{DialContext: flooder.DialContext}}
	if response, err := greedy.Get(s.URL() + providers); err == nil && time.Since(began) < s.http.ReadHeaderTimeout {
		t.Errorf("an address with %d connections got another: %s", connectionsEach, response.Status)
	}
	for _, conn := range slow {
		conn.SetReadDeadline(time.Now().Add(2 * time.Minute))
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("a slow request is never ended")
		}
	}
}

func TestOneAddressCannotOpenConnectionsWithoutEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		door, entered := paced{visitors: newVisitors(Policy{Rate: 1})}, 0
		flooder := netip.MustParseAddr("192.0.2.1")
		for range 1000 {
			if door.mayDial(flooder) {
				entered++
			}
		}
		if entered != connectionsEach+2*burstSeconds || !door.mayDial(netip.MustParseAddr("192.0.2.2")) {
			t.Fatalf("it has opened %d, or has kept another out", entered)
		}
	})
}

func TestTLSKeepsItsCertificateWhileTheFilesAreBroken(t *testing.T) {
	donor := httptest.NewTLSServer(nil)
	donor.Close()
	secret, _ := x509.MarshalPKCS8PrivateKey(donor.TLS.Certificates[0].PrivateKey)
	cfg := Config{CertFile: filepath.Join(t.TempDir(), "cert"), KeyFile: filepath.Join(t.TempDir(), "key")}
	if _, err := Listen(cfg); !errors.Is(err, lanternway.ErrInvalid) {
		t.Fatalf("without its files: %v", err)
	}
	os.WriteFile(cfg.CertFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: donor.Certificate().Raw}), 0o600)
	os.WriteFile(cfg.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600)
	s, roots := listen(t, cfg), x509.NewCertPool()
	roots.AddCert(donor.Certificate())
	for range 2 {
		transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
		response, err := (&http.Client{Transport: transport}).Get(s.URL() + providers)
		if err != nil || response.StatusCode != http.StatusOK || response.ProtoMajor != 2 {
			t.Fatal(response, err)
		}
		response.Body.Close()
		transport.CloseIdleConnections()
		os.Remove(cfg.KeyFile)
		s.mu.Lock()
		s.read = time.Time{}
		s.mu.Unlock()
	}
}

func FuzzRequest(f *testing.F) {
	for _, path := range []string{
		providers + "?limit=3&online=true", "/v1/peers/" + owner.Key.String(), "/v1/pointers/" + owner.Key.String() + "/a",
		via.Path + key.String() + "?salt=1&after=2", "/routing/v1/providers/bafkqaaa", "/v1/lookups", "/",
	} {
		f.Add(path, "192.0.2.1, [::1]:2", listOf(2))
	}
	node := offering()
	f.Fuzz(func(t *testing.T, path, forwarded, body string) {
		for _, method := range []string{"GET", "POST"} {
			r, err := http.NewRequest(method, "http://gateway"+path, strings.NewReader(body))
			if err != nil || strings.Contains(r.URL.Path, "/ipns/") {
				return
			}
			from("10.0.0.1", forwarded)(r)
			w := httptest.NewRecorder()
			New(node, Policy{Rate: 1000, Proxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}}).ServeHTTP(w, r)
			if w.Header().Get("Access-Control-Allow-Origin") != "*" || w.Code == http.StatusInternalServerError {
				t.Fatalf("got %d with %v", w.Code, w.Header())
			}
		}
	})
}

// The server ends a request's context when its visitor closes only the half of the connection that it sends on.
func TestAListThatIsCutShortHasNoProperEnd(t *testing.T) {
	server := httptest.NewServer(New(&publictest.Node{Before: func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	}}, Policy{}))
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	fmt.Fprintf(conn, "POST /v1/lookups HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(listOf(3)), listOf(3))
	conn.(*net.TCPConn).CloseWrite()
	if answer, _ := io.ReadAll(conn); len(answer) > 0 {
		t.Errorf("no key was looked up, and it answers %q", answer)
	}
}
