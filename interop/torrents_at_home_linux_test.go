package interop

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/lab/testbed"
)

const (
	// boundURL is what attach gives qBittorrent.
	boundURL = "http://0.0.0.0:7500/announce"
	// foreignURL is some other tracker, which refuses every connection.
	foreignURL = "http://198.18.1.1:6969/announce"
)

// TestBitTorrentAtHome has real clients move files between homes. Each wait in it is
// limited to two minutes, and every way in which these stories used to fail took four or more.
func TestBitTorrentAtHome(t *testing.T) {
	t.Parallel()
	internet := testbed.NewInternet(t)
	var all sync.WaitGroup
	for name, tell := range map[string]story{
		"500 torrents": func(t *testing.T, internet *testbed.Internet) {
			hundredsOfTorrents(t, internet, newHome(t, internet))
		},
		"500 torrents in a VPN": func(t *testing.T, internet *testbed.Internet) {
			hundredsOfTorrents(t, internet, newHomeInVPN(t, internet))
		},
		"magnets, find and scrape":          magnets,
		"a folder of torrents":              folderOfTorrents,
		"the downloader comes first":        downloaderFirst,
		"rtorrent comes first":              rtorrentFirst(""),
		"rtorrent behind a silent router":   rtorrentFirst("iifname eth0 meta l4proto tcp drop;"),
		"a resume during a stop":            resumeDuringAStop,
		"aria2 with a bare magnet link":     aria2IsNoSeedWithoutMetadata,
		"attach":                            attachBothClients,
		"undo at another port":              undoAtAnotherPort,
		"a client on another machine":       clientBesideTheNode,
		"the API on the LAN":                apiOnTheLAN,
		"a port that the router has mapped": mappedPort,
		"two communities":                   twoCommunities,
		"the guide's flags for aria2":       aria2AsTheGuideSays,
		"a stranger fills the tracker":      strangerFillsTheTracker,
		"forgeries through qBittorrent":     forgeries("qBittorrent", 6881),
		"forgeries through Transmission":    forgeries("Transmission", 51413),
		"forgeries through aria2":           forgeries("aria2", 6882),
		"a forgery of a removed torrent":    forgeryOfANamedTorrent,
		"a client that takes only uTP":      onlyUTP,
		"a stranger on the LAN":             strangerOnTheLAN,
		"the guide's example":               guideExample,
	} {
		all.Go(func() { t.Run(name, func(t *testing.T) { tell(t, internet) }) })
	}
	all.Wait()
}

// hundredsOfTorrents has seeds that name the tracker on loopback. It starts a download just as
// the client announces all its seeds, and then has it upload one of those.
func hundredsOfTorrents(t *testing.T, internet *testbed.Internet, collector *home) {
	friend, wanted := newHome(t, internet).reachable(), makeTorrent("wanted", version1, announceURL)
	friend.seed(wanted)
	collector.reachable().finds(wanted.save(t, collector.Host), friend)
	var collection []made
	for i := range 500 {
		collection = append(collection, makeTorrent(fmt.Sprint("old-", i), version1, announceURL))
	}
	collector.seed(collection...)

	collector.attach("Added " + boundURL + " to 500 torrents; 0 had it already.\nRestart")
	collector.restartQBittorrent(len(collection))
	collector.open(friend.torrents()["wanted"].Magnet)
	if collector.boundTo != "" {
		testbed.Eventually(t, "it has announced", func() bool { return strings.Contains(collector.Run(collector.program, "confirm"), "qbittorrent") })
		collector.Run(collector.program, "confirm", "qbittorrent", collector.router.ip)
		collector.attach("to 1 torrent; 500 had it already") // The link's own tracker is out of a bound client's reach.
	}
	collector.gets(wanted)

	testbed.Eventually(t, "all 500 are saved, and listed by name", func() bool {
		page, _ := collector.API.Library(t.Context(), "")
		saved := 0
		for _, p := range page.Publications {
			if p.Saved && strings.HasPrefix(p.Name, "old-") {
				saved++
			}
		}
		return saved == len(collection)
	})
	last := collection[len(collection)-1]
	friend.open("", last)
	friend.gets(last)
}

func magnets(t *testing.T, internet *testbed.Internet) {
	from, to := newHome(t, internet).reachable(), newHome(t, internet)
	v1, v2 := makeTorrent("v1", version1, announceURL), makeTorrent("v2", version2, announceURL)
	hybrid, byV2 := makeTorrent("hybrid", version1|version2, announceURL), makeTorrent("hybrid-by-v2", version1|version2, announceURL)
	from.seed(v1, v2, hybrid, byV2)
	for _, m := range []made{v1, v2, hybrid, byV2} {
		magnet := from.torrents()[m.name].Magnet // So the hashes are qBittorrent's own work.
		if m.name == byV2.name {
			magnet = regexp.MustCompile(`xt=urn:btih:\w+&`).ReplaceAllString(magnet, "")
		}
		to.finds(magnet, from)
		to.finds(m.save(t, to.Host), from)
		if m.name == v1.name {
			if scraped := to.Run("transmission-show", "--scrape", "v1.torrent"); !strings.Contains(scraped, "1 seeders, 0 leechers") {
				t.Errorf("a scrape says: %s", scraped)
			}
		}
		to.open(magnet)
	}
	for _, m := range []made{v1, v2, hybrid, byV2} {
		to.gets(m)
	}
	timed(t, "qBittorrent has a count of seeders", func() bool { return to.trackers(v1)[0].Seeds >= 1 })
	timed(t, "the downloader counts as a seeder", func() bool {
		return strings.Contains(to.Run("transmission-show", "--scrape", "v1.torrent"), "2 seeders, 0 leechers")
	})
}

// folderOfTorrents has a seeder that knows of no tracker.
func folderOfTorrents(t *testing.T, internet *testbed.Internet) {
	from, to := newHome(t, internet).reachable(), newHome(t, internet)
	alone, hybrid := makeTorrent("alone", version1, ""), makeTorrent("hybrid", version1|version2, "")
	from.seed(alone, hybrid)
	os.Mkdir(filepath.Join(from.Dir, "torrents"), 0o700)
	write(t, from.Host, "torrents/hybrid.torrent", hybrid.file)

	from.lanternway("3 of 3 saved", "provide", alone.save(t, from.Host), "torrents", "--address", "/ip4/0.0.0.0/tcp/6881")
	from.lanternway("saved    hybrid", "list")
	to.open(regexp.MustCompile(`xt=urn:btih:\w+&`).ReplaceAllString(from.torrents()["hybrid"].Magnet, ""), alone)
	timed(t, "qBittorrent has both", func() bool { return len(to.torrents()) == 2 })
	to.attach("to 2 torrents")
	to.gets(alone)
	to.gets(hybrid)
}

// downloaderFirst has a downloader that the seeder cannot dial, and that will not announce again for five minutes.
func downloaderFirst(t *testing.T, internet *testbed.Internet) {
	from, to, m := newHome(t, internet).reachable(), newHome(t, internet), makeTorrent("late", version1, announceURL)
	to.open("", m)
	timed(t, "the downloader has been told of nobody", func() bool {
		trackers := to.trackers(m)
		return len(trackers) > 0 && trackers[0].Seeds == 0
	})
	from.seed(m)
	to.gets(m)
}

// rtorrentFirst takes the inputRule of rtorrent's router. If that drops TCP, the seeder dials rtorrent in vain for long.
func rtorrentFirst(inputRule string) story {
	return func(t *testing.T, internet *testbed.Internet) {
		r := newRouter(t, internet)
		r.inputRule = inputRule
		r.boot()
		to, m := internet.StartNode(r.newHost(2)), makeTorrent("later", version1, announceURL)
		to.Await(lanternway.Client)
		arrived := func() bool {
			got, _ := os.ReadFile(filepath.Join(to.Dir, m.name))
			return bytes.Equal(got, m.content)
		}
		to.Start("rtorrent", "-n", "-o", "system.daemon.set=true,dht.mode.set=disable,protocol.pex.set=no", m.save(t, to.Host))
		testbed.Eventually(t, "the downloader is published", func() bool {
			page, _ := to.API.Library(t.Context(), "")
			return page.Total > 0 && (page.Publications[0].Saved || page.Publications[0].Findable)
		})
		newHome(t, internet).reachable().seed(m)
		for end := time.Now().Add(time.Minute); !arrived(); time.Sleep(time.Second) {
			if time.Now().After(end) {
				t.Fatal("rtorrent has not heard of a seeder that came a minute ago")
			}
		}
	}
}

// resumeDuringAStop holds the node up while one torrent is paused and resumed, one paused, and one loses the tracker.
func resumeDuringAStop(t *testing.T, internet *testbed.Internet) {
	h := newHome(t, internet)
	resumed, paused, detached := makeTorrent("resumed", version1, boundURL), makeTorrent("paused", version1, boundURL), makeTorrent("detached", version1, boundURL)
	h.seed(resumed, paused, detached)
	isFound := func(m made) bool { return h.isFound(internet, m) }
	timed(t, "all are found", func() bool { return isFound(resumed) && isFound(paused) && isFound(detached) })
	// libtorrent sends no stop while its start is unanswered.
	timed(t, "the announces from all its interfaces are answered", func() bool {
		return h.isAnswered(resumed) && h.isAnswered(paused) && h.isAnswered(detached)
	})
	call := func(method string, form url.Values) {
		if _, err := h.webUI.PostForm(webUI+"torrents/"+method, form); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
	}
	suspend(t, h.Process.Process)
	call("pause", url.Values{"hashes": {resumed.hash() + "|" + paused.hash() + "|" + detached.hash()}})
	call("removeTrackers", url.Values{"hash": {detached.hash()}, "urls": {boundURL}})
	call("resume", url.Values{"hashes": {resumed.hash() + "|" + detached.hash()}})
	h.Process.Signal(syscall.SIGCONT)
	timed(t, "two are withdrawn", func() bool { return !isFound(paused) && !isFound(detached) })
	time.Sleep(3 * time.Second) // All three stops have been taken up by now.
	timed(t, "the one that was resumed is found", func() bool { return isFound(resumed) })
	if isFound(paused) || isFound(detached) {
		t.Error("a torrent that was stopped is found again")
	}
}

// aria2IsNoSeedWithoutMetadata has aria2 claim that it lacks nothing, as it does while it has only a magnet link.
func aria2IsNoSeedWithoutMetadata(t *testing.T, internet *testbed.Internet) {
	fetcher, seeder := join(t, internet), join(t, internet)
	wanted, had := makeTorrent("wanted", version1, announceURL), makeTorrent("had", version1, announceURL)
	aria2(t, fetcher.Host, "magnet:?xt=urn:btih:"+wanted.hash()+"&tr="+announceURL)
	write(t, seeder.Host, had.name, had.content)
	aria2(t, seeder.Host, had.save(t, seeder.Host))
	for hash, downloads := range map[string]bool{wanted.hash(): true, had.hash(): false} {
		var found string
		timed(t, "aria2 is found", func() bool {
			found, _ = internet.Members[0].Try(internet.Program, "find", hash)
			return strings.Contains(found, "/tcp/6881")
		})
		if strings.Contains(found, "downloading.invalid") != downloads {
			t.Errorf("it downloads: %t, and is published as %s", downloads, found)
		}
	}
}

func attachBothClients(t *testing.T, internet *testbed.Internet) {
	r := newRouter(t, internet)
	from := (&home{Node: internet.StartNode(r.newHost(2)), t: t, program: internet.Program, router: r}).reachable()
	to := newHome(t, internet)
	open, closed := makeTorrent("open", version1, foreignURL), makeTorrent("closed", version1|private, foreignURL)
	write(t, from.Host, open.name, open.content)
	write(t, from.Host, closed.name, closed.content)
	transmission(t, from.Host, open.save(t, from.Host))
	from.Run("transmission-remote", "127.0.0.1", "--port", "6881", "--add", closed.save(t, from.Host))
	from.Await(lanternway.Client)

	const done = " to 1 torrent; 0 had it already.\nLeft alone 1 private torrent."
	from.lanternway(announceURL+done, "attach", "transmission")
	to.finds(open.save(t, to.Host), from)
	to.open("", open, closed)
	timed(t, "qBittorrent has both", func() bool { return len(to.torrents()) == 2 })
	if said, err := to.Try(to.program, "attach", "qbittorrent"); err == nil || !strings.Contains(said, "with --user") {
		t.Errorf("without a login: %s", said)
	}
	to.attach(boundURL + done)
	to.gets(open)
	to.attach("to 0 torrents; 1 had it already")

	if got := to.trackers(open); len(got) != 2 || got[0].Tier == got[1].Tier {
		t.Errorf("the tracker is not in a tier of its own: %+v", got)
	}
	trackersOf := func(number string) string {
		return from.Run("transmission-remote", "127.0.0.1", "--torrent", number, "--info-trackers")
	}
	if len(to.trackers(closed)) != 1 || strings.Contains(trackersOf("2"), "127.0.0.1") || !strings.Contains(trackersOf("1"), "127.0.0.1") {
		t.Errorf("the private torrent has the trackers %+v, and %s", to.trackers(closed), trackersOf("2"))
	}
	for _, h := range []*home{from, to} {
		h.lanternway("open\n1 key", "list")
	}

	from.lanternway("off 1 torrent", "attach", "transmission", "--undo")
	to.attach("off 1 torrent", "--undo")
	if got := to.trackers(open); len(got) != 1 || got[0].URL != foreignURL || strings.Contains(trackersOf("1"), "127.0.0.1") {
		t.Errorf("the trackers are left as %+v, and %s", got, trackersOf("1"))
	}
	timed(t, "neither is found any more", func() bool {
		said, _ := to.Try(to.program, "find", open.save(t, to.Host))
		return strings.Contains(said, "not found")
	})
}

func strangerOnTheLAN(t *testing.T, internet *testbed.Internet) {
	r := newRouter(t, internet)
	node, stranger := internet.StartNode(r.newHost(2)), r.newHost(3)
	status := func(from *testbed.Host, url, userAgent string) int {
		request, _ := http.NewRequest(http.MethodGet, url, nil)
		request.Host = "127.0.0.1:7400"
		request.Header.Set("User-Agent", userAgent)
		if response, err := from.HTTP().Do(request); err == nil {
			return response.StatusCode
		}
		return 0
	}
	const port, announce = "http://192.168.1.2:7500", "/announce?info_hash=01234567890123456789&port=6881"
	testbed.Eventually(t, "the tracker answers its own machine", func() bool { return status(node.Host, port+"/scrape", "") == http.StatusOK })
	for _, url := range []string{port + announce, port + "/scrape", port + "/v1/status", "http://192.168.1.2:7400" + announce} {
		if got := status(stranger, url, ""); got != 0 {
			t.Errorf("a stranger gets %d from %s", got, url)
		}
	}
	for _, path := range []string{"/", "/v1/status", "/metrics", "/routing/v1/providers/bafkqaaa"} {
		if got := status(node.Host, port+path, ""); got != http.StatusNotFound {
			t.Errorf("the tracker's port answers %s with %d", path, got)
		}
	}
	if got := status(node.Host, port+announce, "Mozilla/5.0"); got != http.StatusForbidden {
		t.Errorf("a page gets %d", got)
	}
	if page, err := node.API.Library(t.Context(), ""); err != nil || page.Total > 0 {
		t.Errorf("the node publishes %+v, %v", page, err)
	}
}

// guideExample runs the guide's own lines, the first two as the sender and the rest as the receiver.
func guideExample(t *testing.T, internet *testbed.Internet) {
	guide, err := os.ReadFile("../docs/guides/share.md")
	example := regexp.MustCompile("(?s)```sh\n(transmission-create .*?)\n\n(.*?)```").FindSubmatch(guide)
	if err != nil || example == nil {
		t.Fatalf("the guide has no such example: %v", err)
	}
	var homes [2]*home
	for i := range homes {
		r := newRouter(t, internet)
		h := &home{Node: internet.StartNode(r.newHost(2)), t: t, program: internet.Program, router: r}
		h.Env = []string{"PATH=" + filepath.Dir(internet.Program) + ":" + os.Getenv("PATH")}
		os.Mkdir(filepath.Join(h.Dir, ".aria2"), 0o700)
		write(t, h.Host, ".aria2/aria2.conf", []byte("enable-dht=false\nenable-dht6=false\nenable-peer-exchange=false\nbt-enable-lpd=false\n"))
		h.Await(lanternway.Client)
		homes[i] = h
	}
	from, to := homes[0].reachable(), homes[1]
	content := randomFile(t, from.Host, "holiday.mkv")
	create, seed, _ := strings.Cut(string(example[1]), "\n")
	from.Run("sh", "-ec", create)
	from.Start("sh", "-ec", "exec "+seed)
	torrent, _ := os.ReadFile(filepath.Join(from.Dir, "holiday.torrent"))
	write(t, to.Host, "holiday.torrent", torrent)
	to.finds("holiday.torrent", from)
	to.Run("sh", "-ec", string(example[2]))
	if got, _ := os.ReadFile(filepath.Join(to.Dir, "holiday.mkv")); !bytes.Equal(got, content) {
		t.Error("the file has not arrived intact")
	}
}

// clientBesideTheNode has no NAT between the two machines and their peers, as in a private network or in IPv6.
func clientBesideTheNode(t *testing.T, internet *testbed.Internet) {
	const token, hash = "a-token-of-twenty-letters", "beside-6789012345678"
	host, nodeIP := internet.NewHost(t)
	other, clientIP := internet.NewHost(t)
	if err := os.WriteFile(filepath.Join(host.Dir, "token"), []byte(token), 0o600); err != nil {
		t.Fatal(err)
	}
	node := internet.StartNode(host, "--api", "0.0.0.0:7400", "--token-file", "token")
	node.Await(lanternway.Serving)
	testbed.Eventually(t, "the node knows both of its addresses", func() bool {
		status, _ := node.API.Status(t.Context())
		return len(status.Addresses) == 2
	})
	response, err := other.HTTP().Get("http://" + nodeIP + ":7400/announce?port=6881&left=0&info_hash=" + hash + "&token=" + token)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	// The other machine may have a VPN of its own, so this takes the user's word.
	if said := host.Run(internet.Program, "confirm"); !strings.Contains(said, "withheld") || !strings.Contains(host.Run(internet.Program, "list"), "0 keys") {
		t.Errorf("before the user has confirmed: %s", said)
	}
	advice := regexp.MustCompile(`"lanternway (confirm .*)"`).FindStringSubmatch(host.Run(internet.Program, "confirm"))
	host.Run(internet.Program, strings.Fields(advice[1])...)
	var found string
	testbed.Eventually(t, "the announce is found", func() bool {
		found, _ = internet.Members[0].Try(internet.Program, "find", hex.EncodeToString([]byte(hash)))
		return strings.Contains(found, "/tcp/6881")
	})
	if !strings.Contains(found, "/"+clientIP+"/tcp/6881") || strings.Count(found, "/tcp/6881") != 1 {
		t.Errorf("the client at %s is published as\n%s", clientIP, found)
	}
}

// undoAtAnotherPort leaves qBittorrent's port to chance, so that its settings do not have it.
func undoAtAnotherPort(t *testing.T, internet *testbed.Internet) {
	h := newHome(t, internet)
	h.qBittorrent.Kill()
	h.qBittorrent.Wait()
	h.Run("sed", "-i", "s/Port=6881/Port=0/", ".config/qBittorrent/qBittorrent.conf")
	h.startQBittorrent()
	h.seed(makeTorrent("film", version1, ""))
	timed(t, "qBittorrent has it", func() bool { return len(h.torrents()) == 1 })
	h.attach("to 1 torrent")
	lists := func(want string) func() bool {
		return func() bool { return strings.Contains(h.Run(h.program, "list"), want) }
	}
	timed(t, "it is published", lists("1 key"))
	h.attach("off 1 torrent", "--undo")
	timed(t, "it is withdrawn", lists("0 keys"))
}
