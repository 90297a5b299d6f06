package api

import (
	"context"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternway/lanternway"
)

// Names is the body of a request to say what some keys are called, and of its answer.
type Names struct {
	Names map[lanternway.Key]string `json:"names"`
}

// namesAtOnce of the longest names fit in one request.
const namesAtOnce, maxName = 100, 4096

// SetNames tells the node what any number of keys are called.
func (c *Client) SetNames(ctx context.Context, names map[lanternway.Key]string) error {
	for keys := range slices.Chunk(slices.Collect(maps.Keys(names)), namesAtOnce) {
		some := Names{map[lanternway.Key]string{}}
		for _, key := range keys {
			some.Names[key] = fitName(names[key])
		}
		if _, err := call[Names](ctx, c, request{method: http.MethodPost, path: "/v1/names", body: some}); err != nil {
			return err
		}
	}
	return nil
}

// fitName cuts a name short. A magnet link may have any name, and one that is too long would cost the rest theirs.
func fitName(name string) string {
	name = strings.ToValidUTF8(name, "\uFFFD")
	return strings.ToValidUTF8(name[:min(len(name), maxName)], "")
}

// Library returns a page of what the node provides. The cursor is empty, or the Next of the page before.
func (c *Client) Library(ctx context.Context, cursor string) (Published, error) {
	query := url.Values{"limit": {strconv.Itoa(lanternway.MaxLimit)}, "cursor": {cursor}}
	return call[Published](ctx, c, request{method: http.MethodGet, path: "/v1/library?" + query.Encode()})
}

func (h *handlers) setNames(w http.ResponseWriter, r *http.Request) error {
	var body Names
	if err := readBody(w, r, &body, `{"names": {"c12fe1c06bba254a9dc9f519b335aa7c1367a88a": "holiday.mkv"}}`); err != nil {
		return err
	}
	if len(body.Names) == 0 || len(body.Names) > MaxBatch {
		return invalid("there must be between 1 and %d names", MaxBatch)
	}
	err := h.node.SetNames(body.Names)
	if err == nil {
		send(w, body)
	}
	return err
}

func (h *handlers) library(w http.ResponseWriter, r *http.Request) error {
	limit, err := readLimit(r)
	if err != nil {
		return err
	}
	page, err := h.node.SearchLibrary(r.URL.Query().Get("search"), limit, r.URL.Query().Get("cursor"))
	if err == nil {
		send(w, Published{each(page.Publications, publicationFrom), page.Total, page.Next})
	}
	return err
}
