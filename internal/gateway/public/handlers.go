package public

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/dht/lookup"
	"github.com/lanternway/lanternway/internal/dht/paging"
	"github.com/lanternway/lanternway/internal/dht/query"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/via"
)

const (
	// maxLimit is the most records in one answer.
	maxLimit = 5 * lanternway.DefaultLimit
	// recordsTime leaves a verifying client time to ask the other gateways about an unconfirmed answer.
	recordsTime = 6 * time.Second
)

func (g *Gateway) findProviders(w http.ResponseWriter, r *http.Request, v *visit) error {
	content, err := api.ContentIn(r)
	if err != nil {
		return err
	}
	return g.findPage(w, r, v, keysOf(content.Keys...))
}

func (g *Gateway) findPeer(w http.ResponseWriter, r *http.Request, v *visit) error {
	key, err := lanternway.ParsePeerKey(r.PathValue("key"))
	if err != nil {
		return err
	}
	return g.findPage(w, r, v, []record.Key{record.AddressOf(key)})
}

func (g *Gateway) findPage(w http.ResponseWriter, r *http.Request, v *visit, keys []record.Key) error {
	q, err := queryIn(r)
	if err == nil {
		g.send(w, g.lookUp(r.Context(), v, inquiry{keys: keys, query: q}), asPage, pageOf)
	}
	return err
}

func (g *Gateway) findPointer(w http.ResponseWriter, r *http.Request, v *visit) error {
	peer, label, _ := strings.Cut(r.PathValue("name"), "/")
	owner, err := lanternway.ParsePeerKey(peer)
	if err != nil {
		return err
	}
	label = norm.NFC.String(label)
	if err := lanternway.CheckLabel(label); err != nil {
		return err
	}
	if _, err := queryIn(r); err != nil {
		return err
	}
	found := g.lookUp(r.Context(), v, inquiry{keys: []record.Key{record.PointerOf(owner, label)}, query: firstPage})
	g.send(w, found, asPointer, func(a lanternway.Answer) any { return api.PointerOf(label, a.Records[0]) })
	return nil
}

// findRecords answers a verifying client.
func (g *Gateway) findRecords(w http.ResponseWriter, r *http.Request, v *visit) error {
	asked, err := via.ParseQuestion(r.PathValue("key"), r.URL.Query())
	if err != nil {
		return invalid("%w", err)
	}
	// Clients that have been shown the same pages then ask the same question.
	slices.Sort(asked.Owners)
	owners := slices.Compact(asked.Owners)
	in := inquiry{keys: []record.Key{asked.Key}, owners: owners, query: firstPage, within: recordsTime}
	in.query.Cursor = paging.CursorAt(query.Cursor{Salt: asked.Salt, After: asked.After})
	found := g.lookUp(r.Context(), v, in)
	doubt := lookup.NoReason
	switch {
	// This gateway may be the client's only honest one, and the withdrawals may be beyond the split.
	case string(found.Reason) == lookup.NetworkSplit.String():
		doubt = lookup.NetworkSplit
	// A client takes a later page that is not full for the last.
	case asked.After > 0 && found.Next != "" && len(found.Records) < via.PageSize:
		doubt = lookup.HoldersSilent
	}
	if doubt != lookup.NoReason {
		found = &result{Answer: lanternway.Answer{Ended: found.Ended}, err: unsettled(doubt, found.Records)}
	}
	g.send(w, found, asRecords, replyOf)
	return nil
}

var firstPage = lanternway.Query{Limit: lanternway.DefaultLimit}

// queryIn reads the parameters of a lookup. A request for early records gets the settled answer alone.
func queryIn(r *http.Request) (lanternway.Query, error) {
	if r.URL.RawQuery == "" {
		return firstPage, nil
	}
	watches, err := api.AsksToWatch(r)
	if err != nil {
		return firstPage, err
	}
	q, err := api.QueryIn(r)
	switch {
	case watches || q.Explain:
		return q, fmt.Errorf("%w, and neither watches nor explains them", errPrivate)
	case q.Limit > maxLimit:
		return q, invalid("at a gateway, a limit must be between 1 and %d", maxLimit)
	}
	return q, err
}

func keysOf(content ...lanternway.Key) []record.Key {
	keys := make([]record.Key, len(content))
	for i, key := range content {
		keys[i] = record.ProvidersOf(key.Multihash())
	}
	return keys
}
