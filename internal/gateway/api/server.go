package api

import (
	"cmp"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/driver"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/refusal"
	"github.com/lanternway/lanternway/internal/gateway/web"
)

const (
	// startWait is how long a request waits for a node that is starting.
	startWait = 10 * time.Second
	// announceWait is the same for a BitTorrent client, which gives up sooner.
	announceWait = 7 * time.Second
	// closeWait is how long Close waits for the last answers to be read.
	closeWait = 2 * time.Second
)

const batchPath = "/v1/batch"

// TokenVariable is where the lanternway command looks for a node's token.
const TokenVariable = "LANTERNWAY_TOKEN"

// ErrExposed means that Listen was to go beyond loopback without a token.
var ErrExposed = errors.New("the API can publish in this node's name, so without a token it listens only on a loopback address")

//go:embed openapi.json
var openAPI []byte

// A Server answers HTTP. It turns away other sites' pages, asks other machines
// for its token, and holds requests while the node starts. The status page is
// there from the first moment, so that it can say so.
type Server struct {
	// Refusals has the requests to publish that were turned away before they came to a gateway.
	Refusals *refusal.Log

	http     http.Server
	listener net.Listener
	guard    door.Guard
	open     chan struct{}
	handler  http.Handler
	interim  interim
	// Each watch that has left the HTTP server holds watching for reading.
	watching sync.RWMutex
}

// Listen starts a server at addr, which is host:port, and on loopback unless
// there is a token. It comes before the node, so that nobody mints for a minute
// to hear of a taken port.
func Listen(addr, token string, log *slog.Logger) (*Server, error) {
	host, port, err := net.SplitHostPort(strings.TrimSuffix(strings.TrimPrefix(addr, "http://"), "/"))
	if err != nil || strings.ContainsAny(host+port, "@/?") {
		return nil, invalid("it needs an address such as %s", DefaultAddr) // addr is not shown, as it may have a token.
	}
	if host = cmp.Or(host, "127.0.0.1"); token == "" && !door.IsLoopback(host) {
		return nil, invalid("%w, not %q", ErrExposed, addr)
	}
	s := &Server{guard: door.Guard{Token: token}, open: make(chan struct{}), Refusals: refusal.NewLog("door", toldFor)}
	s.interim.begun = make(chan struct{})
	if s.listener, err = net.Listen("tcp", net.JoinHostPort(host, port)); err != nil {
		return nil, err
	}
	// On every address it is on loopback too. A container's runtime may then pass strangers on from the container's own address.
	ip := s.listener.Addr().(*net.TCPAddr).IP
	s.guard.Bound = !ip.IsUnspecified() && !ip.IsLoopback()
	s.guard.Published = !ip.IsLoopback() && door.HasPublishedPorts()
	s.http = http.Server{
		Handler: http.HandlerFunc(s.serve), ConnContext: door.Accepted, ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelWarn),
		ReadTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10, ConnState: door.Count,
	}
	go func() {
		if err := s.http.Serve(s.listener); !errors.Is(err, http.ErrServerClosed) {
			log.Error("the API has stopped answering", "error", err)
		}
	}()
	return s, nil
}

// URL returns where s answers on this machine.
func (s *Server) URL() string { return localURL(s.listener.Addr().String()) }

// Client returns one with which the node can call itself.
func (s *Server) Client() *Client {
	c := NewClient(s.URL())
	c.Token = s.guard.Token
	return c
}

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
	ended := make(chan struct{})
	go func() {
		s.watching.Lock()
		defer s.watching.Unlock()
		close(ended)
	}()
	select {
	case <-ended:
	case <-ctx.Done():
	}
	return nil
}

// A Publisher takes the calls that say what a node provides. It is the node itself, except in tests.
type Publisher interface {
	Provide(context.Context, lanternway.Key, lanternway.Offer) (lanternway.Saved, error)
	Withdraw(context.Context, lanternway.Key) (lanternway.Saved, error)
	ProvideAll(context.Context, []lanternway.Key, lanternway.Offer) error
	WithdrawAll(context.Context, []lanternway.Key) error
}

// A Tallier counts what a gateway does not publish.
type Tallier interface{ Tallies() []refusal.Tally }

// Routes returns the API of a node that has no other doors.
func Routes(node *lanternway.Node) *http.ServeMux { return RoutesThrough(node, node) }

// RoutesThrough returns the API of node, which publishes through p. Other doors can be mounted on it,
// and the status shows the refusals in their logs.
func RoutesThrough(node *lanternway.Node, p Publisher, logs ...Tallier) *http.ServeMux {
	h := &handlers{node: node, publisher: p, refusals: refusal.NewLog("api", toldFor)}
	h.network = sync.OnceValue(func() string { return node.Network().ID() })
	h.logs = append(slices.Clone(logs), h.refusals)
	mux := http.NewServeMux()
	mux.Handle("/v1/providers/{key...}", methods{"GET": h.find, "PUT": h.provide, "DELETE": h.withdraw})
	mux.Handle("/v1/peers/{key...}", methods{"GET": h.findPeer})
	mux.Handle(pointersPath, methods{"GET": h.pointers})
	mux.Handle(pointersPath+"/{name...}", methods{"GET": h.findPointer, "PUT": h.setPointer, "DELETE": h.withdrawPointer})
	mux.Handle(lookupsPath, methods{"POST": h.lookUpAll})
	mux.Handle(membersPath, methods{"GET": h.members})
	mux.Handle(joinPath, methods{"POST": h.join})
	mux.Handle(missingPath, methods{"GET": h.missing})
	mux.Handle(forgottenPath+"{key...}", methods{"PUT": h.forget})
	mux.Handle(blockedPath, methods{"GET": h.blocked, "POST": h.setAllBlocked})
	mux.Handle(blockedPath+"/{key...}", methods{"PUT": h.setBlocked, "DELETE": h.setBlocked})
	mux.Handle(batchPath, methods{"POST": h.entrust})
	mux.Handle("/v1/batch/progress", methods{"POST": h.progress})
	mux.Handle("/v1/status", methods{"GET": h.status})
	mux.Handle(whereaboutsPath, methods{"GET": h.whereabouts})
	mux.Handle("/v1/published", methods{"GET": h.published})
	mux.Handle("/v1/withdrawing", methods{"GET": h.withdrawing})
	mux.Handle("/v1/library", methods{"GET": h.library})
	mux.Handle("/v1/names", methods{"POST": h.setNames})
	mux.Handle(originsPath, methods{"POST": h.origins})
	mux.Handle("/v1/keys", methods{"POST": keysOf})
	mux.Handle("/v1/upload-cap", methods{"PUT": h.setUploadCap})
	mux.Handle("/v1/held", methods{"GET": h.held})
	mux.Handle("/v1/table", methods{"GET": h.table})
	mux.Handle("/v1/invitation", methods{"GET": h.invite})
	mux.Handle(healthPath, methods{"GET": h.health})
	mux.Handle("/metrics", methods{"GET": h.metrics})
	mux.Handle("/openapi.json", methods{"GET": describe})
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { fail(w, r, errNoRoute) })
	return mux
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	r = door.Arrive(r.WithContext(driver.Asked(r.Context())))
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	page, isPage := web.File(r)
	err := s.guard.Admit(r)
	switch public := err == nil || errors.Is(err, door.ErrToken) || errors.Is(err, door.ErrOtherSite); {
	case isPage && public:
		page.ServeHTTP(w, r) // It holds nothing about the node, and asks for the token itself.
	case r.URL.Path == healthPath && public:
		s.pass(w, r, 0)
	case err != nil:
		if publishes(r) && !door.FromBrowser(r) {
			s.Refusals.Note(err)
		}
		fail(w, r, err)
	case r.URL.Path == "/announce":
		s.pass(w, r, announceWait)
	case isWatch(r) && s.watching.TryRLock():
		door.Detach(w, r, func(w http.ResponseWriter, r *http.Request) { s.pass(w, r, startWait) }, s.watching.RUnlock)
	default:
		s.pass(w, r, startWait)
	}
}

func isWatch(r *http.Request) bool {
	if !strings.Contains(r.URL.RawQuery, "watch=") {
		return false
	}
	watch, _ := asksToWatch(r) // The handler says what is wrong with it.
	return watch
}

// pass gives a request to the node, if that has started or does so within wait.
func (s *Server) pass(w http.ResponseWriter, r *http.Request, wait time.Duration) {
	if !s.isOpen() && s.awaitStart(w, r, wait) {
		return
	}
	if s.isOpen() {
		s.handler.ServeHTTP(w, r)
	} else {
		fail(w, r, ErrStarting)
	}
}

func (s *Server) isOpen() bool {
	select {
	case <-s.open:
		return true
	default:
		return false
	}
}

// awaitStart reports whether the request has been answered meanwhile.
func (s *Server) awaitStart(w http.ResponseWriter, r *http.Request, wait time.Duration) bool {
	waited := time.After(wait)
	select {
	case <-s.open:
	case <-waited:
	case <-s.interim.begun:
		if s.interim.serve(w, r) {
			return true
		}
		select {
		case <-s.open:
		case <-waited:
		}
	}
	return false
}

// localURL returns where this machine reaches a server that listens at addr.
func localURL(addr string) string {
	if host, port, err := net.SplitHostPort(addr); err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		addr = net.JoinHostPort("127.0.0.1", port)
	}
	return "http://" + addr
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
	} else if isConditionalWrite(r) {
		fail(w, r, invalid("this API has no conditional writes, so nothing was changed; leave out the If- header"))
	} else if err := handle(w, r); err != nil {
		fail(w, r, err)
	}
}

// isConditionalWrite reports whether r may be carried out only under a precondition (RFC 9110, section 13).
func isConditionalWrite(r *http.Request) bool {
	has := func(name string) bool { return r.Header.Get(name) != "" }
	isRead := r.Method == http.MethodGet || r.Method == http.MethodHead
	return !isRead && slices.ContainsFunc([]string{"If-Match", "If-None-Match", "If-Unmodified-Since"}, has)
}

func describe(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(openAPI)
	return nil
}

func fail(w http.ResponseWriter, r *http.Request, err error) {
	p := ProblemOf(err)
	p.Instance = r.URL.Path
	if errors.Is(err, lanternway.ErrBusy) {
		door.Refuse(w, r, func(w http.ResponseWriter) { sendProblem(w, p) })
	} else {
		sendProblem(w, p)
	}
}

func sendProblem(w http.ResponseWriter, p *Problem) {
	w.Header().Set("Content-Type", "application/problem+json")
	if p.Status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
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
