package api

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/follow"
)

const followedPath = "/v1/followed"

// A FollowedList is a [follow.List] in JSON.
type FollowedList struct {
	follow.Name
	Followed bool `json:"followed"`
	// Count is that of the owners in the version that is in force. Peers has them, in the answer about one list.
	Count   int                  `json:"count"`
	Peers   []lanternway.PeerKey `json:"peers,omitempty"`
	Updated time.Time            `json:"updated,omitzero"`
	Checked time.Time            `json:"checked,omitzero"`
	Error   string               `json:"error,omitempty"`
}

// Followed has the lists that a node follows.
type Followed struct {
	Lists []FollowedList `json:"lists"`
}

// Followed returns those lists.
func (c *Client) Followed(ctx context.Context) (Followed, error) {
	return call[Followed](ctx, c, request{method: http.MethodGet, path: followedPath})
}

// SetFollowed begins or ends the following of a list, and waits until that is on disk.
func (c *Client) SetFollowed(ctx context.Context, name follow.Name, followed bool) (FollowedList, error) {
	r := request{method: http.MethodDelete, path: followedPath + "/" + url.PathEscape(name.String())}
	if followed {
		r.method = http.MethodPut
	}
	return call[FollowedList](ctx, c, r)
}

// MountFollowed adds the routes of a node's followed lists.
func MountFollowed(mux *http.ServeMux, f *follow.Follower) {
	mux.Handle(followedPath, methods{"GET": func(w http.ResponseWriter, _ *http.Request) error {
		send(w, Followed{each(f.Lists(), followedFrom)})
		return nil
	}})
	one := func(w http.ResponseWriter, r *http.Request) error {
		reply, err := serveFollowed(f, r)
		if err == nil {
			send(w, reply)
		}
		return err
	}
	mux.Handle(followedPath+"/{name...}", methods{"GET": one, "PUT": one, "DELETE": one})
}

func serveFollowed(f *follow.Follower, r *http.Request) (FollowedList, error) {
	name, err := follow.ParseName(r.PathValue("name"))
	switch {
	case err != nil:
	case r.Method == http.MethodPut:
		list, err := f.Follow(r.Context(), name)
		return followedFrom(list), err
	case r.Method == http.MethodDelete:
		err = f.Unfollow(name)
	}
	for _, list := range f.Lists() {
		if list.Name == name {
			reply := followedFrom(list)
			reply.Peers = list.Owners
			return reply, err
		}
	}
	return FollowedList{Name: name}, err
}

func followedFrom(l follow.List) FollowedList {
	reply := FollowedList{Name: l.Name, Followed: true, Count: len(l.Owners)}
	reply.Updated, reply.Checked = l.Updated.UTC(), l.Checked.UTC()
	if l.Err != nil {
		reply.Error = l.Err.Error()
	}
	return reply
}
