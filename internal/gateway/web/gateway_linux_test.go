package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/public"
	"github.com/lanternway/lanternway/internal/gateway/public/publictest"
	"github.com/lanternway/lanternway/internal/record"
)

// A linked node's network names another gateway.
type linked struct {
	*publictest.Node
	gateway string
}

func (n linked) Network() *lanternway.Network {
	network := publictest.Network()
	network.Gateways = []string{n.gateway}
	return network
}

// The page's own gateway lives in the past here, and the honest one has another origin.
func TestAPublicGatewaysPageShowsOnlyWhatItHasVerified(t *testing.T) {
	const hash = "c12fe1c06bba254a9dc9f519b335aa7c1367a88a"
	content, _ := lanternway.ParseKey(hash)
	key, then, now := record.ProvidersOf(content.Multihash()), time.Now().Add(-time.Minute), time.Now()
	past, present := new(publictest.Node), new(publictest.Node)
	for i := range 27 {
		owner, d := publictest.NewOwner(i, true), publictest.Offer(key, now, 6881+i)
		past.Hold(owner.Sign(publictest.Offer(key, then, 666)))
		if i%9 == 0 {
			d = publictest.Withdrawal(key, now)
		} else if i%2 == 0 {
			url, _ := lanternway.ParseAddress(fmt.Sprintf("https://mirror%d.example.org/releases/<b>lantern</b>-1.4.tar.gz", i))
			d.Addresses = append(d.Addresses, url.Bytes())
		}
		present.Hold(owner.Sign(d))
	}
	owner := publictest.NewOwner(0, true)
	for node, value := range map[*publictest.Node]struct {
		text string
		set  time.Time
	}{past: {"old", then}, present: {"<img src=x> release 12", now}} {
		d := publictest.Offer(record.PointerOf(owner.Key, "latest"), value.set, 1)
		d.Addresses = record.Pieces(value.text)
		node.Hold(owner.Sign(d))
	}
	var isDown atomic.Bool
	honest := public.New(present, public.Policy{})
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isDown.Load() {
			r.URL.Path = "/v1/gone"
		}
		honest.ServeHTTP(w, r)
	}))
	defer other.Close()
	own := httptest.NewServer(public.New(linked{past, other.URL}, public.Policy{}))
	defer own.Close()

	b := open(t, own.URL)
	b.shows("#trust", "asks 2 gateways")
	b.fits("gateway-empty")
	b.enter("#what", "magnet:?xt=urn:btih:"+hash)
	b.shows("#verdict", "20 providers so far")
	b.fits("gateway-found")
	b.do(chromedp.Click(chromedp.CSS("#more")))
	b.shows("#verdict", "24 providers")
	if eval[bool](b, `document.body.innerText.includes("tcp/666")`) || b.count("#records a") != 12 || b.count("#records b") > 0 {
		t.Error("the page shows an earlier version, or not each URL as a link")
	}
	b.enter("#what", owner.Key.String()+"/latest")
	b.shows("#records", "<img src=x> release 12")
	b.enter("#what", hash[:39]+"0")
	b.shows("#verdict", "Not found")
	b.enter("#what", hash+strings.Repeat("2", 24)) // Clients announce the first 40 digits of a version 2 info hash.
	b.shows("#verdict", "20 providers so far")
	b.do(chromedp.Click(chromedp.CSS("#more")))
	b.shows("#verdict", "24 providers")
	b.enter("#what", "a film")
	b.shows("#detail", "not a SHA-256")

	// The marks outlast the page.
	isDown.Store(true)
	b.do(chromedp.Navigate(own.URL + "/?again#" + owner.Key.String() + "/latest"))
	b.shows("#verdict", "No answer")
	b.fits("gateway-no-answer")
	if b.count("#records li") > 0 {
		t.Error("the page has gone back to an earlier value")
	}
}
