package web_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/multiformats/go-multiaddr"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/lab/testbed"
)

// These tests hold the page to the node's state, whatever the tab has done or seen.

const addressBox, listBox = "#share [name=address]", "#share [name=link]"

func rowOf(i int) string { return fmt.Sprintf("[data-row='%v']", keyNumber(i)) }

func (b *tab) paste(list string) {
	b.t.Helper()
	b.fill(listBox, list)
	b.press("#share button")
}

// stoppable opens the page of a node that does not answer while the flag is set.
func stoppable(t *testing.T, node *lanternway.Node) (*tab, *atomic.Bool) {
	server, routes, stopped := listen(t, ""), api.Routes(node), new(atomic.Bool)
	server.Open(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if stopped.Load() {
			panic(http.ErrAbortHandler)
		}
		routes.ServeHTTP(w, r)
	}))
	b := open(t, server.URL())
	b.shows("#answer", "you looked for yourself")
	return b, stopped
}

func TestAPastedListIsTakenWhole(t *testing.T) {
	node := testnet(t, 8)[0]
	b := pageOf(t, node)
	b.paste(fmt.Sprintf("magnet:?xt=urn:btih:%040d&dn=a+film\nmagnet:?xt=urn:btih:%040d&dn=b\n", 1, 2))
	b.shows("#share-said", "Added 2 items")
	b.paste(fmt.Sprintf("name\thash\tprivate\nc\t%v\tno\nours\t%v\tyes\ncut\tabc\tno\n#1 Hits\t%v\tno\n# old\t%v\tno\n",
		keyNumber(3), keyNumber(4), keyNumber(5), keyNumber(6)))
	for _, want := range []string{"Added 1 item", "ours is a private torrent", "Line 4: ", "Line 5: ", "Passed over: Line 6"} {
		b.shows("#share-said", want)
	}
	b.fits("list")
	expectLibrary(t, node, "a film", "b", "c")

	var long strings.Builder
	for i := range 1500 {
		fmt.Fprintf(&long, "%v  reel %d\n", keyNumber(100+i), i)
	}
	b.paste(long.String())
	b.shows("#share-said", "Added 1,500 items")
	if got := len(node.Published()); got != 1503 || node.Name(keyNumber(1599)) != "reel 1499" {
		t.Errorf("the node has %d keys, and calls the last %q", got, node.Name(keyNumber(1599)))
	}
}

func TestARowShowsWhatTheNodeSays(t *testing.T) {
	node := testnet(t, 8)[0]
	stock(t, node, 0, "film")
	b, stopped := stoppable(t, node)
	b.shows(rowOf(0), "renews within")
	stopped.Store(true)
	b.press("[data-withdraw]")
	b.shows("#library-said", "did not answer")
	b.shows("h1", "The node does not answer")
	b.shows(rowOf(0), "renews within")
	stopped.Store(false)
	b.shows("h1", "Reachable and serving")
	b.shows(rowOf(0), "renews within")

	b.press("[data-withdraw]")
	b.shows("#library-said", "Withdrew “film”")
	b.shows(rowOf(0), "withdrawn")
	b.paste(keyNumber(0).String())
	b.shows("#share-said", "Added 1 item")
	b.shows(rowOf(0), "renews within")
	b.hides("#library-said")

	_, err := node.Withdraw(t.Context(), keyNumber(0))
	must(t, err)
	b.shows(rowOf(0), "withdrawn")
	b.hides("#share-said")
	_, err = node.Provide(t.Context(), keyNumber(0), lanternway.Offer{Once: true, Lifetime: 5 * time.Second})
	must(t, err)
	b.shows(rowOf(0), "expires in")
	b.shows(rowOf(0), "expired")
}

func TestAWithdrawalThatIsNotSavedOutlastsAReload(t *testing.T) {
	network := testnet(t, 8)
	node := network[1]
	stock(t, node, 0, "by the page", "by a command")
	b := pageOf(t, node)
	b.shows(rowOf(0), "renews within")
	b.shows(rowOf(1), "renews within")
	for _, n := range append(network[2:], network[0]) {
		must(t, n.Close())
	}
	b.press(rowOf(0) + " [data-withdraw]")
	must(t, node.WithdrawAll(t.Context(), []lanternway.Key{keyNumber(1)}))
	b.shows("#leaving", "2 withdrawals")
	b.do(chromedp.Reload())
	b.shows("#leaving", "Not saved yet: 2 withdrawals")
	b.shows(rowOf(1), "being withdrawn")
	b.fits("leaving")
	b.press(rowOf(0) + " [data-undo]")
	b.shows("#leaving", "Not saved yet: 1 withdrawal.")
	expectLibrary(t, node, "by the page")
}

func TestRowsStayUnderThePointer(t *testing.T) {
	node := testnet(t, 8)[0]
	stock(t, node, 0, "a", "b", "c", "d")
	b := pageOf(t, node)
	b.shows(rowOf(3), "renews within")
	target := eval[string](b, `document.querySelector(".library li:nth-child(3)").dataset.row`)
	button := fmt.Sprintf("[data-withdraw='%s']", target)
	click := b.pointAt(button)
	placeOf := func() []float64 {
		return eval[[]float64](b, `(r => [Math.round(r.x + r.width/2), Math.round(r.y + r.height/2)])(document.querySelector(%q).getBoundingClientRect())`, button)
	}
	at := placeOf()
	_, err := chromedp.Call(b.ctx, input.DispatchMouseEvent, input.DispatchMouseEventParams{Type: "mouseMoved", X: at[0], Y: at[1]})
	must(t, err)

	// Each of these has moved the rows: one that is saved and expires sooner, one that goes, and an answer above them.
	eval[string](b, `document.querySelector(%q).value = %q`, listBox, keyNumber(8).String())
	b.press("#share button")
	provide(t, node, keyNumber(9), "/ip4/192.0.2.7/tcp/1", time.Hour)
	first, _ := lanternway.ParseKey(eval[string](b, `document.querySelector(".library li").dataset.row`))
	_, err = node.Withdraw(t.Context(), first)
	must(t, err)
	eval[string](b, `document.querySelector(%q).value = "nonsense"`, searchBox)
	b.press("#search button")
	b.shows("#answer", "That is not a key")
	b.shows(rowOf(8), "renews within")
	b.shows(rowOf(9), "renews within")
	b.shows(".library li", "withdrawn")
	if now := placeOf(); now[0] != at[0] || max(now[1]-at[1], at[1]-now[1]) > 2 {
		t.Fatalf("the button has moved from %v to %v", at, now)
	}
	click(1)
	b.shows(fmt.Sprintf("[data-row='%s']", target), "withdrawn")
	if left := len(node.Published()); left != 4 {
		t.Errorf("%d keys are left", left)
	}
}

func TestAWithdrawalCanBeUndone(t *testing.T) {
	network := testnet(t, 8)
	node := network[0]
	provide(t, node, keyNumber(0), "/ip4/0.0.0.0/tcp/6881", 3*time.Hour)
	_, err := node.Provide(t.Context(), keyNumber(1), lanternway.Offer{Once: true, Lifetime: time.Hour})
	must(t, err)
	stock(t, node, 2, "films/c")
	must(t, node.SetNames(map[lanternway.Key]string{keyNumber(0): "films/a", keyNumber(1): "films/b", keyNumber(3): "films/d"}))
	// A client's address must not become the user's own offer, which nothing would end.
	for _, i := range []int{2, 3} {
		_, _, err = lease.Of(node).Hold(keyNumber(i), lease.Lease{Door: lease.Tracker, Client: "1", Addresses: lease.AtPort(1), Lifetime: time.Hour})
		must(t, err)
	}
	b := pageOf(t, node)
	b.press(rowOf(0) + " [data-withdraw]")
	expectAt(t, network[1], keyNumber(0), "")
	b.press(rowOf(0) + " [data-undo]")
	expectAt(t, network[1], keyNumber(0), "/ip4/127.0.0.1/tcp/6881")

	b.enter("#filter", "films")
	b.press("[data-clear='4']")
	b.press("[data-sure]")
	b.shows("#library-said", "Withdrew 4 keys")
	b.fits("withdrawn")
	b.press("[data-restore]")
	b.shows("#library-said", "Put 3 keys back")
	expectLibrary(t, node, "films/a", "films/b", "films/c")
	back, _ := node.Progress([]lanternway.Key{keyNumber(0), keyNumber(1), keyNumber(2)})
	if got := fmt.Sprint(back[0].Offer, back[2].Offer.Addresses); got != "{[/ip4/0.0.0.0/tcp/6881] 3h0m0s false} []" {
		t.Errorf("the offers are %s", got)
	}
	if once := back[1].Offer; !once.Once || once.Lifetime >= time.Hour || once.Lifetime < time.Hour/2 {
		t.Errorf("the offer for once is %v", once)
	}
}

func TestARefusedShareChangesNothingAndAnAddressServesOnce(t *testing.T) {
	const url = "https://example.org/a.mkv"
	node, folder := testnet(t, 8)[0], writeFiles(t, map[string]string{"a": "1", "renamed": "1", "b": "2", "c": "3"})+"/"
	b := pageOf(t, node)
	b.fill(addressBox, url)
	b.choose("#share [name=files]", folder+"a")
	b.shows("#share-said", "Added 1 item to your library, served at "+url)
	b.shows(rowOf(1)+" a", url)
	b.choose("#share [name=files]", folder+"b")
	b.shows(rowOf(2), "no address")
	if p, _ := node.Progress([]lanternway.Key{keyNumber(2)}); len(p[0].Offer.Addresses) > 0 {
		t.Errorf("the next file has the address %v", p[0].Offer.Addresses)
	}

	b.fill(addressBox, "nonsense")
	b.choose("#share [name=files]", folder+"renamed")
	b.shows("#share-said .alarm", "nonsense")
	expectLibrary(t, node, "a", "b")
	b.fill(addressBox, url)
	b.hides("#share-said")
	b.choose("#share [name=files]", folder+"b", folder+"c")
	b.shows("#share-said .alarm", "these are several")
	expectLibrary(t, node, "a", "b")
	b.fill(addressBox, "6881")
	b.choose("#share [name=files]", folder+"renamed")
	b.shows("#share-said", "Gave the address 6881 to 1 item")
	b.shows(rowOf(1), "/ip4/127.0.0.1/tcp/6881")
	expectLibrary(t, node, "b", "renamed")
}

func TestAnotherPageOpensAtItsTop(t *testing.T) {
	node := testnet(t, 8)[0]
	var names []string
	for i := range 110 {
		names = append(names, fmt.Sprintf("reel %03d", i))
	}
	stock(t, node, 0, names...)
	b := pageOf(t, node)
	b.press("[data-turn]")
	for _, turn := range []struct{ shown, button, next string }{{"reel 000", "[data-turn]", "reel 050"}, {"reel 050", "[data-back]", "reel 000"}} {
		b.shows("#published li", turn.shown)
		b.shows("#published .pager", "Next")
		eval[int](b, `document.querySelector(".library").scrollTop = 1e6`)
		b.press(turn.button)
		b.shows("#published li", turn.next)
		if top := eval[float64](b, `document.querySelector(".library").scrollTop`); top > 0 {
			t.Errorf("the page with %s is scrolled by %v", turn.next, top)
		}
	}
}

func TestMessagesGoWhenTheyHaveCeasedToBeTrue(t *testing.T) {
	network := testnet(t, 8)
	node, owner := network[0], network[1]
	provide(t, owner, keyNumber(0), "/ip4/192.0.2.7/tcp/1", time.Hour)
	b, stopped := stoppable(t, node)
	b.enter("#cap input", "250")
	b.shows("#cap-said", "250 kB/s")
	must(t, node.SetUploadCap(300_000))
	b.hides("#cap-said")

	b.enter(searchBox, keyNumber(0).String())
	b.press("#answer [data-block]")
	b.shows("#answer-said", "Blocked")
	b.shows("#answer [data-owner]", "blocked")
	b.press("[data-unblock]")
	b.shows("#block-said", "Unblocked")
	b.hides("#answer-said")
	b.shows("#answer [data-block]", "Block")
	must(t, node.Block(owner.Key()))
	b.hides("#block-said")
	b.shows("#blocked [data-unblock]", "Unblock")

	stopped.Store(true)
	b.enter("#filter", "anything")
	b.shows("#library-said", "did not answer")
	stopped.Store(false)
	b.shows("#published", "0 matching keys")
	b.hides("#library-said")
}

func TestOnlyAProvidersWebAddressesAreLinks(t *testing.T) {
	network := testnet(t, 8)
	offer := lanternway.Offer{Addresses: []multiaddr.Multiaddr{
		multiaddr.StringCast("/dns/javascript:alert(1)/tcp/80/http"), multiaddr.StringCast("/ip4/192.0.2.7/tcp/6881"),
	}}
	urls := []string{"https://example.org/my%20films/%3Cb%3E.mkv", "http://192.0.2.7:8080/"}
	for _, url := range urls {
		address, err := lanternway.ParseAddress(url)
		must(t, err)
		offer.Addresses = append(offer.Addresses, address)
	}
	_, err := network[1].Provide(t.Context(), keyNumber(0), offer)
	must(t, err)
	b := pageOf(t, network[0])
	b.enter(searchBox, keyNumber(0).String())
	b.shows("#answer", "/dns/javascript:alert(1)")
	b.shows("#answer", "/ip4/192.0.2.7/tcp/6881")
	b.fits("links")
	testbed.Eventually(t, "the URLs are links, and nothing else is", func() bool {
		return slices.Equal(urls, eval[[]string](b, `[...document.querySelectorAll("#answer a")].map(a => a.rel.includes("noreferrer") && a.href === a.innerText ? a.href : "")`))
	})
}

func TestALibrarysUnsavedWithdrawalsAreAllCounted(t *testing.T) {
	network := testnet(t, 8)
	node, keys := network[1], make([]lanternway.Key, 3000)
	for i := range keys {
		keys[i] = keyNumber(i)
	}
	must(t, node.ProvideAll(t.Context(), keys, lanternway.Offer{}))
	testbed.Eventually(t, "all are saved", func() bool { return node.Summary().Queued == 0 })
	must(t, node.WithdrawAll(t.Context(), keys[:100]))
	testbed.Eventually(t, "the first withdrawals are saved", func() bool { return node.Summary().Queued == 0 })
	b := pageOf(t, node)
	for _, n := range append(network[2:], network[0]) {
		must(t, n.Close())
	}
	must(t, node.WithdrawAll(t.Context(), keys[100:2600]))
	b.shows("#leaving", "Not saved yet: 2,500 withdrawals")
	b.shows("#published", "400 keys")
}
