// Package ipfs makes a node a router for IPFS programs. It speaks Delegated
// Routing V1 for providers, peers and IPNS names, and takes Kubo's provide call.
//
// An IPFS program has a key of its own, while every record is signed by a node.
// So the node ends each of the program's addresses with /p2p/ and its peer ID,
// and readers take an address without that ending for the owner's own.
// journal/clients.md has the reasons.
package ipfs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/multiformats/go-multiaddr"
	madns "github.com/multiformats/go-multiaddr-dns"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/door"
	"github.com/lanternway/lanternway/internal/gateway/egress"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/internal/gateway/meet"
	"github.com/lanternway/lanternway/internal/gateway/refusal"
	"github.com/lanternway/lanternway/internal/network"
)

// Path is the tree at which a Router must be mounted.
const Path = "/routing/v1/"

// Node is what a Router needs of a [lanternway.Node].
type Node interface {
	meet.Node
	Summary() lanternway.Summary
	Now() time.Time
	Find(context.Context, lanternway.Key, lanternway.Query) (lanternway.Answer, error)
	FindPeer(context.Context, lanternway.PeerKey, lanternway.Query) (lanternway.Answer, error)
	FindIPNS(ctx context.Context, name [32]byte) ([]byte, error)
	CheckIPNS(name [32]byte, encoded []byte) error
	AcceptIPNS(name [32]byte, encoded []byte) error
	Network() *lanternway.Network
}

// A Gate is what a Router needs of an [egress.Rule].
type Gate interface {
	Admit(context.Context, egress.Call) (source string, err error)
	Publishes(ctx context.Context, source string) bool
	LeadsOut([]netip.Addr) bool
	IsInVPN() bool
	AwaitsVPN(peer string) bool
	Kept(source string) []string
	HasGone(source string) bool
}

// A Router answers requests under Path. It leaves it to the server around it to
// turn away other sites' pages.
type Router struct {
	// Refusals has the provides that are not published.
	Refusals *refusal.Log

	node        Node
	gate        Gate
	leases      *lease.Table
	resolver    resolver
	isFleeting  func(netip.Addr) bool
	broker      *meet.Broker
	attached    attachment
	settings    lastSettings
	rules       network.Rules
	maxLifetime time.Duration
	mux         http.ServeMux
	downloads   downloads
	rounds      rounds
	// published counts the records that calls have waited for, and that readers get.
	published atomic.Int64
	// wasBare says that the attached Kubo has had leases without an address, whatever its last call has named.
	wasBare atomic.Bool
	// silentSince is when the attached Kubo's RPC API stopped answering, or nil.
	silentSince atomic.Pointer[time.Time]
	// gained is for hasGainedAddresses alone.
	gained []multiaddr.Multiaddr
}

// New returns a router that looks up through node, and publishes through its leases what gate admits.
func New(node Node, leases *lease.Table, gate Gate) *Router {
	n := node.Network()
	rt := &Router{
		node: node, gate: gate, leases: leases, rules: network.Rules{Private: n.Private}, maxLifetime: n.MaxLifetime,
		resolver: madns.DefaultResolver, broker: meet.New(node), isFleeting: door.IsFleeting,
	}
	rt.downloads = newDownloads()
	rt.Refusals = refusal.NewLog("router", lanternway.DefaultLifetime)
	rt.mux.Handle("GET "+Path+"providers/{cid...}", handler(rt.findProviders))
	rt.mux.Handle("GET "+Path+"peers/{id...}", handler(rt.findPeer))
	rt.mux.Handle("PUT "+Path+"providers/{$}", handler(rt.provide))
	rt.mux.Handle("PUT "+Path+"providers", handler(rt.provide))
	rt.mux.Handle("GET "+Path+"ipns/{name...}", handler(rt.getName))
	rt.mux.Handle("PUT "+Path+"ipns/{name...}", handler(rt.putName))
	other := always(fmt.Errorf("%w: this router only finds and publishes providers, peers and names", ErrUnsupported))
	for _, known := range []string{"providers/", "peers/", "ipns/", "dht/"} {
		rt.mux.Handle(Path+known, other)
	}
	rt.mux.Handle(Path, always(errNoRoute))
	return rt
}

// CatchUp makes up for the calls that came while the node was off. Leases that are live last for another round, and the
// attached Kubo is asked to repeat its round, since it does not try a failed call again. It returns when that is over.
func (rt *Router) CatchUp(ctx context.Context) {
	rt.leases.ExcuseOneRound(lease.Router, KubosPeriod)
	k := rt.attached.get()
	if bare, err := multiaddr.NewMultiaddr("/p2p/" + k.ID); err == nil && rt.leases.HasAt(lease.Router, bare) {
		rt.wasBare.Store(true) // Its later calls may have had addresses, and then only these leases show it.
	}
	rt.reprovide(ctx, k) // A Kubo that starts later sees by itself if its round is overdue.
}

func (rt *Router) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// An answer may have spent its 60 seconds of freshness in the network already,
	// and a cache could serve it after it has expired, or after a newer one.
	w.Header().Set("Cache-Control", "no-store, max-age=0")
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Allow-Methods", "GET, OPTIONS")
	if r.Method == http.MethodOptions {
		w.Header().Set("Access-Control-Allow-Headers", "*, Authorization")
		w.WriteHeader(http.StatusNoContent)
		return
	}
	rt.mux.ServeHTTP(w, r)
}

// ErrUnsupported means that the standard allows a request, and this router does not.
var ErrUnsupported = errors.New("not supported")

var (
	errNoRoute   = errors.New("no such route")
	errSignature = errors.New("the signature is not by the key in ID")
)

// A handler that returns an error has written nothing.
type handler func(http.ResponseWriter, *http.Request) error

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if err := h(w, r); err != nil {
		status := statusOf(err)
		tellReason(w, reasonOf(err))
		if status == http.StatusTooManyRequests || status == http.StatusGatewayTimeout {
			w.Header().Set("Retry-After", fmt.Sprint(retryAfter(err).Seconds()))
		}
		problem := map[string]any{"type": "about:blank", "title": http.StatusText(status), "status": status, "detail": err.Error()}
		respond := func(w http.ResponseWriter) { send(w, status, "application/problem+json", problem) }
		if errors.Is(err, lanternway.ErrBusy) {
			door.Refuse(w, r, respond)
		} else {
			respond(w)
		}
	}
}

// retryAfter is how soon a call that has failed may succeed. Room for leases comes back only as others run out.
func retryAfter(err error) time.Duration {
	switch {
	case errors.Is(err, lanternway.ErrBusy):
		return time.Second
	case errors.Is(err, lanternway.ErrTimedOut):
		return 10 * time.Second
	}
	return time.Hour
}

func always(err error) handler {
	return func(http.ResponseWriter, *http.Request) error { return err }
}

func statusOf(err error) int {
	switch {
	case errors.Is(err, errNoRoute), errors.Is(err, errBadRecord):
		return http.StatusBadRequest
	case errors.Is(err, errSignature), errors.Is(err, egress.ErrWithheld), errors.Is(err, lease.ErrSuspended):
		return http.StatusForbidden
	case errors.Is(err, errMediaType):
		return http.StatusNotAcceptable
	case errors.Is(err, lanternway.ErrSuperseded):
		return http.StatusConflict
	case errors.Is(err, lanternway.ErrInvalid):
		return http.StatusUnprocessableEntity
	case errors.Is(err, lease.ErrFull), errors.Is(err, lease.ErrCrowded), errors.Is(err, lanternway.ErrBusy):
		return http.StatusTooManyRequests
	case errors.Is(err, ErrUnsupported):
		return http.StatusNotImplemented
	case errors.Is(err, lanternway.ErrTimedOut) && !errors.Is(err, lanternway.ErrNotSaved):
		return http.StatusGatewayTimeout
	}
	return http.StatusServiceUnavailable
}

// send writes each document on a line of its own.
func send[T any](w http.ResponseWriter, status int, mediaType string, documents ...T) {
	w.Header().Set("Content-Type", mediaType)
	w.WriteHeader(status)
	for _, d := range documents {
		_ = json.NewEncoder(w).Encode(d) // If the caller has gone, there is nobody to tell.
	}
}

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", lanternway.ErrInvalid, fmt.Sprintf(format, args...))
}
