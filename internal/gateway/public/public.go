// Package public is the gateway at which anyone may look up records over HTTP, with no token and no node of their own.
//
// It serves only the routes that it lists itself, so whatever is added to the node's own API stays private.
// docs/guides/gateway.md is for those who run one, and docs/protocol/gateways.md says why they need not be trusted.
package public

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/ipfs"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/via"
)

// DefaultRate is the Policy.Rate of a node that is told none.
const DefaultRate = 20

// A Policy says how much a gateway does for each visitor.
type Policy struct {
	// Rate is the most lookups a second for one IPv4 address or one IPv6 /64. Zero lifts all limits by address.
	Rate int
	// Proxies are the addresses whose X-Forwarded-For is believed.
	Proxies []netip.Prefix
}

// Node is what a Gateway needs of a [lanternway.Node].
type Node interface {
	ipfs.Node
	FindUnder(context.Context, []record.Key, lanternway.Query) (lanternway.Answer, error)
	FindOwners(context.Context, record.Key, []record.Tag) (lanternway.Answer, error)
	Generation([]record.Key) uint64
}

// A Gateway answers visitors' requests.
type Gateway struct {
	node     Node
	visitors *visitors
	kept     kept
	network  []string
	page     files
	// looking and listing bound the lookups and the lists that are in progress for all visitors together.
	looking, listing slots
	mux              http.ServeMux
}

const (
	maxLooking, maxListing = 8192, 512
	// writeTime is how long a visitor has to take an answer, or one line of a list.
	writeTime = 30 * time.Second
)

var errPrivate = fmt.Errorf("%w: this is a public gateway, which only looks up records", door.ErrForbidden)

// New returns a gateway that looks up through node.
func New(node Node, policy Policy) *Gateway { return newGateway(node, newVisitors(policy)) }

func newGateway(node Node, all *visitors) *Gateway {
	g := &Gateway{
		node: node, visitors: all,
		looking: make(slots, maxLooking), listing: make(slots, maxListing),
	}
	g.kept.init()
	g.page = pageFor(node.Network())
	g.network = []string{node.Network().ID()}
	router := ipfs.Reads(routersNode{node, g})
	for pattern, handle := range map[string]handler{
		"GET /v1/providers/{key...}":      g.findProviders,
		"GET /v1/peers/{key...}":          g.findPeer,
		"GET /v1/pointers/{name...}":      g.findPointer,
		"POST /v1/lookups":                g.lookUpAll,
		"GET " + via.Path + "{key}":       g.findRecords,
		"GET " + ipfs.Path + "providers/": route(router),
		"GET " + ipfs.Path + "peers/":     route(router),
		"GET " + ipfs.Path + "ipns/":      route(router),
		"GET /{$}":                        g.page.serve,
		"GET /page/{file}":                g.page.serve,
		"OPTIONS /":                       preflight,
		"/":                               refuse,
	} {
		g.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) { g.serve(w, r, handle) })
	}
	return g
}

// These are shared by all responses, and never changed.
var (
	anyOrigin = []string{"*"}
	exposed   = []string{"Age, Retry-After, " + via.NetworkHeader}
	noSniff   = []string{"nosniff"}
	noStore   = []string{"no-store"}
	jsonType  = []string{"application/json"}
)

func (g *Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h := w.Header()
	h["Access-Control-Allow-Origin"], h["Access-Control-Expose-Headers"] = anyOrigin, exposed
	h["X-Content-Type-Options"], h["Cache-Control"] = noSniff, noStore
	h[via.NetworkHeader] = g.network
	g.mux.ServeHTTP(w, r)
}

// A handler that returns an error has written nothing.
type handler func(http.ResponseWriter, *http.Request, *visit) error

// A visit is one request. It has paid for its first lookup.
type visit struct {
	*visitor
	lookups tally
}

func (g *Gateway) serve(w http.ResponseWriter, r *http.Request, handle handler) {
	v := &visit{visitor: g.visitors.of(r)}
	err := v.pay(1)
	if err == nil {
		err = handle(w, r, v)
	}
	if err != nil {
		fail(w, problemOf(err, lanternway.Answer{}))
	}
}

func refuse(http.ResponseWriter, *http.Request, *visit) error { return errPrivate }

func preflight(w http.ResponseWriter, _ *http.Request, _ *visit) error {
	w.Header().Set("Access-Control-Allow-Methods", "GET, POST")
	w.Header().Set("Access-Control-Allow-Headers", "*")
	w.Header().Set("Access-Control-Max-Age", "86400")
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %w", lanternway.ErrInvalid, fmt.Errorf(format, args...))
}

// slots bound how many things go on at once. Nil has no bound.
type slots chan struct{}

var errFull = fmt.Errorf("%w for more visitors just now", lanternway.ErrBusy)

// tryTake takes a slot if one is free.
func (s slots) tryTake() bool {
	select {
	case s <- struct{}{}:
		return true
	default:
		return s == nil
	}
}

// take waits for a slot.
func (s slots) take(ctx context.Context, longest time.Duration) error {
	if s.tryTake() {
		return nil
	}
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return errors.Join(errTooMany, ctx.Err())
	case <-time.After(longest):
		return errTooMany
	}
}

func (s slots) giveBack() {
	if s != nil {
		<-s
	}
}
