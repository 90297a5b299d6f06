package api

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lanternway"
)

const (
	// startWait is how long a request waits for a node that is starting.
	startWait = 10 * time.Second
	// closeWait is how long Close waits for the last answers to be read.
	closeWait = 2 * time.Second
)

//go:embed openapi.json
var openAPI []byte

// A Server answers HTTP on loopback. It turns away other sites' pages, and
// holds requests while the node starts.
type Server struct {
	http     http.Server
	listener net.Listener
	origins  http.CrossOriginProtection
	open     chan struct{}
	handler  http.Handler
}

// Listen starts a server at addr, which is host:port on loopback. It comes
// before the node, so that nobody mints for a minute to hear of a taken port.
func Listen(addr string, log *slog.Logger) (*Server, error) {
	host, port, err := net.SplitHostPort(strings.TrimSuffix(strings.TrimPrefix(addr, "http://"), "/"))
	if host = cmp.Or(host, "127.0.0.1"); err != nil || !isLoopback(host) {
		return nil, fmt.Errorf("%w: the API can publish in this node's name, so it listens only on a loopback address such as %s, not %q",
			lanternway.ErrInvalid, DefaultAddr, addr)
	}
	s := &Server{open: make(chan struct{})}
	if s.listener, err = net.Listen("tcp", net.JoinHostPort(host, port)); err != nil {
		return nil, err
	}
	s.http = http.Server{
		Handler: http.HandlerFunc(s.serve), ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelWarn),
		ReadTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
	}
	go func() {
		if err := s.http.Serve(s.listener); !errors.Is(err, http.ErrServerClosed) {
			log.Error("the API has stopped answering", "error", err)
		}
	}()
	return s, nil
}

// URL returns where s answers.
func (s *Server) URL() string { return "http://" + s.listener.Addr().String() }

// Open lets requests through to h. It may be called once.
func (s *Server) Open(h http.Handler) {
	s.handler = h
	close(s.open)
}

// Close stops s. Close the node first, so that calls in progress get an answer.
func (s *Server) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), closeWait)
	defer cancel()
	if s.http.Shutdown(ctx) != nil {
		return s.http.Close()
	}
	return nil
}

// Routes returns the API of node, on which other doors can be mounted.
func Routes(node *lanternway.Node) *http.ServeMux {
	h := &handlers{node: node}
	mux := http.NewServeMux()
	mux.Handle("/v1/providers/{key...}", methods{"GET": h.find, "PUT": h.provide, "DELETE": h.withdraw})
	mux.Handle("/v1/peers/{key...}", methods{"GET": h.findPeer})
	mux.Handle("/v1/status", methods{"GET": h.status})
	mux.Handle("/v1/table", methods{"GET": h.table})
	mux.Handle("/metrics", methods{"GET": h.metrics})
	mux.Handle("/openapi.json", methods{"GET": describe})
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { fail(w, r, errNoRoute) })
	return mux
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if err := s.admit(r); err != nil {
		fail(w, r, err)
		return
	}
	s.handler.ServeHTTP(w, r)
}

func (s *Server) admit(r *http.Request) error {
	// A foreign name that leads here is a page that has rebound its DNS.
	if !isLoopback((&url.URL{Host: r.Host}).Hostname()) {
		return fmt.Errorf("%w: the Host must be localhost or a loopback address", errForbidden)
	}
	if s.origins.Check(r) != nil {
		return fmt.Errorf("%w: another site's page may not change anything here", errForbidden)
	}
	select {
	case <-s.open:
		return nil
	case <-time.After(startWait):
		return errStarting
	}
}

func isLoopback(host string) bool {
	ip, err := netip.ParseAddr(host)
	return err == nil && ip.IsLoopback() || strings.EqualFold(host, "localhost")
}

// methods are the handlers of one path. A handler that returns an error has
// written nothing.
type methods map[string]func(http.ResponseWriter, *http.Request) error

func (m methods) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	handle := m[r.Method]
	if r.Method == http.MethodHead {
		handle = m[http.MethodGet]
	}
	if handle == nil {
		w.Header().Set("Allow", strings.Join(slices.Sorted(maps.Keys(m)), ", "))
		fail(w, r, errMethod)
	} else if err := handle(w, r); err != nil {
		fail(w, r, err)
	}
}

func describe(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(openAPI)
	return nil
}

func fail(w http.ResponseWriter, r *http.Request, err error) {
	p := ProblemOf(err)
	p.Instance = r.URL.Path
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(p.Status)
	send(w, p)
}

// send writes a document on a line of its own.
func send(w http.ResponseWriter, document any) {
	if w.Header().Get("Content-Type") == "" {
		w.Header().Set("Content-Type", "application/json")
	}
	_ = json.NewEncoder(w).Encode(document) // If the caller has gone, there is nobody to tell.
}
