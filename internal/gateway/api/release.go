package api

import (
	"context"
	"net/http"
	"net/netip"
	"slices"

	"github.com/lanternway/lanternway"
)

// ReleasePath is where the handler that [Releases] returns must be mounted.
const ReleasePath = "/v1/release"

// A Release is the body of a request to end what one BitTorrent client has announced.
type Release struct {
	Keys []lanternway.Key `json:"keys"`
	// Program is the start of its user agent, in lower case, and Port is where it listens for peers.
	Program string `json:"program"`
	Port    uint16 `json:"port"`
	// From has the addresses of its machine, if they are known. Loopback stands for the node's own.
	From []netip.Addr `json:"from,omitempty"`
}

// Released answers a Release.
type Released struct {
	// Released counts the announces that have ended.
	Released int `json:"released"`
}

// Release ends a client's announces of up to MaxBatch keys, and waits until that is on disk.
func (c *Client) Release(ctx context.Context, r Release) (Released, error) {
	return call[Released](ctx, c, request{method: http.MethodPost, path: ReleasePath, body: r})
}

// Releases returns a handler that passes each Release on to a tracker.
func Releases(release func(ctx context.Context, keys []lanternway.Key, program string, port uint16, from ...netip.Addr) (int, error)) http.Handler {
	return methods{"POST": func(w http.ResponseWriter, r *http.Request) error {
		var body Release
		if err := readBody(w, r, &body, `{"keys": ["c12fe1c06bba254a9dc9f519b335aa7c1367a88a"], "program": "transmission", "port": 51413}`); err != nil {
			return err
		}
		if len(body.Keys) == 0 || len(body.Keys) > MaxBatch || slices.Contains(body.Keys, lanternway.Key{}) || body.Program == "" {
			return invalid("there must be a program, and between 1 and %d keys", MaxBatch)
		}
		released, err := release(r.Context(), body.Keys, body.Program, body.Port, body.From...)
		if err == nil {
			send(w, Released{released})
		}
		return err
	}}
}
