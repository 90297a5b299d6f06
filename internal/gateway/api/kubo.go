package api

import (
	"context"
	"net/http"
	"net/netip"
	"net/url"

	"github.com/lanternway/lanternway/internal/gateway/ipfs"
)

// KuboPath is where the handler that [KuboOf] returns must be mounted.
const KuboPath = "/v1/kubo"

// A Kubo is the body of a request to attach one. The fields are as in an [ipfs.Kubo].
type Kubo struct {
	ID      string         `json:"id"`
	API     netip.AddrPort `json:"api"`
	Relays  []string       `json:"relays,omitempty"`
	IsRelay bool           `json:"is_relay,omitempty"`

	Secret      string `json:"secret,omitempty"`
	ListFolders bool   `json:"list_folders,omitempty"`
}

// KuboSettings are for the caller to give to "ipfs config --json".
type KuboSettings struct {
	Settings map[string]any `json:"settings"`
}

// AttachKubo lets the node use a Kubo's RPC API, and waits until that is on disk.
func (c *Client) AttachKubo(ctx context.Context, k Kubo) (KuboSettings, error) {
	return call[KuboSettings](ctx, c, request{method: http.MethodPut, path: KuboPath, body: k})
}

// DetachKubo undoes AttachKubo.
func (c *Client) DetachKubo(ctx context.Context, k Kubo) (KuboSettings, error) {
	query := url.Values{"id": {k.ID}, "relay": k.Relays}
	return call[KuboSettings](ctx, c, request{method: http.MethodDelete, path: KuboPath + "?" + query.Encode()})
}

// KuboOf returns a handler that attaches a Kubo to router, and detaches it.
func KuboOf(router *ipfs.Router) http.Handler {
	attach := func(w http.ResponseWriter, r *http.Request) error {
		var k Kubo
		if err := readBody(w, r, &k, `{"id": "12D3KooW...", "api": "127.0.0.1:5001"}`); err != nil {
			return err
		}
		settings, err := router.AttachKubo(r.Context(), ipfs.Kubo{
			ID: k.ID, API: k.API, Relays: k.Relays, IsRelay: k.IsRelay, Secret: k.Secret, ListFolders: k.ListFolders,
		})
		if err == nil {
			send(w, KuboSettings{settings})
		}
		return err
	}
	detach := func(w http.ResponseWriter, r *http.Request) error {
		settings, err := router.DetachKubo(ipfs.Kubo{ID: r.URL.Query().Get("id"), Relays: r.URL.Query()["relay"]})
		if err == nil {
			send(w, KuboSettings{settings})
		}
		return err
	}
	return methods{"PUT": attach, "DELETE": detach}
}
