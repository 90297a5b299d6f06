package web_test

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

func TestUnconfirmedRecordsAreListedAsSuch(t *testing.T) {
	node := testnet(t, 8)[0]
	provide(t, node, keyNumber(1), "/ip4/192.0.2.7/tcp/6881", time.Hour)
	found, err := node.Find(t.Context(), keyNumber(1), lanternway.Query{})
	must(t, err)
	routes := http.NewServeMux()
	routes.Handle("/", api.Routes(node))
	routes.HandleFunc("GET /v1/providers/", func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusGatewayTimeout)
		doubt := &lanternway.UnsettledError{Reason: "holders_silent", Unconfirmed: found.Records, Err: lanternway.ErrTimedOut}
		_ = json.NewEncoder(w).Encode(api.ProblemOf(doubt))
	})
	server := listen(t, "")
	server.Open(routes)
	b := open(t, server.URL())
	b.shows("#answer", "you looked for yourself")
	b.enter(searchBox, keyNumber(1).String())
	for _, text := range []string{"1 unconfirmed record", "too few of the peers", "192.0.2.7"} {
		b.shows("#answer", text)
	}
}
