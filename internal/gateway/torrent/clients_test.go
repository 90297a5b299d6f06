package torrent

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway"
)

func remoteOf(t *testing.T, server *httptest.Server) Remote {
	t.Cleanup(server.Close)
	at, _ := url.Parse(server.URL)
	return Remote{URL: *at}
}

// The mock takes only what Transmission 4.1's manual has, and nothing that it calls deprecated.
func TestTransmissionsNewerRPCGetsListsAndOneRefusalCostsNoOther(t *testing.T) {
	lists := map[string]string{"refusing": "", "bare": "", "own": "a\nb\n\nc", "shared": "a\n" + announceAt + "\n\nc"}
	remote := remoteOf(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(sessionHeader) == "" {
			w.Header().Set(sessionHeader, "1")
			w.Header().Set(versionHeader, "6.0.0")
			w.WriteHeader(http.StatusConflict)
			return
		}
		var call struct {
			JSONRPC, Method string
			Params          struct {
				IDs, Fields []string
				List        *string `json:"tracker_list"`
			}
		}
		json.NewDecoder(r.Body).Decode(&call)
		var torrents []any
		switch p := call.Params; {
		case call.JSONRPC == "2.0" && call.Method == "session_get":
		case call.Method == "torrent_set" && p.List != nil && p.IDs[0] != "refusing":
			lists[p.IDs[0]] = *p.List
		case call.Method == "torrent_get" && (p.IDs != nil || slices.Contains(p.Fields, "metadata_percent_complete")):
			for name, list := range lists {
				var trackers []any
				for tier, urls := range strings.Split(list, "\n\n") {
					for u := range strings.FieldsSeq(urls) {
						trackers = append(trackers, map[string]any{"announce": u, "tier": tier})
					}
				}
				if p.IDs == nil || p.IDs[0] == name {
					torrents = append(torrents, map[string]any{"hash_string": name, "name": name, "metadata_percent_complete": 1, "trackers": trackers})
				}
			}
		default:
			fmt.Fprint(w, `{"error": {"message": "failed", "data": {"error_string": "cannot write"}}}`)
			return
		}
		json.NewEncoder(w).Encode(map[string]any{"result": map[string]any{"peer_port": 51413, "torrents": torrents}})
	})))
	r, err := Attach(t.Context(), Transmission(remote), announceAt, nil, ignoreNames)
	if err != nil || r.Changed != 3 || r.Port != 51413 || len(r.Failed) != 1 || !strings.Contains(fmt.Sprint(r.Failed), `refusing the client answers "cannot write"`) {
		t.Errorf("%+v: %v", r, err)
	}
	for name, want := range map[string]string{"bare": "", "own": "a\nb\n\nc\n\n", "shared": "a\n\nc\n\n"} {
		if lists[name] != want+announceAt {
			t.Errorf("%s has %q", name, lists[name])
		}
	}
}

func TestATransmissionThatOnlySaysSuccessIsFoundOut(t *testing.T) {
	for _, isThere := range []bool{false, true} {
		folder := filepath.Join(t.TempDir(), "torrents")
		file, _ := Read(strings.NewReader(fileWith(v1)))
		usual, trackers := filepath.Join(folder, file.Keys[0].String()+".torrent"), "[]"
		if os.Mkdir(folder, 0o700); isThere {
			os.WriteFile(filepath.Join(folder, "copied.torrent"), []byte(fileWith(v1)), 0o600)
		}
		remote := remoteOf(t, httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var call struct{ Method string }
			json.NewDecoder(r.Body).Decode(&call)
			if _, err := os.Stat(usual); err == nil && call.Method == "torrent-set" {
				trackers = `[{"announce": "` + announceAt + `"}]`
			}
			fmt.Fprintf(w, `{"result": "success", "arguments": {"torrents": [{"hashString": "%v", "metadataPercentComplete": 1, "torrentFile": %q, "trackers": %s}]}}`,
				file.Keys[0], usual, trackers)
		})))
		r, err := Attach(t.Context(), Transmission(remote), announceAt, nil, ignoreNames)
		if err != nil || (r.Changed == 1) != isThere || r.Changed+len(r.Failed) != 1 {
			t.Errorf("the file is there: %t, and the result is %+v: %v", isThere, r, err)
		}
	}
}

// The mock is as qBittorrent 5.3's source has it, behind HTTPS with a certificate of its own.
func TestQBittorrent5TakesAnAPIKeyAndFewCalls(t *testing.T) {
	const key = "qbt_0123456789abcdefghijklmnopqr"
	var calls []string
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		method := strings.TrimPrefix(r.URL.Path, "/api/v2/")
		calls = append(calls, method+" "+r.FormValue("hash")+r.FormValue("urls"))
		if r.Header.Get("Authorization") != "Bearer "+key {
			w.WriteHeader(http.StatusUnauthorized)
		}
		fmt.Fprint(w, map[string]string{
			"app/preferences":   `{"listen_port": 6881, "proxy_type": "None"}`,
			"torrents/trackers": `[{"url": "** [DHT] **", "tier": -1}, {"url": "` + announceAt + `", "tier": 1}]`,
			"torrents/info": `[{"hash": "a", "state": "stoppedUP", "private": false, "has_metadata": true, "trackers": [{"url": "x", "tier": 0}]},
				{"hash": "b", "private": true, "has_metadata": true, "trackers": []},
				{"hash": "c", "private": null, "has_metadata": false, "trackers": [{"url": "x", "tier": 0}]}]`,
		}[method])
	}))
	remote := remoteOf(t, server)
	remote.URL.User = url.UserPassword("any", key)
	r, err := Attach(t.Context(), QBittorrent(remote), announceAt, nil, ignoreNames)
	want := []string{"app/preferences ", "torrents/info ", "torrents/addTrackers a\n" + announceAt, "torrents/trackers a"}
	if err != nil || !slices.Equal(calls, want) || fmt.Sprint(r.Changed, r.Paused, r.Private, r.Unread, r.settings.suspects) != "1 1 1 1 []" {
		t.Errorf("after %q the result is %+v: %v", calls, r, err)
	}

	remote.Certificate = "00"
	_, err = QBittorrent(remote).settings(t.Context())
	untrusted, _ := errors.AsType[*CertificateError](err)
	if untrusted == nil || untrusted.Fingerprint != fmt.Sprintf("%x", sha256.Sum256(server.Certificate().Raw)) {
		t.Fatalf("another certificate gives %v", err)
	}
	remote.Certificate = strings.ToUpper(untrusted.Fingerprint)
	if _, err := QBittorrent(remote).settings(t.Context()); err != nil {
		t.Errorf("its own certificate gives %v", err)
	}
}

// A setClient has settings of its own, and counts the times that it is told to announce.
type setClient struct {
	fakeClient
	set       settings
	announces int
	startsAt  time.Time
}

func (c *setClient) states(context.Context) (map[string]state, error) {
	if time.Now().Before(c.startsAt) {
		return map[string]state{c.id: queued}, nil
	}
	return map[string]state{c.id: running}, nil
}

func (c *setClient) settings(context.Context) (settings, error) { return c.set, nil }

func (c *setClient) announce(context.Context, torrent) error {
	c.announces++
	return nil
}

func TestAttachProvesThatPublishingWorksOrNamesWhatStopsIt(t *testing.T) {
	const never = time.Hour
	for name, c := range map[string]struct {
		trackers         []string
		state            state
		set              settings
		announces, saves time.Duration
		starts           time.Duration
		withheld         bool
		published, asked int
		obstacle         string
		within           time.Duration
	}{
		"it works":            {state: running, announces: time.Second, saves: 2 * time.Second, published: 1, within: 3 * time.Second},
		"it had it already":   {state: running, trackers: []string{"ours"}, announces: 30 * time.Second, saves: 31 * time.Second, published: 1, asked: 1},
		"it is being checked": {state: queued, starts: 2 * time.Second, announces: 3 * time.Second, saves: 3 * time.Second, published: 1},
		"it stays queued":     {state: queued, starts: never, announces: never, saves: never, within: 12 * time.Second},
		"it is paused":        {announces: never, saves: never, within: time.Second},
		"it is withheld":      {state: running, announces: never, saves: never, withheld: true, within: time.Second},
		"nothing is saved":    {state: running, saves: never, within: 11 * time.Second},
		"it never calls":      {state: running, announces: never, saves: never, set: settings{suspects: []string{"A proxy."}}, obstacle: "A proxy."},
		"it has one tier": {
			state: running, trackers: []string{"theirs"}, announces: never, saves: never,
			set: settings{firstTierOnly: "all tiers"}, obstacle: "Turn on all tiers", within: 4 * time.Second,
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, began := &setClient{set: c.set, startsAt: time.Now().Add(c.starts)}, time.Now()
			client.torrent = torrent{File: File{Keys: []lanternway.Key{{}}}, trackers: c.trackers, state: c.state}
			r, _ := Attach(t.Context(), client, "ours", nil, ignoreNames)
			err := r.Prove(t.Context(), client, func(context.Context, []lanternway.Key) (map[lanternway.Key]Fate, bool, error) {
				fate := Unheard
				if time.Since(began) >= c.saves {
					fate = Published
				} else if time.Since(began) >= c.announces {
					fate = Announced
				}
				return map[lanternway.Key]Fate{{}: fate}, c.withheld, nil
			})
			isNamed := strings.Contains(r.Obstacle, c.obstacle) && (r.Obstacle == "") == (c.obstacle == "")
			if err != nil || r.Published != c.published || client.announces != c.asked || !isNamed || time.Since(began) > cmp.Or(c.within, time.Minute) {
				t.Errorf("%s: after %v and %d reminders the proof is %+v: %v", name, time.Since(began), client.announces, r.Proof, err)
			}
		})
	}
}

func TestNeitherOfTwoFilesOfOneTorrentIsRenamed(t *testing.T) {
	folder := t.TempDir()
	for _, name := range []string{"a.torrent", "b.torrent"} {
		os.WriteFile(filepath.Join(folder, name), []byte(fileWith(v1)), 0o600)
	}
	file, _ := Read(strings.NewReader(fileWith(v1)))
	if path := torrentFilesIn(folder)[file.Keys[0]]; path != "" {
		t.Errorf("%s is taken for the one that the client has loaded", path)
	}
}
