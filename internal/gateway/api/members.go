package api

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/lanternway/lanternway"
)

const membersPath = "/v1/members"

// A Member is a [lanternway.Member] in JSON.
type Member struct {
	Peer      lanternway.PeerKey `json:"peer"`
	Addresses []string           `json:"addresses"`
	Answers   bool               `json:"answers"`
	LastHeard time.Time          `json:"last_heard,omitzero"`
	Release   string             `json:"release,omitempty"`
	Awaited   bool               `json:"awaited,omitempty"`
	Self      bool               `json:"self,omitempty"`
}

// Members is a page of those that a node knows.
type Members struct {
	Members []Member `json:"members"`
	Total   int      `json:"total"`
	Next    string   `json:"next,omitempty"`
}

// Members returns up to limit of them, from a cursor on.
func (c *Client) Members(ctx context.Context, limit int, cursor string) (Members, error) {
	path := fmt.Sprintf("%s?limit=%d&cursor=%s", membersPath, limit, url.QueryEscape(cursor))
	return call[Members](ctx, c, request{method: http.MethodGet, path: path})
}

func (h *handlers) members(w http.ResponseWriter, r *http.Request) error {
	limit, err := readLimit(r)
	if err != nil {
		return err
	}
	if r.URL.Query().Get("limit") == "" {
		limit = lanternway.MaxLimit
	}
	page, err := h.node.Members(r.Context(), limit, r.URL.Query().Get("cursor"))
	if err != nil {
		return err
	}
	memberFrom := func(m lanternway.Member) Member {
		return Member{
			Peer: m.Key, Addresses: each(m.Addresses, udpMultiaddr), Answers: m.Answers, Release: m.Release,
			LastHeard: m.LastHeard.UTC().Truncate(time.Second), Awaited: m.Awaited, Self: m.Key == h.node.Key(),
		}
	}
	send(w, Members{each(page.Members, memberFrom), page.Total, page.Next})
	return nil
}
