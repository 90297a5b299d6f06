package api

import (
	"context"
	"net/http"

	"github.com/lanternway/lanternway/internal/gateway/egress"
)

// ProgramsPath is where the handler that [ProgramsOf] returns must be mounted.
const ProgramsPath = "/v1/programs"

// Programs are the BitTorrent and IPFS programs that have asked to be published.
type Programs struct {
	Programs []egress.Program `json:"programs"`
}

// A Confirmation is the user's word that a program may be published at some addresses. With Undo it is taken back.
type Confirmation struct {
	Program   string   `json:"program"`
	Addresses []string `json:"addresses,omitempty"`
	Undo      bool     `json:"undo,omitempty"`
}

// Programs returns the programs that have asked to be published, and whether they are.
func (c *Client) Programs(ctx context.Context) (Programs, error) {
	return call[Programs](ctx, c, request{method: http.MethodGet, path: ProgramsPath})
}

// Confirm gives the node a Confirmation, and waits until that is on disk.
func (c *Client) Confirm(ctx context.Context, word Confirmation) (Programs, error) {
	return call[Programs](ctx, c, request{method: http.MethodPost, path: ProgramsPath, body: word})
}

// ProgramsOf returns a handler that lists the programs of a rule, and passes each Confirmation on to it.
func ProgramsOf(rule *egress.Rule) http.Handler {
	list := func(w http.ResponseWriter, _ *http.Request) error {
		send(w, Programs{rule.Programs()})
		return nil
	}
	return methods{"GET": list, "POST": func(w http.ResponseWriter, r *http.Request) error {
		var word Confirmation
		err := readBody(w, r, &word, `{"program": "qbittorrent", "addresses": ["192.0.2.7"]}`)
		switch {
		case err != nil:
		case word.Undo:
			err = rule.Revoke(r.Context(), word.Program)
		default:
			err = rule.Confirm(r.Context(), word.Program, word.Addresses)
		}
		if err != nil {
			return err
		}
		return list(w, r)
	}}
}
