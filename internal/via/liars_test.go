package via_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/public"
	"github.com/lanternway/lanternway/internal/gateway/public/publictest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/via"
)

// These tests hold both clients, in Go and in JavaScript, to the promises.

var (
	content, _ = lanternway.ParseKey("c12fe1c06bba254a9dc9f519b335aa7c1367a88a")
	key        = record.ProvidersOf(content.Multihash())
	otherKey   = record.ProvidersOf([]byte("other"))
	owners     = sync.OnceValue(func() (all []publictest.Owner) {
		for i := range 200 {
			all = append(all, publictest.NewOwner(i, true))
		}
		return all
	})
)

// A history has an offer by each owner. A third of them have then changed it, a sixth have withdrawn it, and another
// sixth have replaced it by one that has expired.
type history struct {
	before, after []record.Record
	// newest has the Seq of each owner that is live.
	newest map[lanternway.PeerKey]uint64
}

func newHistory(size int) (h history) {
	h.newest = map[lanternway.PeerKey]uint64{}
	first, second := time.Now().Add(-10*time.Minute), time.Now().Add(-5*time.Minute)
	for i, o := range owners()[:size] {
		h.before = append(h.before, o.Sign(publictest.Offer(key, first, 1)), o.Sign(publictest.Offer(otherKey, second, 3)))
		d := publictest.Offer(key, second, 2)
		switch i % 6 {
		case 1:
			d = publictest.Withdrawal(key, second)
		case 2:
			d.Expires = second.Add(time.Minute)
		case 3, 4:
			d = publictest.Offer(key, first, 1)
		}
		r := o.Sign(d)
		h.after = append(h.after, r)
		if r.Live(time.Now()) {
			h.newest[o.Key] = r.Edit()
		}
	}
	return h
}

func gatewayOf(records ...record.Record) http.Handler {
	return public.New(new(publictest.Node).Hold(records...), public.Policy{})
}

func serve(t *testing.T, gateways ...http.Handler) (urls []string) {
	for _, g := range gateways {
		s := httptest.NewServer(g)
		t.Cleanup(s.Close)
		urls = append(urls, s.URL)
	}
	return urls
}

var signedField = regexp.MustCompile(`"signed":"[^"]*"`)

// altering changes the signed bytes of each record that g gives.
func altering(g http.Handler, alter func([]byte) []byte) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		honest := httptest.NewRecorder()
		g.ServeHTTP(honest, r)
		w.WriteHeader(honest.Code)
		w.Write(signedField.ReplaceAllFunc(honest.Body.Bytes(), func(field []byte) []byte {
			signed, _ := base64.StdEncoding.DecodeString(string(field[len(`"signed":"`) : len(field)-1]))
			return fmt.Appendf(nil, `"addresses":["/ip4/6.6.6.6/tcp/6"],"signed":%q`, base64.StdEncoding.EncodeToString(alter(signed)))
		}))
	})
}

func rewriting(g http.Handler, rewrite func(*http.Request)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		rewrite(r)
		g.ServeHTTP(w, r)
	})
}

func stalling(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

// A liar is unsettling if it may be taken for an honest gateway that has failed.
type liar struct {
	name       string
	unsettling bool
	http.Handler
}

func (h history) liars() []liar {
	past, now := gatewayOf(h.before...), time.Now()
	expired := publictest.Offer(key, now.Add(-2*time.Hour), 4)
	return []liar{
		{"replays", false, past},
		{"withholds", false, gatewayOf()},
		{"alters an address", false, altering(past, func(b []byte) []byte {
			return bytes.Replace(b, []byte{192, 0, 2, 7}, []byte{6, 6, 6, 6}, 1)
		})},
		{"raises a number", false, altering(past, func(b []byte) []byte {
			b[65] |= 4
			return b
		})},
		{"sends junk", false, altering(past, func([]byte) []byte { return []byte("junk") })},
		{"answers for another key", false, rewriting(past, func(r *http.Request) { r.URL.Path = via.Path + otherKey.String() })},
		{"repeats its first page", false, rewriting(past, func(r *http.Request) { r.URL.RawQuery = "" })},
		{"has an owner without work", false, gatewayOf(publictest.NewOwner(1, false).Sign(publictest.Offer(key, now, 5)))},
		{"has an expired record", false, public.New(
			(&publictest.Node{Behind: 90 * time.Minute}).Hold(publictest.NewOwner(999, true).Sign(expired)), public.Policy{})},
		{"stalls", true, http.HandlerFunc(stalling)},
		{"replays, and then stalls", true, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("owners") {
				stalling(w, r)
			}
			gatewayOf(h.before[2:]...).ServeHTTP(w, r) // It lacks an owner, and so is asked about that.
		})},
		{"belongs to another network", true, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(via.NetworkHeader, strings.Repeat("ab", 32))
			w.WriteHeader(http.StatusNotFound)
			fmt.Fprint(w, `{"settled":true}`)
		})},
		{"is another server", true, http.NotFoundHandler()},
		{"never ends its answer", true, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			for r.Context().Err() == nil {
				w.Write(bytes.Repeat([]byte(" "), 64<<10))
			}
		})},
	}
}

// An outcome is what a client makes of a lookup, with all of its pages.
type outcome struct {
	Status  string // "settled", "not found" or "unconfirmed"
	Records []shown
}

type shown struct {
	Owner     lanternway.PeerKey
	Seq       uint64
	Addresses []string
	Value     string
}

// A request is for the providers of content, or for a pointer if it has a label. Its folder has the marks.
type request struct {
	Dir      string
	Gateways []string
	Limit    int
	Owner    lanternway.PeerKey
	Label    string
	// Magnet, if set, takes the place of content.
	Magnet string
}

type reader func(*testing.T, request) outcome

var readers = map[string]reader{"go": readInGo}

func withEachReader(t *testing.T, test func(*testing.T, reader)) {
	t.Parallel()
	for name, read := range readers {
		t.Run(name, func(t *testing.T) { test(t, read) })
	}
}

func readInGo(t *testing.T, r request) (o outcome) {
	client, err := lanternway.OpenLight(lanternway.LightConfig{Dir: r.Dir, Network: publictest.Network(), Via: r.Gateways})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for q := (lanternway.Query{Limit: r.Limit}); o.Status == ""; {
		var a lanternway.Answer
		if r.Label != "" {
			a, err = client.FindPointer(context.Background(), r.Owner, r.Label, q)
		} else {
			sought, _ := lanternway.ParseContent(cmp.Or(r.Magnet, content.String()))
			a, err = client.FindContent(context.Background(), sought, q)
		}
		for _, each := range append(a.Records, lanternway.Unconfirmed(err)...) {
			s := shown{Owner: each.Owner, Seq: each.Seq, Value: each.Value}
			for _, address := range each.Addresses {
				s.Addresses = append(s.Addresses, address.String())
			}
			o.Records = append(o.Records, s)
		}
		switch q.Cursor = a.Next; {
		case errors.Is(err, lanternway.ErrNotFound):
			o.Status = "not found"
		case errors.Is(err, lanternway.ErrTimedOut):
			o.Status = "unconfirmed"
		case err != nil:
			t.Fatal(err)
		case a.Next == "":
			o.Status = "settled"
		}
	}
	return o
}

// versions fails if an owner comes twice, or with an address that it has not signed for this key.
func (o outcome) versions(t *testing.T) map[lanternway.PeerKey]uint64 {
	t.Helper()
	versions := map[lanternway.PeerKey]uint64{}
	for _, r := range o.Records {
		isSigned := slices.Contains([]string{"/ip4/192.0.2.7/tcp/1", "/ip4/192.0.2.7/tcp/2"}, strings.Join(r.Addresses, ","))
		if versions[r.Owner] != 0 || !isSigned {
			t.Fatalf("got %+v", r)
		}
		versions[r.Owner] = r.Seq
	}
	return versions
}

// inParallel runs cases that mostly wait all at once, however few cores there are.
func inParallel[T any](t *testing.T, cases []T, name func(T) string, test func(*testing.T, T)) {
	var running sync.WaitGroup
	for _, c := range cases {
		running.Go(func() { t.Run(name(c), func(t *testing.T) { test(t, c) }) })
	}
	running.Wait()
}

func (l liar) String() string { return l.name }

func TestOneHonestGatewayOfThreeIsEnough(t *testing.T) {
	withEachReader(t, func(t *testing.T, read reader) {
		for _, size := range []int{6, 200} {
			h := newHistory(size)
			test := func(t *testing.T, l liar) {
				gateways := serve(t, l, gatewayOf(h.before...), gatewayOf(h.after...))
				got := read(t, request{Dir: t.TempDir(), Gateways: gateways, Limit: 50})
				versions := got.versions(t)
				for owner, seq := range versions {
					if h.newest[owner] != seq {
						t.Fatalf("of %d owners, %v is shown at %d and not at %d", size, owner, seq, h.newest[owner])
					}
				}
				switch {
				case l.unsettling && (got.Status != "unconfirmed" || len(versions) == 0):
					t.Fatalf("of %d owners, %d are %s", size, len(versions), got.Status)
				case !l.unsettling && (got.Status != "settled" || len(versions) != len(h.newest)):
					t.Fatalf("of %d live owners, %d are %s", len(h.newest), len(versions), got.Status)
				}
			}
			all := h.liars()
			for _, l := range all {
				if !l.unsettling {
					t.Run(l.name, func(t *testing.T) { test(t, l) })
				}
			}
			inParallel(t, slices.DeleteFunc(all, func(l liar) bool { return !l.unsettling }), liar.String, test)
		}
	})
}

func TestALiarAloneShowsNothingForgedExpiredOrEarlier(t *testing.T) {
	withEachReader(t, func(t *testing.T, read reader) {
		h := newHistory(6)
		inParallel(t, h.liars(), liar.String, func(t *testing.T, l liar) {
			// It learns of the withdrawals only by being shown their offers.
			dir := t.TempDir()
			read(t, request{Dir: dir, Gateways: serve(t, gatewayOf(h.before...), gatewayOf(h.after...))})
			got := read(t, request{Dir: dir, Gateways: serve(t, l)})
			for owner, seq := range got.versions(t) {
				if h.newest[owner] != seq {
					t.Fatalf("%v is shown at %d after %d", owner, seq, h.newest[owner])
				}
			}
			if mayWithhold := l.name == "withholds" || l.name == "has an expired record"; got.Status == "not found" && !mayWithhold {
				t.Fatal("a lie has passed for an answer")
			}
		})
	})
}

func TestEveryLimitGoesThroughAllOwnersOnce(t *testing.T) {
	withEachReader(t, func(t *testing.T, read reader) {
		// 60 owners leave exactly two full pages.
		for _, c := range []struct{ size, limit int }{{60, 20}, {30, 20}, {31, 1}, {60, 7}, {200, 1000}} {
			h := newHistory(c.size)
			gateways := serve(t, gatewayOf(h.after...), gatewayOf(h.after...))
			got := read(t, request{Dir: t.TempDir(), Gateways: gateways, Limit: c.limit})
			if got.Status != "settled" || !maps.Equal(got.versions(t), h.newest) {
				t.Errorf("%+v: %d of %d are %s", c, len(got.Records), len(h.newest), got.Status)
			}
		}
	})
}

func TestAPointerNeverGoesBack(t *testing.T) {
	withEachReader(t, func(t *testing.T, read reader) {
		owner, label, now := owners()[0], "café/latest", time.Now()
		// setAt is the time of the value, which a later number need not have a later one of.
		version := func(value string, numbered, setAt time.Duration) http.Handler {
			d := publictest.Offer(record.PointerOf(owner.Key, label), now.Add(numbered), 1)
			d.Claims = []record.Claim{{
				Writer: record.User, Edit: record.Millis(now.Add(setAt)), Lifetime: time.Hour, Addresses: record.Pieces(value),
			}}
			return gatewayOf(owner.Sign(d))
		}
		long := strings.Repeat("два", 100)
		one, two := version("one", -9*time.Minute, -9*time.Minute), version(long, -8*time.Minute, -8*time.Minute)
		withdrawn := gatewayOf(owner.Sign(publictest.Withdrawal(record.PointerOf(owner.Key, label), now)))
		dir := t.TempDir()
		for i, step := range []struct {
			gateways      []http.Handler
			status, value string
		}{
			{[]http.Handler{one, two, one}, "settled", long},
			{[]http.Handler{one}, "unconfirmed", ""},
			{[]http.Handler{version("one", -7*time.Minute, -9*time.Minute)}, "unconfirmed", ""},
			{[]http.Handler{two, withdrawn}, "not found", ""},
			{[]http.Handler{two}, "unconfirmed", ""},
		} {
			got := read(t, request{Dir: dir, Gateways: serve(t, step.gateways...), Owner: owner.Key, Label: "cafe\u0301/latest"})
			value := ""
			for _, r := range got.Records {
				value += r.Value
			}
			if got.Status != step.status || value != step.value {
				t.Fatalf("step %d: got %+v", i, got)
			}
		}
	})
}

func TestAColdLookupOfAFullPageAsksEachGatewayOnceInUnder20kB(t *testing.T) {
	withEachReader(t, func(t *testing.T, read reader) {
		var records []record.Record
		for _, o := range owners()[:via.PageSize] {
			records = append(records, o.Sign(publictest.Offer(key, time.Now(), 1)))
		}
		var requests, size atomic.Int64
		counted := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var both bytes.Buffer
			response := httptest.NewRecorder()
			gatewayOf(records...).ServeHTTP(response, r)
			r.Write(&both)
			response.Result().Write(&both)
			requests.Add(1)
			size.Add(int64(both.Len()))
			w.Write(response.Body.Bytes())
		})
		got := read(t, request{Dir: t.TempDir(), Gateways: serve(t, counted, counted, counted)})
		t.Log(size.Load(), "bytes")
		if len(got.Records) != via.PageSize || requests.Load() != 3 || size.Load() >= 20_000 {
			t.Fatalf("%d records took %d requests and %d bytes", len(got.Records), requests.Load(), size.Load())
		}
	})
}

func TestAClientWaitsForAGatewayThatIsBusy(t *testing.T) {
	withEachReader(t, func(t *testing.T, read reader) {
		h := newHistory(6)
		var asked atomic.Int64
		busy := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if asked.Add(1) <= 2 {
				w.WriteHeader(http.StatusTooManyRequests)
				return
			}
			gatewayOf(h.after...).ServeHTTP(w, r)
		})
		got := read(t, request{Dir: t.TempDir(), Gateways: serve(t, busy)})
		if got.Status != "settled" || !maps.Equal(got.versions(t), h.newest) {
			t.Fatalf("got %+v", got)
		}
	})
}

// A page's ended versions are whatever its lookup came across, and a stale holder may have shown those.
func TestAnOldEndedVersionOnAPageIsNoWordAboutItsOwner(t *testing.T) {
	withEachReader(t, func(t *testing.T, read reader) {
		owner, now := owners()[0], time.Now()
		old := owner.Sign(publictest.Withdrawal(key, now.Add(-3*time.Minute)))
		replayed := owner.Sign(publictest.Offer(key, now.Add(-2*time.Minute), 1))
		asked := gatewayOf(owner.Sign(publictest.Withdrawal(key, now.Add(-time.Minute))))
		honest := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("owners") {
				asked.ServeHTTP(w, r)
			} else {
				json.NewEncoder(w).Encode(via.Reply{Settled: true, Ended: []via.Signed{{Signed: []byte(old.Signed())}}})
			}
		})
		if got := read(t, request{Dir: t.TempDir(), Gateways: serve(t, gatewayOf(replayed), honest)}); got.Status != "not found" {
			t.Fatalf("got %+v", got)
		}
	})
}

func TestAnEmptyFirstPageIsNoAnswerWhileTheNextFails(t *testing.T) {
	withEachReader(t, func(t *testing.T, read reader) {
		teasing := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("after") {
				w.WriteHeader(http.StatusBadGateway)
			}
			json.NewEncoder(w).Encode(via.Reply{Settled: true, More: true})
		})
		got := read(t, request{Dir: t.TempDir(), Gateways: serve(t, teasing), Owner: owners()[0].Key, Label: "latest"})
		if got.Status != "unconfirmed" {
			t.Fatalf("got %+v", got)
		}
	})
}

func TestNoWalkEndsWithoutAnOwnerWhoseUpdateTheGatewayLacks(t *testing.T) {
	withEachReader(t, func(t *testing.T, read reader) {
		for _, size := range []int{2, 50} {
			var before []record.Record
			for _, o := range owners()[:size] {
				before = append(before, o.Sign(publictest.Offer(key, time.Now().Add(-time.Minute), 1)))
			}
			update, dir := owners()[0].Sign(publictest.Offer(key, time.Now(), 2)), t.TempDir()
			read(t, request{Dir: dir, Gateways: serve(t, gatewayOf(update))})
			got := read(t, request{Dir: dir, Gateways: serve(t, gatewayOf(before...)), Limit: 20})
			if got.Status != "unconfirmed" || len(got.Records) == 0 {
				t.Errorf("%d of %d owners are %s", len(got.Records), size, got.Status)
			}
			got = read(t, request{Dir: dir, Gateways: serve(t, gatewayOf(append(before[1:], update)...)), Limit: 20})
			if got.Status != "settled" || len(got.versions(t)) != size {
				t.Errorf("once it has caught up, %d of %d owners are %s", len(got.Records), size, got.Status)
			}
		}
	})
}
