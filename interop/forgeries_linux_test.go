package interop

import (
	"encoding/hex"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/lab/testbed"
)

// forgeries has a real client seed a torrent, and then open two whose tracker redirects it to announces of its own making.
func forgeries(program string, port int) story {
	return func(t *testing.T, internet *testbed.Internet) {
		h := newHome(t, internet)
		own, lacked := makeTorrent("own of "+program, version1, announceURL), makeTorrent("lacked by "+program, version1, announceURL)
		strangers := []made{
			makeTorrent("stops", version1, "http://127.0.0.1:6969/announce/stopped"),
			makeTorrent("starts", version1, "http://127.0.0.1:6969/announce/started"),
		}
		isPublished, redirected := make(chan struct{}), make(chan string, 100)
		var listener net.Listener
		var err error
		if h.Do(func() { listener, err = net.Listen("tcp", "127.0.0.1:6969") }); err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			event, isAnnounce := strings.CutPrefix(r.URL.Path, "/announce/")
			if !isAnnounce {
				return
			}
			<-isPublished
			hash, _ := hex.DecodeString(map[string]made{"stopped": own, "started": lacked}[event].hash())
			query := url.Values{"info_hash": {string(hash)}, "port": {fmt.Sprint(port)}, "event": {event}, "left": {"0"}, "key": {"1"}}
			http.Redirect(w, r, announceURL+"?"+query.Encode(), http.StatusFound)
			redirected <- event
		}))

		switch program {
		case "qBittorrent":
			h.open("", append(strangers, own)...)
		case "Transmission":
			transmission(t, h.Host, own.save(t, h.Host))
			for _, m := range strangers {
				h.Run("transmission-remote", "127.0.0.1", "--add", m.save(t, h.Host))
			}
		default:
			h.Start("aria2c", "--no-conf", "--enable-dht=false", "--enable-dht6=false", "--enable-peer-exchange=false", "--bt-enable-lpd=false",
				fmt.Sprint("--listen-port=", port), own.save(t, h.Host), strangers[0].save(t, h.Host), strangers[1].save(t, h.Host))
		}
		timed(t, "its own torrent is found", func() bool { return h.isFound(internet, own) })
		close(isPublished)
		seen := map[string]bool{}
		timed(t, "it has been redirected for both", func() bool {
			for len(redirected) > 0 {
				seen[<-redirected] = true
			}
			return len(seen) == 2
		})
		for range 10 {
			time.Sleep(500 * time.Millisecond)
			if hasOwn, hasLacked := h.isFound(internet, own), h.isFound(internet, lacked); !hasOwn || hasLacked {
				t.Fatalf("its own torrent is found: %t, and the stranger's: %t", hasOwn, hasLacked)
			}
		}
	}
}

// onlyUTP has a client that refuses the node's handshakes by TCP, with encryption required and then forbidden.
func onlyUTP(t *testing.T, internet *testbed.Internet) {
	h := newHome(t, internet)
	for _, encryption := range []string{"1", "2"} {
		settings := url.Values{"json": {`{"bittorrent_protocol": 2, "encryption": ` + encryption + `}`}}
		if _, err := h.webUI.PostForm(webUI+"app/setPreferences", settings); err != nil {
			t.Fatal(err)
		}
		m := makeTorrent("by uTP "+encryption, version1, announceURL)
		h.seed(m)
		h.finds(m.hash(), h)
	}
}

// forgeryOfANamedTorrent has a qBittorrent that has never shaken hands with the node announce a hash that has a name.
// Only the reason that it gives by uTP shows that it does not refuse all handshakes.
func forgeryOfANamedTorrent(t *testing.T, internet *testbed.Internet) {
	h, removed := newHome(t, internet), makeTorrent("removed", version1, "")
	key, _ := lanternway.ParseKey(removed.hash())
	if err := h.API.SetNames(t.Context(), map[lanternway.Key]string{key: removed.name}); err != nil {
		t.Fatal(err)
	}
	var listener net.Listener
	var err error
	if h.Do(func() { listener, err = net.Listen("tcp", "127.0.0.1:6969") }); err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	hash, _ := hex.DecodeString(removed.hash())
	query := url.Values{"info_hash": {string(hash)}, "port": {"6881"}, "event": {"started"}, "left": {"0"}, "key": {"1"}}
	go http.Serve(listener, http.RedirectHandler(announceURL+"?"+query.Encode(), http.StatusFound))
	h.open("", makeTorrent("a stranger's", version1, "http://127.0.0.1:6969/announce"))
	timed(t, "the announce is refused", func() bool {
		if page, _ := h.API.Library(t.Context(), ""); page.Total > 0 {
			t.Fatal("the removed torrent is published")
		}
		status, _ := h.API.Status(t.Context())
		return len(status.Refusals) > 0 && strings.Contains(status.Refusals[0].Last, "forged")
	})
}
