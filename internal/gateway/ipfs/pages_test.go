package ipfs

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
)

// A pagedNode has pages of providers with TCP, and on the last one with WebSocket. Each page takes a second.
type pagedNode struct {
	*fakeNode
	pages, failsAt, asked int
}

func (n *pagedNode) Find(_ context.Context, _ lanternway.Key, q lanternway.Query) (a lanternway.Answer, err error) {
	time.Sleep(time.Second)
	page, _ := strconv.Atoi(q.Cursor)
	if n.asked++; n.asked == n.failsAt {
		return a, lanternway.ErrTimedOut
	}
	for i := range lanternway.DefaultLimit {
		address := fmt.Sprintf("/ip4/8.8.%d.%d/tcp/4001", page, i+1)
		if page == n.pages-1 && i == 0 {
			address += "/ws/p2p/" + kubo
		}
		owner := lanternway.PeerKey{1, byte(page), byte(i)}
		a.Records = append(a.Records, lanternway.Record{Owner: owner, Addresses: []multiaddr.Multiaddr{multiaddr.StringCast(address)}})
	}
	if page < n.pages-1 {
		a.Next = fmt.Sprint(page + 1)
	}
	return a, nil
}

func TestFiltersApplyAcrossPages(t *testing.T) {
	for _, c := range []struct {
		query                         string
		pages, failsAt, status, peers int
		asked                         int
	}{
		{"", 5, 0, http.StatusOK, 20, 1},
		{"filter-addrs=tcp", 5, 0, http.StatusOK, 20, 1},
		{"filter-addrs=ws", 5, 0, http.StatusOK, 1, 5},
		{"filter-protocols=transport-bitswap", 5, 0, http.StatusOK, 1, 5},
		{"filter-addrs=webtransport", 5, 0, http.StatusOK, 0, 5},
		{"filter-addrs=ws", 5, 3, http.StatusGatewayTimeout, 0, 3},
		{"filter-addrs=ws", 100, 0, http.StatusGatewayTimeout, 0, 11},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := &pagedNode{fakeNode: &fakeNode{}, pages: c.pages, failsAt: c.failsAt}
			router := newRouter(t, node.fakeNode)
			router.node = node
			w := ask(router, "GET", "providers/"+rawCID+"?"+c.query, "", "")
			if peers := strings.Count(w.Body.String(), `"Schema"`); w.Code != c.status || peers != c.peers || node.asked != c.asked {
				t.Errorf("%+v: %d with %d peers, after %d pages", c, w.Code, peers, node.asked)
			}
		})
	}
}

func TestRefusalsAreAsTheStandardHasThem(t *testing.T) {
	router := newRouter(t, &fakeNode{failure: lanternway.ErrBusy})
	if w := ask(router, "PUT", "ipns/nonsense", "", ""); w.Code != http.StatusBadRequest {
		t.Errorf("a bad name gets %d", w.Code)
	}
	if w := ask(router, "GET", "providers/"+rawCID, "", ""); w.Code != http.StatusTooManyRequests || w.Header().Get("Retry-After") != "1" {
		t.Errorf("a busy node says %d, %v", w.Code, w.Header())
	}
}
