package ipfs

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/identity"
	"github.com/lanternway/lanternway/internal/ipns/ipnstest"
)

func doubting(records ...lanternway.Record) *fakeNode {
	return &fakeNode{failure: &lanternway.UnsettledError{Reason: "holders_silent", Unconfirmed: records, Err: lanternway.ErrTimedOut}}
}

func TestUnconfirmedPeersAreVettedAndMarked(t *testing.T) {
	owner := record(1, "/ip4/192.0.2.2/tcp/4001", "/ip4/127.0.0.1/tcp/22")
	rt := newRouter(t, doubting(owner))
	for _, path := range []string{"providers/" + dagCID, "peers/" + peerIDOf(owner.Owner).String()} {
		for _, accept := range []string{"", ndjson} {
			w := ask(rt, "GET", path, accept, "")
			marked := strings.Contains(w.Body.String(), `["/ip4/192.0.2.2/tcp/4001"],"Unconfirmed":true`)
			if w.Code != http.StatusOK || !marked || w.Header().Get(reasonHeader) != "holders_silent" {
				t.Errorf("%s: got %d %v %s", path, w.Code, w.Header(), w.Body)
			}
		}
	}
	key, _ := parseCID(dagCID)
	if peers, _, err := rt.FindProviders(t.Context(), key, ""); len(peers) != 1 || !errors.Is(err, lanternway.ErrTimedOut) {
		t.Errorf("a host gets %v and %v", peers, err)
	}
	if addresses, err := rt.FindPeer(t.Context(), peerIDOf(owner.Owner)); len(addresses) != 1 || err != nil {
		t.Errorf("a host gets %v and %v", addresses, err)
	}
}

func TestALookupThatHasNotSettledIsNeverAnEmptySuccess(t *testing.T) {
	owner := record(1, "/ip4/192.0.2.2/tcp/4001")
	id := peerIDOf(owner.Owner)
	for path, node := range map[string]*fakeNode{
		"providers/" + dagCID:                            doubting(),
		"providers/" + dagCID + "?filter-addrs=quic-v1":  doubting(owner),
		"peers/" + id.String():                           doubting(),
		"peers/" + id.String() + "?filter-addrs=quic-v1": doubting(owner),
		"ipns/" + id.String():                            doubting(owner),
	} {
		w := ask(newRouter(t, node), "GET", path, "*/*", "")
		if w.Code != http.StatusGatewayTimeout || w.Header().Get("Retry-After") == "" || w.Header().Get(reasonHeader) == "" {
			t.Errorf("%s: got %d %v %s", path, w.Code, w.Header(), w.Body)
		}
	}
	if _, err := newRouter(t, doubting()).FindPeer(t.Context(), id); !errors.Is(err, lanternway.ErrTimedOut) {
		t.Errorf("a host gets %v", err)
	}
}

// One of its holders has started again while the rest of the community is off.
func TestAnUnconfirmedNameIsNotGiven(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	net, err := lanternway.StartTestnet(t.Context(), 8)
	must(err)
	config := lanternway.Config{Dir: t.TempDir(), Network: net.Network, Listen: "127.0.0.1:0"}
	holder, err := lanternway.Start(t.Context(), config)
	must(err)
	secret := identity.Secret{7}
	name := []byte(ipnstest.Sign(secret, "/ipfs/old", 1, time.Now().Add(time.Hour)))
	must(Embedded(net.Nodes[0]).PublishName(t.Context(), peerIDOf(secret.Key()), name))
	for holder.Status().Held < net.Nodes[0].Status().Held && t.Context().Err() == nil {
		time.Sleep(100 * time.Millisecond)
	}
	must(errors.Join(holder.Close(), net.Close()))
	holder, err = lanternway.Start(t.Context(), config)
	must(err)
	defer holder.Close()

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	got, err := Embedded(holder).FindName(ctx, peerIDOf(secret.Key()))
	if got != nil || !errors.Is(err, lanternway.ErrTimedOut) || len(lanternway.Unconfirmed(err)) > 0 {
		t.Errorf("got %q and %#v", got, err)
	}
}
