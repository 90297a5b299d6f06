package api

import (
	"context"
	"net/http"

	"github.com/lanternway/lanternway"
)

const forgottenPath, missingPath = "/v1/forgotten/", "/v1/missing"

// Forgotten answers the word that a member is gone for good.
type Forgotten struct {
	Peer lanternway.PeerKey `json:"peer"`
}

// Missing lists the members for whom a node waits.
type Missing struct {
	Peers []lanternway.PeerKey `json:"peers"`
}

// Forget says that a member is gone for good, and waits until that is on disk.
func (c *Client) Forget(ctx context.Context, member lanternway.PeerKey) (Forgotten, error) {
	return call[Forgotten](ctx, c, request{method: http.MethodPut, path: forgottenPath + member.String()})
}

// Missing returns the members for whom the node waits.
func (c *Client) Missing(ctx context.Context) (Missing, error) {
	return call[Missing](ctx, c, request{method: http.MethodGet, path: missingPath})
}

func (h *handlers) forget(w http.ResponseWriter, r *http.Request) error {
	member, err := lanternway.ParsePeerKey(r.PathValue("key"))
	if err != nil {
		return err
	}
	if err := h.node.Forget(r.Context(), member); err != nil {
		return err
	}
	send(w, Forgotten{member})
	return nil
}

func (h *handlers) missing(w http.ResponseWriter, _ *http.Request) error {
	send(w, Missing{append([]lanternway.PeerKey{}, h.node.Missing()...)})
	return nil
}
