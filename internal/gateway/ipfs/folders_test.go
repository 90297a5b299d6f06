package ipfs

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/lease/leasetest"
	"github.com/lanternway/lanternway/internal/gateway/refusal"
)

// attachFolders attaches a Kubo that wants a password. Of all, 0 is a folder with the file 1 and the folder 2, which has
// the file 3. That has the chunk 4. The folder 5 has the file 6, and no recursive pin.
func attachFolders(t *testing.T, rt *Router, all []string, secret string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked, _ := parseCID(r.URL.Query().Get("arg"))
		i := slices.IndexFunc(all, func(text string) bool {
			key, _ := parseCID(strings.Trim(text, `"`))
			return key == asked
		})
		link := func(name string, to, kind int) {
			fmt.Fprintf(w, `{"Objects": [{"Links": [{"Name": %q, "Hash": %s, "Type": %d}]}]}`+"\n", name, all[to], kind)
		}
		switch command := strings.TrimPrefix(r.URL.Path, "/api/v0/"); {
		case r.Header.Get("Authorization") != "Bearer sesame", command != "version" && !slices.Contains(RPCCommands, command):
			w.WriteHeader(http.StatusForbidden)
		case command == "ls" && i == 0:
			link("a", 1, 2)
			link("inner", 2, folderType)
		case command == "ls" && i == 3:
			link("", 4, 2)
		case command == "ls" && (i == 2 || i == 5):
			link("b", i+1, 2)
		case command == "ls", command == "pin/ls" && i == 5, command == "routing/reprovide":
			http.Error(w, `{"Message": "no such thing"}`, http.StatusInternalServerError)
		default:
			fmt.Fprintf(w, `{"ID": %q, "Addresses": ["/ip4/192.168.1.2/tcp/1"]}`, kubo)
		}
	}))
	t.Cleanup(server.Close)
	rt.attached.kubo = Kubo{ID: kubo, API: netip.MustParseAddrPort(server.Listener.Addr().String()), Secret: secret, ListFolders: true}
}

func lastRefusal(rt *Router) (last string) {
	for _, tally := range rt.Refusals.Tallies() {
		last += tally.Last
	}
	return last
}

func TestTheFilesInAPinnedFolderArePublishedAndNoChunks(t *testing.T) {
	rt, all := newRouter(t, &fakeNode{}), cids(7)
	attachFolders(t, rt, all, "sesame")
	for _, root := range []int{0, 3, 5} {
		ask(rt, "PUT", "providers/", "", provideBody(kubo, all[root], `"/ip4/192.0.2.1/tcp/4001"`))
	}
	for i, want := range []int{1, 1, 1, 1, 0, 1, 0} {
		if got := leased(rt, all[i:i+1]); got != want {
			t.Errorf("block %d has %d leases", i, got)
		}
	}
	if last := lastRefusal(rt); last != "" {
		t.Errorf("the status says %q", last)
	}
}

func TestWhatKuboRefusesTheNodeIsShown(t *testing.T) {
	rt, all := newRouter(t, &fakeNode{}), cids(7)
	attachFolders(t, rt, all, "")
	ask(rt, "PUT", "providers/", "", provideBody(kubo, all[0], `"/ip4/192.0.2.1/tcp/4001"`))
	if last := lastRefusal(rt); leased(rt, all) != 1 || !strings.Contains(last, "password") {
		t.Errorf("there are %d leases, and the status says %q", leased(rt, all), last)
	}
	attachFolders(t, rt, all, "sesame")
	if rt.reprovide(t.Context(), rt.attached.get()); !strings.Contains(lastRefusal(rt), "no such thing") {
		t.Errorf("after a round that Kubo has refused, the status says %q", lastRefusal(rt))
	}
}

func TestFilesWithoutAnAddressAreNoticedAfterARestart(t *testing.T) {
	node, all := &fakeNode{}, cids(7)
	book := leasetest.New(t, node)
	before := routerOn(t, node, book)
	ask(before, "PUT", "providers/", "", provideBody(kubo, all[1], `"/ip4/127.0.0.1/tcp/1"`))
	ask(before, "PUT", "providers/", "", provideBody(kubo, all[4], `"/ip4/192.168.1.2/tcp/1"`))
	rt := routerOn(t, node, book)
	attachFolders(t, rt, all, "sesame")
	rt.CatchUp(t.Context())
	rt.Refusals = refusal.NewLog("router", time.Hour) // The start has asked for a round too.
	if rt.tendAddresses(t.Context(), false); !strings.Contains(lastRefusal(rt), "routing/reprovide") {
		t.Error("Kubo has not been asked to repeat its round")
	}
}
