package api

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
)

// lastLookupWait is the longest that a lookup takes, with its check of who is online.
const lastLookupWait = 12 * time.Second

// lookupRoutes returns the part of the API that a light client can answer.
func lookupRoutes(client *lanternway.LightClient) *http.ServeMux {
	all, lookups := Routes(client.Node()), http.NewServeMux()
	for _, pattern := range []string{
		"GET /v1/providers/{key...}", "GET /v1/peers/{key...}", "GET " + pointersPath + "/{name...}",
		"POST " + lookupsPath,
	} {
		lookups.Handle(pattern, all)
	}
	lookups.HandleFunc("GET "+whereaboutsPath, func(w http.ResponseWriter, _ *http.Request) {
		send(w, whereaboutsOf(client.Node()))
	})
	return lookups
}

// An interim answers lookups while the node mints.
type interim struct {
	// begun is closed once it does. Requests hold using for reading, and lookups is nil again once it has ended.
	begun   chan struct{}
	using   sync.RWMutex
	lookups *http.ServeMux
}

// Meanwhile has a light client answer the lookups that come before Open. It is a Config.WhileMinting.
func (s *Server) Meanwhile(client *lanternway.LightClient) (done func()) {
	i := &s.interim
	i.lookups = lookupRoutes(client)
	close(i.begun)
	return func() {
		idle := make(chan struct{})
		go func() {
			i.using.Lock()
			defer i.using.Unlock()
			i.lookups = nil
			close(idle)
		}()
		select {
		case <-idle:
		case <-time.After(lastLookupWait): // A long list must not keep the node from starting.
		}
	}
}

// serve reports whether it has answered a request. It must have begun.
func (i *interim) serve(w http.ResponseWriter, r *http.Request) bool {
	if !i.using.TryRLock() {
		return false
	}
	defer i.using.RUnlock()
	if i.lookups == nil || r.URL.Query().Has("watch") { // A watch would outlast the light client.
		return false
	}
	if _, pattern := i.lookups.Handler(r); pattern == "" || r.URL.Path == pointersPath {
		return false
	}
	i.lookups.ServeHTTP(w, r)
	return true
}

// ClientOf returns a Client whose lookups a light client in this process answers, until stop is called.
// No other program can reach it.
func ClientOf(light *lanternway.LightClient) (c *Client, stop func() error) {
	pipes := &pipeListener{conns: make(chan net.Conn)}
	pipes.open, pipes.close = context.WithCancel(context.Background())
	server := &http.Server{Handler: lookupRoutes(light), ReadHeaderTimeout: time.Minute}
	go server.Serve(pipes) //nolint:errcheck // It ends only when it is closed.
	c = NewClient("http://light-client")
	c.HTTP.Transport = &http.Transport{DialContext: pipes.dial}
	return c, server.Close
}

// A pipeListener accepts connections from its own process.
type pipeListener struct {
	conns chan net.Conn
	open  context.Context
	close context.CancelFunc
}

func (l *pipeListener) dial(context.Context, string, string) (net.Conn, error) {
	ours, theirs := net.Pipe()
	select {
	case l.conns <- theirs:
		return ours, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.close()
	return nil
}

func (*pipeListener) Addr() net.Addr { return &net.UnixAddr{Name: "pipe"} }
