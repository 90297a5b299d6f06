package web_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
)

// stock has a node provide keyNumber(i) under each name.
func stock(t *testing.T, node *lanternway.Node, from int, names ...string) {
	for i, name := range names {
		must(t, node.SetNames(map[lanternway.Key]string{keyNumber(from + i): name}))
		must(t, node.ProvideAll(t.Context(), []lanternway.Key{keyNumber(from + i)}, lanternway.Offer{}))
	}
}

func expectLibrary(t *testing.T, node *lanternway.Node, want ...string) {
	t.Helper()
	library, err := node.Library(1000, "")
	must(t, err)
	var got []string
	for _, p := range library.Publications {
		got = append(got, p.Name)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("the library has %q, want %q", got, want)
	}
}

// pointAt scrolls to an element, and returns what makes the nth click of a series there, whatever is there by then.
func (b *tab) pointAt(selector string) (click func(nth int64)) {
	at := eval[[]float64](b, `(e => (e.scrollIntoView({block: "center"}), (r => [r.x + r.width/2, r.y + r.height/2])(e.getBoundingClientRect())))(
		document.querySelector(%q))`, selector)
	return func(nth int64) {
		for _, event := range []input.DispatchMouseEventParams{{Type: "mousePressed"}, {Type: "mouseReleased"}} {
			event.X, event.Y, event.Button, event.ClickCount = at[0], at[1], "left", nth
			_, err := chromedp.Call(b.ctx, input.DispatchMouseEvent, event)
			must(b.t, err)
		}
	}
}

func TestADoubleClickWithdrawsOneItemAndKeepsThePlace(t *testing.T) {
	node := testnet(t, 8)[0]
	var names []string
	for i := range 40 {
		names = append(names, fmt.Sprintf("reel %02d", i))
	}
	stock(t, node, 0, names...)
	b := pageOf(t, node)
	b.enter("#filter", "reel")
	b.shows("#published", "40 matching")
	b.hides("#progress")
	click := b.pointAt(fmt.Sprintf("[data-withdraw='%v']", keyNumber(30)))
	click(1)
	b.shows("#published", "39 matching")
	if !eval[bool](b, `document.querySelector(".library").scrollTop > 0 && document.activeElement.matches(".library li")`) {
		t.Error("the list has lost its place or the focus")
	}
	click(2)
	b.shows("#library-said", "Withdrew “reel 30”")
	b.shows("#published li:nth-child(31) span", "withdrawn")
	expectLibrary(t, node, slices.Delete(names, 30, 31)...)
}

func TestADoubleClickUnblocksOneOwner(t *testing.T) {
	network := testnet(t, 8)
	for _, n := range network[1:] {
		must(t, network[0].Block(n.Key()))
	}
	b := pageOf(t, network[0])
	b.shows("#blocked", "Unblock")
	b.press("[data-unblock]")
	b.shows("#blocked li", "unblocked")
	if eval[bool](b, `(e => (e.dispatchEvent(new MouseEvent("click", {bubbles: true, detail: 2})), e.disabled))(document.querySelector("[data-unblock]"))`) {
		t.Error("the second click has pressed the next owner's button")
	}
}

func TestWithdrawAllTakesJustWhatWasConfirmed(t *testing.T) {
	node := testnet(t, 8)[0]
	stock(t, node, 0, "films/a.mkv", "films/b.mkv", "homefilms/wedding.mkv", "music/Songs from films.mp3")
	b := pageOf(t, node)
	b.enter("#filter", "films")
	b.press("[data-clear]")
	b.shows("#library-said", "Yes, withdraw")
	stock(t, node, 10, "films/late.mkv")
	b.press("[data-sure]")
	b.shows("#library-said", "Withdrew")
	expectLibrary(t, node, "films/late.mkv", "homefilms/wedding.mkv", "music/Songs from films.mp3")

	b.press("[data-clear='3']")
	b.press("[data-widen]")
	b.shows("#library-said", "homefilms/wedding.mkv")
	b.press("[data-sure]")
	b.shows("#library-said", "Withdrew 3 keys")
	expectLibrary(t, node)
}

func TestSharingDropsAndChangesNothingUnsaid(t *testing.T) {
	const url, name = "https://example.org/my%20films/holiday.mkv", "نامه\u200cها 👩\u200d👧.txt"
	network, folder := testnet(t, 8), writeFiles(t, map[string]string{name: "1", "twin": "1"})+"/"
	b := pageOf(t, network[0])
	b.enter("#share [name=link]", fmt.Sprintf("magnet:?xt=urn:btih:%040d&dn=a magnet:?xt=urn:btih:%040d&dn=b", 1, 2))
	b.shows("#share-said", "Added 2 items")
	expectLibrary(t, network[0], "a", "b")
	b.fill("#share [name=link]", keyNumber(7).String())
	b.enter("#share [name=address]", "0")
	b.shows("#share-said", "between 1 and 65535")

	eval[string](b, `document.querySelector("#share [name=address]").value = %q`, url)
	b.choose("#share [name=files]", folder+name, folder+"twin")
	b.shows("#share-said", "Added 1 item")
	b.shows("#share-said", "1 file with the same content")
	b.shows("#published", name)
	address, _ := lanternway.ParseAddress(url)
	expectAt(t, network[1], keyNumber(1), address.String())

	eval[string](b, `document.querySelector("#share [name=address]").value = ""`)
	b.choose("#share [name=files]", folder+name)
	b.shows("#share-said", "with the same address as before")
	b.enter(searchBox, keyNumber(1).String())
	b.shows("#answer", url)
}

func TestAHybridTorrentIsWithdrawnWhole(t *testing.T) {
	node := testnet(t, 8)[0]
	b := pageOf(t, node)
	b.enter("#share [name=link]", fmt.Sprintf("magnet:?xt=urn:btih:%040d&xt=urn:btmh:1220%v&dn=Sunrise", 1, keyNumber(2)))
	b.press("[data-withdraw]")
	b.press("[data-sure]")
	b.shows("#library-said", "Withdrew “Sunrise”")
	expectLibrary(t, node)
}

func TestAWithdrawalThatIsNotSavedSaysSo(t *testing.T) {
	network := testnet(t, 8)
	provide(t, network[1], keyNumber(0), "/ip4/192.0.2.7/tcp/1", time.Hour)
	b := pageOf(t, network[1])
	for _, n := range append(network[2:], network[0]) {
		must(t, n.Close())
	}
	b.press("[data-withdraw]")
	b.shows("h1", "Not connected")
	b.shows("#leaving", "Not saved yet: 1 withdrawal. Keep the node on")
	b.shows("#published", "being withdrawn")
	b.press("#invite button")
	b.shows("#invite-said .alarm", "No member")
}

func TestThePageSaysThatMostMembersHaveStopped(t *testing.T) {
	network := testnet(t, 9)
	b := pageOf(t, network[1])
	for _, n := range network[3:] {
		must(t, n.Close())
	}
	b.enter(searchBox, keyNumber(0).String())
	b.shows("#diagnosis", "Most members have stopped answering")
	if b.count("#diagnosis .good") > 0 {
		t.Error("the headline is still green")
	}
}

func TestABlockedOwnerIsNotTakenForNobody(t *testing.T) {
	network := testnet(t, 8)
	provide(t, network[1], keyNumber(0), "/ip4/192.0.2.7/tcp/1", time.Hour)
	provide(t, network[2], keyNumber(0), "/ip4/192.0.2.8/tcp/1", time.Hour)
	b := pageOf(t, network[0])
	b.enter(searchBox, keyNumber(0).String())
	for _, owner := range network[1:3] {
		b.press(fmt.Sprintf("[data-block='%v']", owner.Key()))
		b.shows("#blocked", owner.Key().String())
	}
	b.enter(searchBox, keyNumber(0).String())
	b.shows("#answer", "2 blocked owners are left out")
}

func TestANodeThatStopsPublishesNoKeyWithoutItsName(t *testing.T) {
	node, server := testnet(t, 8)[0], listen(t, "")
	var changes atomic.Int32
	var paused atomic.Bool
	routes := api.Routes(node)
	server.Open(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		isChange := r.URL.Path == "/v1/batch" || r.URL.Path == "/v1/names"
		if isChange && changes.Add(1) > 1 {
			panic(http.ErrAbortHandler)
		}
		if paused.Load() {
			<-r.Context().Done()
		}
		routes.ServeHTTP(w, r)
	}))
	b := open(t, server.URL())
	b.shows("#answer", "you looked for yourself")
	b.choose("#share [name=files]", writeFiles(t, map[string]string{"a": "1"})+"/a")
	b.shows("#share-said .alarm", "not answer")
	expectLibrary(t, node)
	paused.Store(true)
	b.shows("h1", "The node does not answer")
}
