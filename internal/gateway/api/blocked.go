package api

import (
	"context"
	"net/http"
	"slices"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/files"
)

const blockedPath = "/v1/blocked"

// maxBlocksBody has room for all the owners that a node can block, each on an indented line.
const maxBlocksBody = 100 * files.MaxBlocked

// A Block answers a request to block or unblock an owner.
type Block struct {
	Peer    lanternway.PeerKey `json:"peer"`
	Blocked bool               `json:"blocked"`
	// Listed says that a followed list has the owner, who is then left out whether or not it is Blocked.
	Listed bool `json:"listed,omitempty"`
}

// Blocked lists the owners that a node leaves out of its answers.
type Blocked struct {
	Peers []lanternway.PeerKey `json:"peers"`
}

// BlockAll is the body of a request to block or unblock many owners at once.
type BlockAll struct {
	Peers   []lanternway.PeerKey `json:"peers"`
	Blocked *bool                `json:"blocked"`
}

// Blocks answers a [BlockAll], in the order of its owners.
type Blocks struct {
	Blocks []Block `json:"blocks"`
}

// SetBlocked blocks or unblocks all of the owners or none, and waits until that is on disk.
func (c *Client) SetBlocked(ctx context.Context, owners []lanternway.PeerKey, blocked bool) (Blocks, error) {
	return call[Blocks](ctx, c, request{method: http.MethodPost, path: blockedPath, body: BlockAll{owners, &blocked}})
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
	blocks, err := h.changeBlocks([]lanternway.PeerKey{owner}, r.Method == http.MethodPut)
	if err == nil {
		send(w, blocks[0])
	}
	return err
}

func (h *handlers) setAllBlocked(w http.ResponseWriter, r *http.Request) error {
	const example = `{"peers": ["PEER KEY"], "blocked": true}`
	var body BlockAll
	if err := readLongBody(w, r, &body, example, maxBlocksBody); err != nil {
		return err
	}
	if body.Peers == nil || body.Blocked == nil || slices.Contains(body.Peers, lanternway.PeerKey{}) {
		return invalid("the body must be JSON like %s", example)
	}
	blocks, err := h.changeBlocks(body.Peers, *body.Blocked)
	if err == nil {
		send(w, Blocks{blocks})
	}
	return err
}

func (h *handlers) changeBlocks(owners []lanternway.PeerKey, blocked bool) ([]Block, error) {
	change := h.node.Unblock
	if blocked {
		change = h.node.Block
	}
	if err := change(owners...); err != nil {
		return nil, err
	}
	blocks := make([]Block, len(owners))
	for i, owner := range owners {
		blocks[i] = Block{owner, blocked, h.node.IsListed(owner)}
	}
	return blocks, nil
}

func (h *handlers) blocked(w http.ResponseWriter, _ *http.Request) error {
	send(w, Blocked{append([]lanternway.PeerKey{}, h.node.Blocked()...)})
	return nil
}
