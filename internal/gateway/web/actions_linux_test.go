package web_test

import (
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/lab/testbed"
)

var folderSize = flag.Int("files", 250, "how many files the folder has in TestShareAndWithdraw")

const markupName = `<img src=x onerror=alert(1)>.txt`

// pageOf opens the page of a node, and waits until that has looked for itself, after which the page stays still.
func pageOf(t *testing.T, node *lanternway.Node) *tab {
	server := listen(t, "")
	server.Open(api.Routes(node))
	b := open(t, server.URL())
	b.shows("#answer", "you looked for yourself")
	return b
}

// press clicks a button as soon as there is one. A list may be drawn anew at any moment, so it does both at once.
func (b *tab) press(selector string) {
	b.t.Helper()
	testbed.Eventually(b.t, selector+" can be pressed", func() bool {
		return eval[bool](b, `(e => !!e?.checkVisibility() && !e.disabled && !e.click())(document.querySelector(%q))`, selector)
	})
}

// hides waits until there is nothing to read in the element with that selector.
func (b *tab) hides(selector string) {
	b.t.Helper()
	testbed.Eventually(b.t, selector+" is empty", func() bool { return eval[bool](b, `!document.querySelector(%q)?.innerText`, selector) })
}

func (b *tab) choose(selector string, paths ...string) {
	b.t.Helper()
	b.do(chromedp.SetUploadFiles(chromedp.CSS(selector), paths))
}

func writeFiles(t *testing.T, contents map[string]string) (folder string) {
	folder = t.TempDir()
	for name, content := range contents {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(folder, name)), 0o700))
		must(t, os.WriteFile(filepath.Join(folder, name), []byte(content), 0o600))
	}
	return folder
}

// expectAt waits until a reader finds a key at the given address, or not at all if that is empty.
func expectAt(t *testing.T, reader *lanternway.Node, key lanternway.Key, address string) {
	t.Helper()
	testbed.Eventually(t, fmt.Sprintf("%v is found at %q", key, address), func() bool {
		answer, err := reader.Find(t.Context(), key, lanternway.Query{})
		if err != nil {
			return address == "" && errors.Is(err, lanternway.ErrNotFound)
		}
		return answer.Records[0].Addresses[0].String() == address
	})
}

func TestShareAndWithdraw(t *testing.T) {
	const at, magnet = "/ip4/127.0.0.1/tcp/6881", "magnet:?xt=urn:btih:c12fe1c06bba254a9dc9f519b335aa7c1367a88a&dn=Nosferatu"
	contents := map[string]string{
		markupName: "-1", "films/.git/secret": "-2", "broken.torrent": "<html>",
		"film.torrent":    "d4:infod4:name9:Some film6:pieces0:ee",
		"private.torrent": "d4:infod4:name4:ours6:pieces0:7:privatei1eee",
	}
	for i := range *folderSize {
		contents[fmt.Sprintf("films/1928/%d.mkv", i)] = fmt.Sprint(i)
	}
	network, folder := testnet(t, 8), writeFiles(t, contents)+"/"
	b, reader := pageOf(t, network[0]), network[1]

	b.do(chromedp.SendKeys(chromedp.CSS("#share [name=address]"), "6881"))
	b.choose("#share [name=files]", folder+markupName, folder+"film.torrent", folder+"private.torrent", folder+"broken.torrent")
	b.shows("#share-said", "Added 2 items")
	b.shows("#share-said", "private.torrent is a private torrent")
	b.shows("#share-said", "broken.torrent is not a torrent")
	b.shows("#published", markupName)
	b.shows("#published", "Some film")
	b.fits("shared")
	if n := b.count("main img"); n > 0 {
		t.Errorf("a name became %d elements", n)
	}
	torrent, _ := lanternway.ParseKey("ede66eeaca52d812c00159bffae444fdb81b736b")
	expectAt(t, reader, torrent, at)
	expectAt(t, reader, keyNumber(-1), at)

	b.enter("#share [name=link]", "nonsense")
	b.shows("#share-said", "Nothing was added")
	b.fill("#share [name=address]", "6881")
	b.enter("#share [name=link]", magnet)
	b.shows("#published", "Nosferatu")
	linked, _ := lanternway.ParseKey(magnet)
	expectAt(t, reader, linked, at)
	b.press(fmt.Sprintf("[data-withdraw='%v']", linked))
	expectAt(t, reader, linked, "")

	began := time.Now()
	b.fill("#share [name=address]", "6881")
	b.choose("#share [name=folder]", folder+"films")
	b.shows("#share-said", "items to your library")
	t.Logf("a folder of %d files was handed over in %v", *folderSize, time.Since(began))
	if published := len(network[0].Published()); published != 2+*folderSize {
		t.Fatalf("the node has %d keys", published)
	}
	expectAt(t, reader, keyNumber(*folderSize-1), at)
	b.enter("#filter", "FILMS/1928")
	b.shows("#published", "matching keys")
	b.press("[data-clear]")
	b.press("[data-sure]")
	b.shows("#library-said", "Withdrew")
	expectAt(t, reader, keyNumber(*folderSize-1), "")
	if left := network[0].Published(); len(left) != 2 {
		t.Errorf("%d keys are left", len(left))
	}
}

// expectCopied clicks Copy with the mouse, as the clipboard demands, and pastes into a field.
func (b *tab) expectCopied(want string) {
	b.t.Helper()
	b.do(chromedp.Click(chromedp.CSS("[data-copy]")))
	b.shows("#copy-said", "Copied")
	b.do(chromedp.Click(chromedp.CSS("#invite input")))
	paste := input.DispatchKeyEventParams{Type: "keyDown", Commands: []string{"paste"}}
	_, err := chromedp.Call(b.ctx, input.DispatchKeyEvent, paste)
	must(b.t, err)
	testbed.Eventually(b.t, "the link is pasted", func() bool {
		return eval[string](b, `document.querySelector("#invite input").value`) == want
	})
}

func TestInviteBlockAndChangeTheCap(t *testing.T) {
	network := testnet(t, 8)
	b := pageOf(t, network[1])
	b.press("#invite button")
	b.shows("#invite-said", "They join with")
	link := eval[string](b, `document.querySelector("#invite-said code").innerText`)
	b.expectCopied(link)
	invited, err := lanternway.LoadNetwork(link)
	must(t, err)
	config := lanternway.Config{Dir: t.TempDir(), Network: invited, Listen: "127.0.0.1:0", UploadCap: 900_000}
	node, err := lanternway.Start(t.Context(), config)
	must(t, err)
	defer func() { node.Close() }()

	b = pageOf(t, node)
	provide(t, network[0], keyNumber(0), "/ip4/192.0.2.7/tcp/1", time.Hour)
	b.enter(searchBox, keyNumber(0).String())
	b.press("#answer [data-block]")
	b.shows("#blocked", network[0].Key().String())
	expectAt(t, node, keyNumber(0), "")
	b.press("[data-unblock]")
	expectAt(t, node, keyNumber(0), "/ip4/192.0.2.7/tcp/1")
	b.enter("#block input", node.Key().String())
	b.shows("#block-said", "That is this node's own key")
	b.enter("#block input", network[0].Key().String())
	expectAt(t, node, keyNumber(0), "")

	b.enter("#cap input", "5")
	b.shows("#cap-said", "at least 20 kB/s")
	b.enter("#cap input", "0")
	b.shows("#cost", "none")
	b.enter("#cap input", "250")
	b.shows("#cost", "250 kB/s")
	b.press("#invite button")
	b.shows("#invite-said", "They join with")
	b.fits("settings")
	for _, c := range []struct{ configured, want int }{{900_000, 250_000}, {50_000, 50_000}, {900_000, 900_000}} {
		must(t, node.Close())
		config.UploadCap = c.configured
		node, err = lanternway.Start(t.Context(), config)
		must(t, err)
		if got := node.Status().UploadCap; got != c.want {
			t.Errorf("after a start with a cap of %d it is %d, want %d", c.configured, got, c.want)
		}
	}
}

func TestSearchALargeLibraryWhileItIsPublished(t *testing.T) {
	node := testnet(t, 8)[0]
	b := pageOf(t, node)
	b.enter("#cap input", "100")
	b.shows("#cost", "100 kB/s")
	keys, names := make([]lanternway.Key, librarySize), map[lanternway.Key]string{}
	for i := range keys {
		keys[i] = keyNumber(i)
		names[keys[i]] = fmt.Sprintf("archive/reel %06d.mkv", i)
	}
	names[keys[777]] = "films/Me\u0301lie\u0300s/Le Voyage dans la Lune.mkv"
	must(t, node.SetNames(names))
	began, before := time.Now(), sentBy(node)
	must(t, node.ProvideAll(t.Context(), keys, lanternway.Offer{}))

	b.shows("#progress", ",000 saved, about")
	b.press("[data-turn]")
	b.shows("#published li", "reel 000000")
	b.press("[data-turn]")
	b.shows("#published li", "reel 000050")
	b.fits("library")
	b.press("[data-back]")
	b.shows("#published li", "reel 000000")
	for search, want := range map[string]int{"lune melies": 777, keys[5].String()[:9]: 5, "REEL 004321": 4321} {
		b.enter("#filter", search)
		typed := time.Now()
		b.shows("#published li", names[keys[want]])
		b.shows("#published", "1 matching key")
		t.Logf("among %d, %q was found in %v", librarySize, search, time.Since(typed))
	}
	if sent, allowed := sentBy(node)-before, 100_000*max(time.Since(began).Seconds(), 30); sent > allowed {
		t.Errorf("the node has sent %.0f bytes, and its new cap allows %.0f", sent, allowed)
	}
}

func sentBy(node *lanternway.Node) (bytes float64) {
	for _, traffic := range node.Status().Sent {
		bytes += float64(traffic.Bytes)
	}
	return bytes
}

func TestAnotherSiteCanTriggerNothing(t *testing.T) {
	var arrived atomic.Int32
	server := listen(t, "")
	server.Open(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("try") && r.Method != http.MethodOptions {
			arrived.Add(1)
		}
	}))
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "<!doctype html><body>")
	}))
	defer other.Close()
	actions := []string{
		"GET invitation", "POST keys", "POST batch", "POST names", "POST attach", "POST programs",
		"PUT upload-cap", "PUT blocked/x", "DELETE blocked/x", "GET library",
	}
	const script = `(async () => {
		for (const [method, path] of %q.split(",").map((action) => action.split(" "))) {
			const mode = ["GET", "POST"].includes(method) ? "no-cors" : "cors";
			await fetch(%q + path + "?try", { method, mode, referrerPolicy: "no-referrer" }).catch(() => {});
		}
		document.body.append("tried");
	})(), ""`
	// The node's own page comes last, and shows that the script does reach the node from there.
	sites := []string{other.URL, strings.Replace(other.URL, "127.0.0.1", "elsewhere.localhost", 1), server.URL()}
	b := openTolerating(t, "about:blank", "CORS policy")
	for _, site := range sites {
		if n := arrived.Load(); n > 0 {
			t.Fatalf("%d requests of another site have come through", n)
		}
		b.do(chromedp.Navigate(site))
		eval[string](b, script, strings.Join(actions, ","), server.URL()+"/v1/")
		b.shows("body", "tried")
	}
	b.do(chromedp.Navigate("about:blank"))
	if n := int(arrived.Load()); n != len(actions) {
		t.Errorf("%d of the page's own %d requests have come through", n, len(actions))
	}
}
