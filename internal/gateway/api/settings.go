package api

import (
	"cmp"
	"context"
	"net/http"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/torrent"
)

// An UploadCap is the body of a request to change that, and of its answer.
type UploadCap struct {
	// Bytes is for a second. 0 means no cap.
	Bytes *uint32 `json:"bytes"`
}

func (h *handlers) setUploadCap(w http.ResponseWriter, r *http.Request) error {
	const example, most = `{"bytes": 100000}`, 2_000_000_000
	var body UploadCap
	if err := readBody(w, r, &body, example); err != nil {
		return err
	}
	if body.Bytes == nil || *body.Bytes > most {
		return invalid("the body must be JSON like %s, with at most %d, or 0 for no cap", example, most)
	}
	err := h.node.SetUploadCap(cmp.Or(int(*body.Bytes), lanternway.NoUploadCap))
	if err == nil {
		send(w, body)
	}
	return err
}

// AttachPath is where the handler that [Attaches] returns must be mounted.
const AttachPath = "/v1/attach"

// An Attachment is the body of a request to add the tracker to the torrents of a client on the node's machine.
type Attachment struct {
	Client string `json:"client"`
	// URL is that of its remote control, if that is not the usual one.
	URL      string `json:"url,omitempty"`
	User     string `json:"user,omitempty"`
	Password string `json:"password,omitempty"`
	// Undo takes the tracker off instead.
	Undo bool `json:"undo,omitempty"`
}

// Attaches returns a handler that passes each Attachment on.
func Attaches(attach func(context.Context, Attachment) (torrent.Result, error)) http.Handler {
	return methods{"POST": func(w http.ResponseWriter, r *http.Request) error {
		var body Attachment
		if err := readBody(w, r, &body, `{"client": "qbittorrent", "user": "admin", "password": "..."}`); err != nil {
			return err
		}
		result, err := attach(r.Context(), body)
		if err == nil {
			send(w, result)
		}
		return err
	}}
}
