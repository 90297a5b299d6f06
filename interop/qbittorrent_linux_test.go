package interop

import (
	"bytes"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/anacrolix/torrent/bencode"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/host/child"
	"github.com/lanternway/lanternway/lab/testbed"
)

// A home is a machine behind a masquerading router, with a node and a qBittorrent.
type home struct {
	*testbed.Node
	t       *testing.T
	program string
	// router is the one by which the machine reaches the internet.
	router *router
	// boundTo is the one interface that qBittorrent uses, if it is set.
	boundTo     string
	qBittorrent *child.Process
	webUI       *http.Client
}

// qBittorrentSettings leave the tracker as its only way to hear of peers, and keep it from calling out.
const qBittorrentSettings = `[LegalNotice]
Accepted=true
[Network]
PortForwardingEnabled=false
[Preferences]
Connection\ResolvePeerCountries=false
WebUI\Address=127.0.0.1
WebUI\UseUPnP=false
WebUI\Password_PBKDF2="@ByteArray(%s:%s)"
[BitTorrent]
Session\DHTEnabled=false
Session\PeXEnabled=false
Session\LSDEnabled=false
Session\QueueingSystemEnabled=false
Session\Port=6881
Session\DefaultSavePath="%s"
Session\Interface=%s
`

const webUI, webUIPassword = "http://127.0.0.1:8080/api/v2/", "open sesame"

// newHome returns a home that nobody can connect to.
func newHome(t *testing.T, internet *testbed.Internet) *home {
	r := newRouter(t, internet)
	return moveIn(t, r, r.newHost(2), "")
}

// newHomeInVPN returns a home whose qBittorrent is bound to a second interface, which leads to a router
// elsewhere. The rest of the machine uses that too.
func newHomeInVPN(t *testing.T, internet *testbed.Internet) *home {
	own, exit, tunnel := newRouter(t, internet), newRouter(t, internet), testbed.NewSwitch(t)
	host := own.newHost(2)
	exit.Plug(tunnel, "tun0", "10.8.0.1/24")
	exit.Run("nft", "add rule inet filter forward iifname tun0 accept")
	host.Plug(tunnel, "tun0", "10.8.0.2/24")
	host.Run("ip", "route", "replace", "default", "via", "10.8.0.1")
	return moveIn(t, exit, host, "tun0")
}

func moveIn(t *testing.T, r *router, host *testbed.Host, boundTo string) *home {
	node := r.internet.StartNode(host)
	node.Await(lanternway.Client)
	return furnish(t, r, node, boundTo)
}

// furnish starts a qBittorrent beside a node.
func furnish(t *testing.T, r *router, node *testbed.Node, boundTo string) *home {
	host, salt := node.Host, []byte(rand.Text())
	hash, _ := pbkdf2.Key(sha512.New, webUIPassword, salt, 100_000, sha512.Size)
	os.MkdirAll(filepath.Join(host.Dir, ".config/qBittorrent"), 0o700)
	write(t, host, ".config/qBittorrent/qBittorrent.conf",
		fmt.Appendf(nil, qBittorrentSettings, base64.StdEncoding.EncodeToString(salt), base64.StdEncoding.EncodeToString(hash), host.Dir, boundTo))
	host.Env = append(host.Env, "LANTERNWAY_CLIENT_PASSWORD="+webUIPassword)

	h := &home{Node: node, t: t, program: r.internet.Program, router: r, boundTo: boundTo, webUI: host.HTTP()}
	h.startQBittorrent()
	return h
}

// restartQBittorrent first waits until so many torrents have the attached tracker on disk, and no
// other. qBittorrent 4.5 drops the writes that are still waiting when it quits.
func (h *home) restartQBittorrent(attached int) {
	timed(h.t, "qBittorrent has saved its torrents", func() bool {
		files, _ := filepath.Glob(filepath.Join(h.Dir, ".local/share/qBittorrent/BT_backup/*.fastresume"))
		return attached == len(slices.DeleteFunc(files, func(file string) bool {
			saved, _ := os.ReadFile(file)
			return !bytes.Contains(saved, []byte(boundURL)) || bytes.Contains(saved, []byte(announceURL))
		}))
	})
	h.qBittorrent.Signal(os.Interrupt)
	h.qBittorrent.Wait()
	h.startQBittorrent()
}

func (h *home) startQBittorrent() {
	h.qBittorrent, _ = h.Start("qbittorrent-nox")
	h.webUI.Jar, _ = cookiejar.New(nil)
	testbed.Eventually(h.t, "qBittorrent answers", func() bool {
		_, err := h.webUI.PostForm(webUI+"auth/login", url.Values{"username": {"admin"}, "password": {webUIPassword}})
		return err == nil
	})
}

// reachable forwards the BitTorrent port, for TCP only, to the machine's address behind its router.
func (h *home) reachable() *home {
	inside := strings.Fields(h.Run("ip", "route", "get", "198.18.0.1"))
	h.router.Run("nft", "add rule inet filter prerouting iifname eth0 tcp dport 6881 dnat ip to "+inside[slices.Index(inside, "src")+1]+
		"; add rule inet filter forward ct status dnat accept")
	return h
}

// lanternway runs the command, and checks that it prints what is wanted.
func (h *home) lanternway(want string, args ...string) {
	h.t.Helper()
	if got := h.Run(h.program, args...); !strings.Contains(got, want) {
		h.t.Fatalf("lanternway %s printed\n%s\nwithout %q", strings.Join(args, " "), got, want)
	}
}

func (h *home) attach(want string, flags ...string) {
	h.t.Helper()
	h.lanternway(want, append([]string{"attach", "qbittorrent", "--user", "admin"}, flags...)...)
}

// finds waits until h finds a seeder of what, at the address of its router.
func (h *home) finds(what string, seeder *home) {
	h.t.Helper()
	timed(h.t, "the seeder is found", func() bool {
		found, _ := h.Try(h.program, "find", what)
		return strings.Contains(found, "/ip4/"+seeder.router.ip+"/tcp/6881")
	})
}

// isFound asks a member until it says yes or no. A lookup that times out says neither.
func (h *home) isFound(internet *testbed.Internet, m made) (found bool) {
	h.t.Helper()
	testbed.Eventually(h.t, "a lookup of "+m.name+" is answered", func() bool {
		output, err := internet.Members[0].Try(h.program, "find", m.hash())
		found = err == nil
		exit, exited := errors.AsType[*exec.ExitError](err)
		switch {
		case found, exited && exit.ExitCode() == 1:
			return true
		case !exited || exit.ExitCode() != 3:
			h.t.Fatalf("find %s: %v\n%s", m.name, err, output)
		}
		h.t.Logf("find %s: %s", m.name, output)
		return false
	})
	return found
}

// seed gives qBittorrent torrents and their files, and waits until it seeds them.
func (h *home) seed(torrents ...made) {
	h.t.Helper()
	for _, m := range torrents {
		write(h.t, h.Host, m.name, m.content)
	}
	h.add("skip_checking", "true", torrents) // It checks one torrent a second.
	timed(h.t, "qBittorrent seeds", func() bool {
		all := h.torrents()
		return !slices.ContainsFunc(torrents, func(m made) bool { return all[m.name].Progress < 1 })
	})
}

// open gives qBittorrent a magnet link, or torrents.
func (h *home) open(magnet string, torrents ...made) {
	h.t.Helper()
	h.add("urls", magnet, torrents)
}

func (h *home) add(field, value string, torrents []made) {
	h.t.Helper()
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	form.WriteField(field, value)
	for _, m := range torrents {
		part, _ := form.CreateFormFile("torrents", m.name+".torrent")
		part.Write(m.file)
	}
	form.Close()
	if response, err := h.webUI.Post(webUI+"torrents/add", form.FormDataContentType(), &body); err != nil || response.StatusCode != http.StatusOK {
		h.t.Fatalf("qBittorrent does not take the torrents: %v, %v", response, err)
	}
}

// gets waits until m's file has arrived intact.
func (h *home) gets(m made) {
	h.t.Helper()
	timed(h.t, m.name+" has arrived intact", func() bool {
		got, _ := os.ReadFile(filepath.Join(h.Dir, m.name))
		return bytes.Equal(got, m.content)
	})
}

type listedTorrent struct {
	Name, Hash string
	Magnet     string `json:"magnet_uri"`
	Progress   float64
}

// torrents returns qBittorrent's torrents by name.
func (h *home) torrents() map[string]listedTorrent {
	var list []listedTorrent
	h.ask("torrents/info", &list)
	byName := map[string]listedTorrent{}
	for _, l := range list {
		byName[l.Name] = l
	}
	return byName
}

type listedTracker struct {
	URL, Msg string
	Tier     int
	// Status is 2 once the tracker has answered, and no announce from any interface is under way.
	Status int
	// Seeds is -1 until the tracker has answered.
	Seeds int `json:"num_seeds"`
}

func (h *home) trackers(m made) (trackers []listedTracker) {
	if hash := h.torrents()[m.name].Hash; hash != "" {
		h.ask("torrents/trackers?hash="+hash, &trackers)
	}
	return slices.DeleteFunc(trackers, func(tr listedTracker) bool { return tr.Tier < 0 }) // Those are its DHT and the like.
}

func (h *home) isAnswered(m made) bool {
	trackers := h.trackers(m)
	return len(trackers) > 0 && trackers[0].Status == 2
}

func (h *home) ask(method string, reply any) {
	response, err := h.webUI.Get(webUI + method)
	if err != nil {
		h.t.Fatal(err)
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); json.Unmarshal(body, reply) != nil {
		h.t.Fatalf("%s: %s %s", method, response.Status, body)
	}
}

// A made torrent has one file of one piece. No tool in Debian 12 makes those of version 2.
type made struct {
	name          string
	content, file []byte
}

type trait int

const (
	version1 trait = 1 << iota
	version2
	private
)

func makeTorrent(name string, traits trait, tracker string) made {
	const block, size = 16 << 10, 32 << 10
	m := made{name: name, content: make([]byte, size)}
	rand.Read(m.content)
	info := map[string]any{"name": name, "piece length": size}
	file := map[string]any{"info": info}
	if piece := sha1.Sum(m.content); traits&version1 != 0 {
		info["length"], info["pieces"] = size, piece[:]
	}
	if traits&version2 != 0 {
		left, right := sha256.Sum256(m.content[:block]), sha256.Sum256(m.content[block:])
		root := sha256.Sum256(append(left[:], right[:]...))
		info["meta version"], file["piece layers"] = 2, map[string]any{}
		info["file tree"] = map[string]any{name: map[string]any{"": map[string]any{"length": size, "pieces root": root[:]}}}
	}
	if traits&private != 0 {
		info["private"] = 1
	}
	if tracker != "" {
		file["announce"] = tracker
	}
	m.file = bencode.MustMarshal(file)
	return m
}

// hash returns m's info hash of version 1.
func (m made) hash() string {
	var file struct {
		Info bencode.Bytes `bencode:"info"`
	}
	bencode.Unmarshal(m.file, &file)
	return fmt.Sprintf("%x", sha1.Sum(file.Info))
}

// save writes m's .torrent file on h, and returns its name there.
func (m made) save(t *testing.T, h *testbed.Host) string {
	write(t, h, m.name+".torrent", m.file)
	return m.name + ".torrent"
}
