package ipfs

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway/internal/gateway/lease/leasetest"
	"github.com/lanternway/lanternway/internal/knownbug"
)

// Two histories look alike here. In both, Kubo has provided a file for a day, and the node has been off for longer.
// Kubo has either kept the file or unpinned it, and one that is not attached cannot be asked which.
func TestAFileOfAKuboThatIsNotAttachedComesBackOnlyIfItsNextRoundHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, kept, unpinned := &fakeNode{}, cids(2)[:1], cids(2)[1:]
		book := leasetest.New(t, node)
		before := routerOn(t, node, book)
		for _, c := range cids(2) {
			ask(before, "PUT", "providers/", "", provideBodyFor(kubo, c, "", 24*time.Hour))
		}
		time.Sleep(25 * time.Hour)
		after := routerOn(t, node, book)
		if after.CatchUp(t.Context()); leased(after, cids(2)) > 0 {
			t.Error("a file that may have been unpinned is published again")
		}
		ask(after, "PUT", "providers/", "", provideBodyFor(kubo, kept[0], "", 24*time.Hour))
		if leased(after, kept) != 1 || leased(after, unpinned) != 0 {
			t.Error("the next round has not brought back just its own files")
		}
	})
}

func TestAStartAsksTheAttachedKuboForWhatItHasAddedMeanwhile(t *testing.T) {
	rt := newRouter(t, &fakeNode{})
	asked := attachMock(t, rt)
	ask(rt, "PUT", "providers/", "", provideBodyFor(kubo, cids(1)[0], "", 24*time.Hour))
	if rt.CatchUp(t.Context()); !asked.Load() {
		t.Error("Kubo has not been asked")
	}
}

// Kubo's RPC API has no command that gives a record which Kubo has failed to put. This one would answer any.
func TestANameThatKuboPublishedWhileItsNodeWasOffIsAskedFor(t *testing.T) {
	rt := newRouter(t, &fakeNode{})
	var rounds, names atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch command := strings.TrimPrefix(r.URL.Path, "/api/v0/"); {
		case command == "routing/reprovide":
			rounds.Add(1)
		case command == "routing/get", strings.HasPrefix(command, "name/"):
			names.Add(1)
		}
		json.NewEncoder(w).Encode(map[string]any{"ID": kubo, "Keys": []any{map[string]any{"Name": "self", "Id": kubo}}})
	}))
	defer server.Close()
	rt.attached.kubo = Kubo{ID: kubo, API: netip.MustParseAddrPort(server.Listener.Addr().String())}
	if rt.CatchUp(t.Context()); rounds.Load() == 0 {
		t.Fatal("Kubo has not been reached")
	}
	knownbug.Shows(t, "name-missed-at-restart", names.Load() == 0, "a start does nothing about Kubo's names")
}
