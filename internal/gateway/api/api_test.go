package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
)

const sample = "/v1/providers/5891b5b522d5df086d0ff0b110fbd9d21bb4fc7163af34d08286a2e846f6be03"

func TestProvideFindWithdraw(t *testing.T) {
	testnet, clients := startNetwork(t, 10)
	owner, asker := clients[0], clients[9]

	saved := ask(t, owner, "PUT "+sample, `{"addresses": ["/ip4/192.0.2.7/tcp/6881"], "ttl_seconds": 3600, "renew": false}`).is(t, 200)
	checkDocument(t, "Saved", saved.body)
	s := decode[Saved](t, saved.body)
	if left := time.Until(s.Expires); left > time.Hour || left < 50*time.Minute || len(s.Receipts) < 8 || s.Cost.Packets == 0 {
		t.Errorf("saved %s", saved.body)
	}
	for _, rc := range s.Receipts {
		if !rc.Verify(testnet.Network, s.Signed) {
			t.Errorf("the receipt of %v is not for the record", rc.Peer)
		}
	}
	if !testnet.Nodes[0].Published()[0].Offer.Once {
		t.Error("the record is renewed, though it was not to be")
	}

	// The same hash, as a CID.
	found := ask(t, asker, "GET /v1/providers/bafkreicysg23kiwv34eg2d7qweipxwosdo2py4ldv42nbauguluen5v6am?limit=&cursor=&explain=true", "").is(t, 200)
	checkDocument(t, "Answer", found.body)
	a := decode[Answer](t, found.body)
	if len(a.Records) != 1 || a.Records[0].Seq != s.Seq || !slices.Equal(a.Records[0].Addresses, []string{"/ip4/192.0.2.7/tcp/6881"}) ||
		a.Next != "" || len(a.Steps) == 0 {
		t.Errorf("found %s", found.body)
	}

	published := ask(t, owner, "GET /v1/published", "").is(t, 200)
	checkDocument(t, "Published", published.body)
	if p := decode[Published](t, published.body); p.Total != 1 || p.Publications[0].Key != s.Key || !p.Publications[0].Expires.Equal(s.Expires) {
		t.Errorf("published %s", published.body)
	}
	held := ask(t, asker, "GET /v1/held?limit=2", "").is(t, 200)
	checkDocument(t, "Held", held.body)
	if h := decode[Held](t, held.body); len(h.Records) > 2 || h.Total < len(h.Records) {
		t.Errorf("held %s", held.body)
	}

	checkDocument(t, "Saved", ask(t, owner, "DELETE "+sample, "").is(t, 200).body)
	if gone := decode[Problem](t, ask(t, owner, "GET "+sample, "").is(t, 404).body); gone.Cost.Packets == 0 {
		t.Error("a lookup that finds nothing reports no cost")
	}

	ask(t, owner, "PUT "+sample, "").is(t, 200)
	if testnet.Nodes[0].Published()[0].Offer.Once {
		t.Error("records are not renewed by default")
	}
}

func TestLibrary(t *testing.T) {
	_, clients := startNetwork(t, 8)
	owner := clients[0]
	checkDocument(t, "Names", ask(t, owner, "POST /v1/names", `{"names": {"`+path.Base(sample)+`": "hello.txt"}}`).is(t, 200).body)
	ask(t, owner, "PUT "+sample, "").is(t, 200)
	ask(t, owner, "PUT /v1/providers/bafkqaaa", "").is(t, 200)
	first := ask(t, owner, "GET /v1/library?limit=1", "").is(t, 200).body
	second := ask(t, owner, "GET /v1/library?limit=1&cursor="+decode[Published](t, first).Next, "").is(t, 200).body
	checkDocument(t, "Published", first)
	checkDocument(t, "Published", second)
	if p := decode[Published](t, second); p.Total != 2 || p.Next != "" || p.Publications[0].Name != "hello.txt" {
		t.Errorf("the pages were %s%s", first, second)
	}
	ask(t, owner, "GET /v1/library?cursor=nonsense", "").is(t, 400)
	for _, body := range []string{"", `{"names": {"nonsense": "x"}}`, `{"names": {"bafkqaaa": "` + strings.Repeat("x", 5000) + `"}}`} {
		ask(t, owner, "POST /v1/names", body).is(t, 400)
	}
}

func TestBatch(t *testing.T) {
	_, clients := startNetwork(t, 10)
	owner, keys := clients[0], `{"keys": ["`+path.Base(sample)+`", "c12fe1c06bba254a9dc9f519b335aa7c1367a88a"]`
	if p := decode[Progress](t, ask(t, owner, "POST /v1/batch/progress", keys+"}").is(t, 200).body); len(p.Publications) > 0 {
		t.Errorf("unknown keys have the states %v", p)
	}
	for _, step := range []struct {
		rest  string
		found int
	}{{`, "ttl_seconds": 3600, "renew": false}`, 200}, {`, "withdraw": true}`, 404}} {
		checkDocument(t, "Progress", ask(t, owner, "POST /v1/batch", keys+step.rest).is(t, 202).body)
		eventually(t, "the batch is saved", func() bool {
			p := decode[Progress](t, ask(t, owner, "POST /v1/batch/progress", keys+"}").is(t, 200).body)
			return p.Queued == 0 && p.Publications[0].Saved && p.Publications[1].Saved
		})
		ask(t, owner, "GET "+sample, "").is(t, step.found)
	}
	tooMany := `{"keys": [` + strings.Repeat(`"`+path.Base(sample)+`", `, MaxBatch) + `"bafkqaaa"]}`
	for _, bad := range []string{"", `{"keys": ["abc"]}`, `{"keys": [null]}`, keys + `, "ttl_seconds": 1e9}`, keys + `, "ttl": 1}`, tooMany} {
		ask(t, owner, "POST /v1/batch", bad).is(t, 400)
	}
	lateNull := `{"keys": [` + strings.Repeat(`"`+path.Base(sample)+`", `, MaxBatch-1) + `null]}`
	ask(t, owner, "POST /v1/batch", lateNull).is(t, 400)
	if page, _ := owner.Library(t.Context(), ""); page.Total > 0 {
		t.Errorf("a batch that was refused has published %+v", page)
	}
	ask(t, owner, "POST /v1/batch", keys+"}", "Sec-Fetch-Site: cross-site").is(t, 403)
}

func TestEarly(t *testing.T) {
	testnet, clients := startNetwork(t, 10)
	peer := testnet.Nodes[3].Key()

	streamed := ask(t, clients[0], "GET /v1/peers/"+peer.String()+"?early=true", "").is(t, 200)
	lines := strings.Split(strings.TrimSpace(streamed.body), "\n")
	if streamed.header.Get("Content-Type") != "application/x-ndjson" || len(lines) < 2 ||
		decode[Early](t, lines[0]).Settled || !decode[Answer](t, lines[len(lines)-1]).Settled {
		t.Fatalf("streamed %v\n%s", streamed.header, streamed.body)
	}
	checkDocument(t, "Early", lines[0])

	var early []Early
	answer, err := clients[1].FindPeer(t.Context(), peer, Query{Early: func(r Early) { early = append(early, r) }})
	if err != nil || len(early) == 0 || early[0].Owner != peer || answer.Records[0].Owner != peer {
		t.Errorf("got %v early, then %v, %v", early, answer, err)
	}
	ask(t, clients[0], "GET "+sample+"?early=true", "").is(t, 404)
}

func TestLookupThatFailsAfterEarlyRecords(t *testing.T) {
	server := httptest.NewServer(methods{"GET": func(w http.ResponseWriter, r *http.Request) error {
		return new(handlers).lookUp(w, r, func(q lanternway.Query) (lanternway.Answer, error) {
			q.Early(lanternway.Record{Seq: 7, Expires: time.Now().Add(time.Hour)})
			return lanternway.Answer{Cost: lanternway.Traffic{Packets: 3}}, lanternway.ErrTimedOut
		})
	}})
	defer server.Close()

	var seq uint64
	answer, err := NewClient(server.URL).FindPeer(t.Context(), lanternway.PeerKey{}, Query{Early: func(r Early) { seq = r.Seq }})
	if seq != 7 || !errors.Is(err, lanternway.ErrTimedOut) || answer.Cost.Packets != 3 {
		t.Errorf("got number %d early, then %v, %v", seq, answer, err)
	}
}

// The lookup stands for a process that is held up between the node's last check and the reply.
func TestARecordThatExpiresBeforeTheReplyIsWrittenIsLeftOut(t *testing.T) {
	net, _ := startNetwork(t, 8)
	h := &handlers{node: net.Nodes[0]}
	live, expired := lanternway.Record{Seq: 1, Expires: time.Now().Add(time.Hour)}, lanternway.Record{Seq: 2, Expires: time.Now()}
	for _, records := range [][]lanternway.Record{{expired, live}, {expired}} {
		w := httptest.NewRecorder()
		err := h.lookUp(w, httptest.NewRequestWithContext(t.Context(), "GET", "/", nil), func(lanternway.Query) (lanternway.Answer, error) {
			return lanternway.Answer{Records: records}, nil
		})
		if w.Body.Len() > 0 || !hasOnlyUnconfirmed(err, len(records)-1) {
			t.Errorf("of %d records, one of them expired, it sent %q (%v)", len(records), w.Body, err)
		}
	}
	w := httptest.NewRecorder()
	err := h.lookUp(w, httptest.NewRequestWithContext(t.Context(), "GET", "/", nil), func(lanternway.Query) (lanternway.Answer, error) {
		return lanternway.Answer{Records: []lanternway.Record{expired, live}, Next: "more"}, nil
	})
	if err != nil || len(decode[Answer](t, w.Body.String()).Records) != 1 {
		t.Errorf("of a page with a cursor it sent %q (%v)", w.Body, err)
	}
}

// hasOnlyUnconfirmed reports whether err is the time-out of an answer that has lost a record on its way, and has so
// many left.
func hasOnlyUnconfirmed(err error, left int) bool {
	p, ok := errors.AsType[*Problem](err)
	return ok && errors.Is(err, lanternway.ErrTimedOut) && p.Reason == "just_expired" && len(p.Unconfirmed) == left
}

func TestAWatchSendsNoSettledPageThatHasLostARecordOnItsWay(t *testing.T) {
	net, _ := startNetwork(t, 8)
	h := &handlers{node: net.Nodes[0]}
	live, expired := lanternway.Record{Seq: 1, Expires: time.Now().Add(time.Hour)}, lanternway.Record{Seq: 2, Expires: time.Now()}
	for _, records := range [][]lanternway.Record{{expired, live}, {expired}} {
		w := httptest.NewRecorder()
		err := h.lookUpOrWatch(w, httptest.NewRequestWithContext(t.Context(), "GET", "/?watch=true", nil), nil, func(lanternway.Query) pages {
			return func(yield func(lanternway.Answer, error) bool) { yield(lanternway.Answer{Records: records}, nil) }
		})
		if line := decode[Problem](t, w.Body.String()); err != nil || !hasOnlyUnconfirmed(&line, len(records)-1) {
			t.Errorf("of %d records, one of them expired, it sent %q (%v)", len(records), w.Body, err)
		}
	}
}

// Two histories look alike to the node up to its write: it goes on at once, and the record must be sent, or it is stopped
// for seconds, and the record must not be. No check can come later than that. So the client checks again, as any other
// caller must. Here the node's last check was four seconds before the reply arrives.
func TestARecordThatExpiresWhileTheReplyIsBeingWrittenIsLeftOut(t *testing.T) {
	checked := time.Now().Add(-4 * time.Second)
	live, expired := Record{Expires: checked.Add(time.Hour)}, Record{Expires: checked.Add(time.Second)}
	for _, records := range [][]Record{{expired, live}, {expired}} {
		server := httptest.NewServer(methods{"GET": func(w http.ResponseWriter, _ *http.Request) error {
			w.Header().Set("Content-Type", "application/x-ndjson")
			send(w, Early{Record: expired})
			return sendLive(w, Answer{Records: records, Settled: true}, func() time.Time { return checked })
		}})
		early := func(Early) { t.Error("the expired record came early") }
		answer, err := NewClient(server.URL).FindPeer(t.Context(), lanternway.PeerKey{}, Query{Early: early})
		server.Close()
		if len(answer.Records) > 0 || !hasOnlyUnconfirmed(err, len(records)-1) {
			t.Errorf("of %d records, one of them expired, it gave %d (%v)", len(records), len(answer.Records), err)
		}
	}
}

func TestPaging(t *testing.T) {
	_, clients := startNetwork(t, 12)
	key, _ := lanternway.KeyOf(strings.NewReader("popular"))
	for _, c := range clients {
		if _, err := c.Provide(t.Context(), key, Offer{}); err != nil {
			t.Fatal(err)
		}
	}
	owners, total := map[lanternway.PeerKey]bool{}, 0
	for q, more := (Query{Limit: 5}), true; more; more = q.Cursor != "" {
		page, err := clients[0].Find(t.Context(), key, q)
		if err != nil || len(page.Records) > q.Limit {
			t.Fatalf("got %d records, %v", len(page.Records), err)
		}
		for _, r := range page.Records {
			owners[r.Owner] = true
		}
		q.Cursor, total = page.Next, total+len(page.Records)
	}
	if len(owners) != len(clients) || total != len(clients) {
		t.Errorf("the pages have %d records of %d owners, want %d", total, len(owners), len(clients))
	}
}

func TestRefusals(t *testing.T) {
	testnet, clients := startNetwork(t, 8)
	for _, tt := range []struct {
		request, body, header string
		status                int
	}{
		{"GET /v1/providers/xyz", "", "", 400},
		{"GET /v1/providers/", "", "", 400},
		{"DELETE /v1/providers/abcd", "", "", 400},
		{"GET /v1/peers/" + strings.Repeat("a", 40), "", "", 400},
		{"GET " + sample + "?limit=0", "", "", 400},
		{"GET " + sample + "?limit=1001", "", "", 400},
		{"GET " + sample + "?limit=ten", "", "", 400},
		{"GET " + sample + "?cursor=!", "", "", 400},
		{"GET " + sample + "?early=soon", "", "", 400},
		{"PUT " + sample, `{`, "", 400},
		{"PUT " + sample, `{} {}`, "", 400},
		{"PUT " + sample, `{"ttl": 60}`, "", 400},
		{"PUT " + sample, `{"ttl_seconds": 0}`, "", 400},
		{"PUT " + sample, `{"ttl_seconds": -1}`, "", 400},
		{"PUT " + sample, `{"ttl_seconds": 1e30}`, "", 400},
		{"PUT " + sample, `{"addresses": ["192.0.2.7:6881"]}`, "", 400},
		{"PUT " + sample, `{"addresses": ["/dns/` + strings.Repeat("a", 2000) + `"]}`, "", 400},
		{"PUT " + sample, strings.Repeat(" ", maxBody+1), "", 400},
		{"GET /v1/published?limit=1001", "", "", 400},
		{"GET /v1/held?limit=0", "", "", 400},
		{"GET /v1/held?cursor=nonsense", "", "", 400},
		{"POST " + sample, "", "", 405},
		{"GET /v2/status", "", "", 404},

		{"GET /", "", "Host: evil.example", 403},
		{"GET /v1/status", "", "Host: evil.example", 403},
		{"GET /v1/status", "", "Host: 127.0.0.1.evil.example:7400", 403},
		{"GET /v1/status", "", "Host: localhost:7400", 200},
		{"GET /v1/status", "", "Host: [::1]:7400", 200},
		{"GET /v1/status", "", "Origin: https://evil.example", 403},
		{"PUT " + sample, "", "Origin: https://evil.example", 403},
		{"PUT " + sample, "", "Origin: http://127.0.0.1:1", 403},
		{"PUT " + sample, "", "Origin: null", 403},
		{"DELETE " + sample, "", "Sec-Fetch-Site: cross-site", 403},
		{"DELETE " + sample, "", "Origin: " + clients[0].URL, 200},
	} {
		t.Run(fmt.Sprintf("%.30s %.30s %s", tt.request, tt.body, tt.header), func(t *testing.T) {
			ask(t, clients[0], tt.request, tt.body, tt.header).is(t, tt.status)
			if published := testnet.Nodes[0].Published(); len(published) > 0 {
				t.Errorf("published %v", published)
			}
		})
	}
}

func TestProblemHasTheStatusOfTheOutcomeAndTheHintOfTheCause(t *testing.T) {
	cutOff := errors.Join(lanternway.ErrTimedOut, lanternway.ErrNoPeers)
	for err, status := range map[error]int{cutOff: 504, errors.Join(lanternway.ErrNotSaved, cutOff): 503} {
		if p := ProblemOf(err); p.Status != status || !strings.Contains(p.Hint, "bootstrap") {
			t.Errorf("%q gives %#v", err, p)
		}
	}
}

func TestStatusTableAndMetrics(t *testing.T) {
	testnet, clients := startNetwork(t, 8)
	c := clients[1]
	ask(t, c, "GET "+sample, "").is(t, 404)

	checkDocument(t, "Status", ask(t, c, "GET /v1/status", "").body)
	if s, err := c.Status(t.Context()); err != nil || s.Peer != testnet.Nodes[1].Key() || s.Role != "serving" || s.Contacts != 7 {
		t.Errorf("status is %+v, %v", s, err)
	}
	checkDocument(t, "Table", ask(t, c, "GET /v1/table", "").body)
	if table, err := c.Table(t.Context()); err != nil || len(table.Contacts) != 7 {
		t.Errorf("table is %v, %v", table, err)
	}

	metrics := ask(t, c, "GET /metrics", "").is(t, 200).body
	for _, want := range []string{
		`role{role="serving"} 1`, `role{role="joining"} 0`, `contacts 7`,
		`sent_packets_total{purpose="lookup"} [1-9]\d*`, `sent_bytes_total{purpose="table"} [1-9]\d*`,
		`dropped_packets_total{reason="forged"} 0`, `lookups_total{outcome="not-found"} 1`, `lookup_seconds_bucket{le="60"} 1`,
	} {
		if !regexp.MustCompile("(?m)^lanternway_" + want + "$").MatchString(metrics) {
			t.Errorf("no %s in\n%s", want, metrics)
		}
	}
}

func TestRequestsWaitForTheNode(t *testing.T) {
	server := listen(t)
	time.AfterFunc(50*time.Millisecond, func() { server.Open(methods{"GET": describe}) })
	ask(t, NewClient(server.URL()), "GET /openapi.json", "").is(t, 200)
}

func TestOnlyLoopbackWithoutAToken(t *testing.T) {
	for _, addr := range []string{"0.0.0.0:0", "[::]:0", "192.0.2.7:0", "7400"} {
		if _, err := Listen(addr, "", slog.Default()); !errors.Is(err, lanternway.ErrInvalid) {
			t.Errorf("listening at %s: %v", addr, err)
		}
	}
}

func TestAnotherProgramIsNoNode(t *testing.T) {
	for _, h := range []http.HandlerFunc{
		http.NotFound,
		func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(http.StatusNotFound)
			io.WriteString(w, `{"error": "not found"}`)
		},
		func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", "application/json")
			io.WriteString(w, `{"ok": true}`)
		},
	} {
		server := httptest.NewServer(h)
		c := NewClient(server.URL)
		_, found := c.FindPeer(t.Context(), lanternway.PeerKey{}, Query{})
		_, withdrawn := c.Withdraw(t.Context(), lanternway.Key{})
		_, entrusted := c.Entrust(t.Context(), Batch{})
		_, healthy := c.Health(t.Context())
		for i, err := range []error{found, withdrawn, entrusted, healthy} {
			if !errors.Is(err, ErrNoNode) {
				t.Errorf("call %d got %v", i, err)
			}
		}
		server.Close()
	}
}

func FuzzReadOffer(f *testing.F) {
	f.Add(`{"addresses": ["/ip4/192.0.2.7/tcp/6881", "/dns/example.org/udp/1"], "ttl_seconds": 3600, "renew": false}`)
	f.Add(`{"ttl_seconds": 1e300}`)
	f.Fuzz(func(t *testing.T, body string) {
		var o Offer
		if readBody(nil, httptest.NewRequest(http.MethodPut, sample, strings.NewReader(body)), &o, "") != nil {
			return
		}
		if offer, err := o.parse(); err == nil && offer.Lifetime != 0 && offer.Lifetime < time.Second {
			t.Errorf("a lifetime of %v", offer.Lifetime)
		}
	})
}

func startNetwork(t *testing.T, nodes int) (*lanternway.Testnet, []*Client) {
	t.Parallel()
	testnet, err := lanternway.StartTestnet(t.Context(), nodes)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { testnet.Close() })
	var clients []*Client
	for _, node := range testnet.Nodes {
		server := listen(t)
		server.Open(Routes(node))
		clients = append(clients, NewClient(server.URL()))
	}
	return testnet, clients
}

// eventually waits for longer than any machine should need.
func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

func listen(t *testing.T) *Server {
	server, err := Listen("127.0.0.1:0", "", slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	return server
}

type response struct {
	status int
	header http.Header
	body   string
}

// ask makes a request such as "GET /metrics", as an outside script would.
func ask(t *testing.T, c *Client, request, body string, headers ...string) response {
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	req, _ := http.NewRequest(method, c.URL+path, strings.NewReader(body))
	for _, header := range headers {
		if name, value, ok := strings.Cut(header, ": "); ok {
			req.Header.Set(name, value)
			req.Host = req.Header.Get("Host")
		}
	}
	r, err := c.HTTP.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Body.Close()
	b, _ := io.ReadAll(r.Body)
	return response{r.StatusCode, r.Header, string(b)}
}

// is checks the status, and that a failure comes with a problem document.
func (r response) is(t *testing.T, status int) response {
	t.Helper()
	if r.status != status {
		t.Fatalf("got %d, want %d: %s", r.status, status, r.body)
	}
	if status >= http.StatusBadRequest {
		checkDocument(t, "Problem", r.body)
		if r.header.Get("Content-Type") != "application/problem+json" || decode[Problem](t, r.body).Status != status {
			t.Errorf("not a problem document for %d: %v %s", status, r.header, r.body)
		}
	}
	return r
}

func decode[T any](t *testing.T, document string) (v T) {
	t.Helper()
	if err := json.Unmarshal([]byte(document), &v); err != nil {
		t.Fatalf("%v: %s", err, document)
	}
	return v
}
