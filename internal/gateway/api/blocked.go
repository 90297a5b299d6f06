package api

import (
	"context"
	"net/http"

	"github.com/lanternway/lanternway"
)

const blockedPath = "/v1/blocked"

// A Block answers a request to block or unblock an owner.
type Block struct {
	Peer    lanternway.PeerKey `json:"peer"`
	Blocked bool               `json:"blocked"`
}

// Blocked lists the owners that a node leaves out of its answers.
type Blocked struct {
	Peers []lanternway.PeerKey `json:"peers"`
}

// SetBlocked blocks or unblocks an owner, and waits until that is on disk.
func (c *Client) SetBlocked(ctx context.Context, owner lanternway.PeerKey, blocked bool) (Block, error) {
	r := request{method: http.MethodDelete, path: blockedPath + "/" + owner.String()}
	if blocked {
		r.method = http.MethodPut
	}
	return call[Block](ctx, c, r)
}

// Blocked returns the owners that are blocked.
func (c *Client) Blocked(ctx context.Context) (Blocked, error) {
	return call[Blocked](ctx, c, request{method: http.MethodGet, path: blockedPath})
}

func (h *handlers) setBlocked(w http.ResponseWriter, r *http.Request) error {
	owner, err := lanternway.ParsePeerKey(r.PathValue("key"))
	if err != nil {
		return err
	}
	blocked := r.Method == http.MethodPut
	if blocked {
		err = h.node.Block(owner)
	} else {
		err = h.node.Unblock(owner)
	}
	if err == nil {
		send(w, Block{owner, blocked})
	}
	return err
}

func (h *handlers) blocked(w http.ResponseWriter, _ *http.Request) error {
	send(w, Blocked{append([]lanternway.PeerKey{}, h.node.Blocked()...)})
	return nil
}
