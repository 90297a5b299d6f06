package api

import (
	"context"
	"net/http"
	"slices"

	"github.com/lanternway/lanternway"
)

const (
	originsPath = "/v1/origins"
	// pathsAtOnce is large, since the node goes through all its keys for each request. maxOriginsBody is room for them.
	pathsAtOnce, maxOriginsBody = 20_000, 32 << 20
)

// Paths is the body of a request for the keys that came from some files or folders.
type Paths struct {
	Paths []string `json:"paths"`
}

// Origins answers it.
type Origins struct {
	Origins []Origin `json:"origins"`
}

// An Origin is a [lanternway.Origin] in JSON.
type Origin struct {
	Key    lanternway.Key `json:"key"`
	Name   string         `json:"name,omitempty"`
	Path   string         `json:"path,omitempty"`
	Within string         `json:"within"`
}

// ProvidedFrom returns the keys that the node provides from files at or below any number of paths.
func (c *Client) ProvidedFrom(ctx context.Context, paths []string) (origins []Origin, err error) {
	for some := range slices.Chunk(paths, pathsAtOnce) {
		body := Paths{each(some, fitName)}
		reply, err := call[Origins](ctx, c, request{method: http.MethodPost, path: originsPath, body: body})
		if err != nil {
			return nil, err
		}
		asGiven := map[string]string{}
		for i, fitted := range body.Paths {
			asGiven[fitted] = some[i]
		}
		for _, o := range reply.Origins {
			o.Within = asGiven[o.Within]
			origins = append(origins, o)
		}
	}
	return origins, nil
}

func (h *handlers) origins(w http.ResponseWriter, r *http.Request) error {
	var body Paths
	if err := readLongBody(w, r, &body, `{"paths": ["/srv/films/holiday.mkv"]}`, maxOriginsBody); err != nil {
		return err
	}
	if len(body.Paths) == 0 || len(body.Paths) > pathsAtOnce {
		return invalid("there must be between 1 and %d paths", pathsAtOnce)
	}
	send(w, Origins{each(h.node.ProvidedFrom(body.Paths), func(o lanternway.Origin) Origin { return Origin(o) })})
	return nil
}
