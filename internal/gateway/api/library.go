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
	// Paths are those of the files that the keys came from.
	Paths map[lanternway.Key]string `json:"paths,omitempty"`
}

// maxNamesBody is room for a batch of the longest names and paths, even if every byte has to be escaped.
const maxName, maxNamesBody = 4096, 64 << 20

// SetNames tells the node what any number of keys are called.
func (c *Client) SetNames(ctx context.Context, names map[lanternway.Key]string) error {
	return c.SetNamesAndPaths(ctx, names, nil)
}

// SetNamesAndPaths also tells it which files some of them came from.
func (c *Client) SetNamesAndPaths(ctx context.Context, names, paths map[lanternway.Key]string) error {
	all := maps.Clone(names)
	for key := range paths {
		all[key] = names[key]
	}
	for keys := range slices.Chunk(slices.Collect(maps.Keys(all)), MaxBatch) {
		some := Names{map[lanternway.Key]string{}, map[lanternway.Key]string{}}
		for _, key := range keys {
			if name, has := names[key]; has {
				some.Names[key] = fitName(name)
			}
			if path, has := paths[key]; has {
				some.Paths[key] = fitName(path)
			}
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
	const example = `{"names": {"c12fe1c06bba254a9dc9f519b335aa7c1367a88a": "holiday.mkv"}}`
	if err := readLongBody(w, r, &body, example, maxNamesBody); err != nil {
		return err
	}
	if most := max(len(body.Names), len(body.Paths)); most == 0 || most > MaxBatch {
		return invalid("there must be between 1 and %d names", MaxBatch)
	}
	err := body.keepAt(h.node)
	if err == nil {
		send(w, body)
	}
	return err
}

func (n Names) keepAt(node *lanternway.Node) (err error) {
	if len(n.Names) > 0 {
		err = node.SetNames(n.Names)
	}
	if err == nil && len(n.Paths) > 0 {
		err = node.SetPaths(n.Paths)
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
