package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/torrent"
)

func TestAnotherClientsAnnounceProvesNothing(t *testing.T) {
	key, _ := lanternway.ParseKey(strings.Repeat("1", 40))
	for _, c := range []struct {
		announcer string
		// It listens at listens and announces 51413, and the client that is being attached has port.
		listens, port uint16
		want          torrent.Fate
	}{
		{"transmission", 51413, 6881, torrent.Unheard}, {"transmission", 51413, 51413, torrent.Published},
		{"qbittorrent", 6881, 6881, torrent.Published}, {"qbittorrent", 51413, 6881, torrent.Unheard},
	} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(w, `{"programs": [{"name": %q, "standing": "published"}], "publications": `+
				`[{"key": "%v", "announced": true, "saved": true, "addresses": ["/ip4/192.0.2.7/tcp/51413"], "client_ports": [%d]}]}`, c.announcer, key, c.listens)
		}))
		witness := (&client{Client: api.NewClient(node.URL)}).witnessFor("qbittorrent", c.port)
		if fates, _, err := witness(t.Context(), []lanternway.Key{key}); err != nil || fates[key] != c.want {
			t.Errorf("with %+v the fate is %v: %v", c, fates[key], err)
		}
		node.Close()
	}
}
