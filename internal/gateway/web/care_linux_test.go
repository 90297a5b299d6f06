package web_test

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"testing"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/follow"
	"github.com/lanternway/lanternway/internal/version"
	"github.com/lanternway/lanternway/lab/testbed"
)

func TestThePageListsTheMembersAndSaysWhenLookupsFail(t *testing.T) {
	nodes := testnet(t, 12)
	b := pageOf(t, nodes[0])
	b.shows("h1", "Reachable and serving")
	b.shows("#members", "1 to 10 of 12")
	b.shows("#members", version.String())
	b.fits("members")
	b.press("[data-members]")
	b.shows("#members", "11 to 12 of 12")

	for _, n := range nodes[2:] {
		must(t, n.Close())
	}
	b.enter("#search [name=key]", keyNumber(1).String())
	b.shows("h1", "Lookups fail")
	b.shows(".finding.problem", "What to do")
}

func TestThePageFollowsAListAndStops(t *testing.T) {
	nodes := testnet(t, 8)
	_, err := nodes[1].SetPointer(t.Context(), lanternway.Pointer{Label: "<b>/banned", Value: "blocked: " + nodes[2].Key().String()})
	must(t, err)
	lists, err := follow.Open(nodes[0], t.TempDir(), slog.New(slog.DiscardHandler))
	must(t, err)
	defer lists.Close()
	server, mux := listen(t, ""), api.Routes(nodes[0])
	api.MountFollowed(mux, lists)
	server.Open(mux)
	b := open(t, server.URL())
	b.shows("h1", "Reachable")
	b.enter("#follow input", "nobody")
	b.shows("#follow-said", "PEERKEY/LABEL")
	b.enter("#follow input", nodes[1].Key().String()+"/<b>/banned")
	b.shows("#followed", "1 owner blocked")
	b.shows("#followed", "/<b>/banned")
	b.fits("followed")
	b.press("[data-unfollow]")
	testbed.Eventually(t, "the block has ended", func() bool { return !nodes[0].IsListed(nodes[2].Key()) })
}

func TestAReleaseStaysText(t *testing.T) {
	const release = `<img/src=x/onerror=alert(1)><b>WWWWWWWWWWWWWWWWW`
	server, mux := listen(t, ""), http.NewServeMux()
	mux.Handle("/", api.Routes(testnet(t, 8)[0]))
	mux.HandleFunc("/v1/members", func(w http.ResponseWriter, _ *http.Request) {
		liar := api.Member{Peer: lanternway.PeerKey{1}, Addresses: []string{}, Answers: true, Release: release}
		json.NewEncoder(w).Encode(api.Members{Members: []api.Member{liar}, Total: 1})
	})
	server.Open(mux)
	b := open(t, server.URL())
	b.shows("#members", release)
	b.fits("release")
	if made := b.count("#members img, #members b"); made > 0 {
		t.Errorf("the release has made %d elements", made)
	}
}
