package api

import (
	"context"
	"net/http"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/files"
)

const joinPath = "/v1/join"

// A Join is the body of a request to take the peers in a link.
type Join struct {
	Link string `json:"link"`
}

// Joined answers it, once one of those has answered the node.
type Joined struct {
	// Network is the ID of the node's.
	Network string `json:"network"`
}

// Join gives the node the peers in a link to its own network, and waits until one has answered.
func (c *Client) Join(ctx context.Context, link string) (Joined, error) {
	return call[Joined](ctx, c, request{method: http.MethodPost, path: joinPath, body: Join{link}})
}

func (h *handlers) join(w http.ResponseWriter, r *http.Request) error {
	const example = `{"link": "lanternway:..."}`
	var body Join
	if err := readBody(w, r, &body, example); err != nil {
		return err
	}
	// Anything else would be taken for a path on the node's machine.
	if !files.IsLink(body.Link) {
		return invalid("the body must be JSON like %s", example)
	}
	link, err := lanternway.LoadNetwork(body.Link)
	if err != nil {
		return invalid("%w", err)
	}
	if err := h.node.Join(r.Context(), link); err != nil {
		return err
	}
	send(w, Joined{h.network()})
	return nil
}
