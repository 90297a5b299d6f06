package web_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/lab/testbed"
)

// This test has real processes: a founder with an open port, three members behind firewalls, Transmission and
// qBittorrent.
func TestAClubLooksAliveAndItsFounderAttachesAClient(t *testing.T) {
	internet := testbed.NewEmptyInternet(t)
	host, ip := internet.NewHost(t)
	host.Run(internet.Program, "network", "new", "club", "--difficulty", "1")
	founder := internet.RunNode(host, "club.toml", "--mdns=false")
	b := open(t, tunnelTo(t, founder))
	b.shows("h1", "Waiting for the first members")
	b.enter("#invite input", ip)
	b.shows("#invite-said", "They join with")
	var member *testbed.Node
	for range 3 {
		home, _ := internet.NewHost(t)
		home.Run("nft", "add table inet f; add chain inet f i { type filter hook input priority 0; };"+
			"add rule inet f i iifname eth0 meta l4proto udp ct state new drop")
		member = internet.RunNode(home, eval[string](b, `document.querySelector("#invite-said code").innerText`), "--mdns=false")
		member.AwaitRole(lanternway.Client)
	}
	b.shows("#health", "4 members connected")
	b.shows("#health", "needs 7 more open ports")
	b.shows("#diagnosis", "4 members are connected, 3 from behind a router")

	must(t, os.WriteFile(filepath.Join(host.Dir, "holiday.mkv"), []byte("film"), 0o600))
	host.Run("transmission-create", "-o", "holiday.torrent", "holiday.mkv")
	host.Start("transmission-daemon", "--foreground", "--no-dht", "--no-lpd", "--no-portmap", "--download-dir", host.Dir,
		"--auth", "--username", "ann", "--password", "sesame")
	testbed.Eventually(t, "Transmission has the torrent", func() bool {
		_, err := host.Try("transmission-remote", "127.0.0.1", "--auth", "ann:sesame", "--add", "holiday.torrent")
		return err == nil
	})
	isFound := func() bool {
		found, _ := member.Try(internet.Program, "find", filepath.Join(host.Dir, "holiday.torrent"))
		return strings.Contains(found, "/ip4/"+ip+"/tcp/51413")
	}

	b.press("#attach [name=do]")
	b.shows("#attach-said", "Is it running, with its Web UI turned on")
	b.press("#attach [value=transmission]")
	b.press("#attach [name=do]")
	b.shows("#attach-said", "Give the user name and the password")
	b.do(chromedp.SendKeys(chromedp.CSS("#attach [name=user]"), "ann"))
	b.enter("#attach [name=password]", "sesame")
	b.shows("#attach-said", "Added the tracker to 1 torrent")
	testbed.Eventually(t, "a member finds the torrent", isFound)
	b.shows("#published", "holiday.mkv")
	b.shows("#published", "can be found, not saved yet")
	b.shows("#programs", "1 key, published")

	b.do(chromedp.SendKeys(chromedp.CSS("#attach [name=password]"), "sesame"))
	b.press("#attach [name=undo]")
	b.shows("#attach-said", "Took the tracker off 1 torrent")
	testbed.Eventually(t, "the torrent is withdrawn", func() bool { return !isFound() })

	// This is how a client behind a proxy looks: it has no socket at the port that it names.
	_, err := host.HTTP().Get(founder.API.URL + "/announce?info_hash=01234567890123456789&port=6881&left=0&key=1")
	must(t, err)
	b.shows("#programs", "withheld")
	b.fits("club")
	b.press("[data-confirm]")
	b.shows("#attach-said", "It is published")
	b.shows("#programs", "1 key, published")

	startQBittorrent(t, host, "holiday.torrent")
	b.press("#attach [value=qbittorrent]")
	b.do(chromedp.SendKeys(chromedp.CSS("#attach [name=url]"), qBittorrentURL))
	b.press("#attach [name=do]")
	b.shows("#attach-said", "Added the tracker to 1 torrent")
	testbed.Eventually(t, "a member finds it at qBittorrent's port", func() bool {
		found, _ := member.Try(internet.Program, "find", filepath.Join(host.Dir, "holiday.torrent"))
		return strings.Contains(found, "/ip4/"+ip+"/tcp/6999")
	})

	b.do(chromedp.Navigate(tunnelTo(t, member)))
	b.shows("#health", "At least 2 members connected")
	b.fits("member")
}

func TestAnotherMachineNeedsTheTokenToSeeAndToShare(t *testing.T) {
	const token = "open-sesame-open-sesame"
	internet := testbed.NewEmptyInternet(t)
	host, ip := internet.NewHost(t)
	phone, _ := internet.NewHost(t)
	host.Run(internet.Program, "network", "new", "club", "--difficulty", "1")
	must(t, os.WriteFile(filepath.Join(host.Dir, "token"), []byte(token), 0o600))
	internet.RunNode(host, "club.toml", "--mdns=false", "--api", "0.0.0.0:7400", "--token-file", "token")
	b := open(t, tunnel(t, phone, net.JoinHostPort(ip, "7400")))
	b.shows("h1", "needs its token")
	b.enter("#token", "barley")
	b.shows("h1", "That is not the token")
	b.enter("#token", token)
	b.shows("h1", "Waiting for the first members")
	b.choose("#share [name=files]", writeFiles(t, map[string]string{"holiday.mkv": "film"})+"/holiday.mkv")
	b.shows("#published", "holiday.mkv")
}

const qBittorrentURL = "http://127.0.0.1:8099"

const qBittorrentSettings = `[LegalNotice]
Accepted=true
[Network]
PortForwardingEnabled=false
[Preferences]
Connection\ResolvePeerCountries=false
WebUI\Address=127.0.0.1
WebUI\Port=8099
WebUI\UseUPnP=false
WebUI\LocalHostAuth=false
[BitTorrent]
Session\DHTEnabled=false
Session\LSDEnabled=false
Session\Port=6999
`

func startQBittorrent(t *testing.T, host *testbed.Host, torrent string) {
	folder := filepath.Join(host.Dir, ".config/qBittorrent")
	must(t, os.MkdirAll(folder, 0o700))
	must(t, os.WriteFile(filepath.Join(folder, "qBittorrent.conf"), []byte(qBittorrentSettings), 0o600))
	host.Start("qbittorrent-nox", torrent)
	testbed.Eventually(t, "qBittorrent has the torrent", func() bool {
		response, err := host.HTTP().Get(qBittorrentURL + "/api/v2/torrents/info")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		list, _ := io.ReadAll(response.Body)
		return strings.Contains(string(list), `"hash"`)
	})
}

// tunnelTo returns a URL at which the browser reaches the API of a node on another host, as through ssh -L.
func tunnelTo(t *testing.T, node *testbed.Node) string { return tunnel(t, node.Host, api.DefaultAddr) }

// tunnel returns a URL at which the browser reaches an address as a program on that host would.
func tunnel(t *testing.T, from *testbed.Host, address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	dial := from.HTTP().Transport.(*http.Transport).DialContext
	pass := func(to, from net.Conn) {
		io.Copy(to, from)
		to.Close()
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			if far, err := dial(context.Background(), "tcp", address); err == nil {
				go pass(near, far)
				go pass(far, near)
			}
		}
	}()
	return "http://" + listener.Addr().String()
}
