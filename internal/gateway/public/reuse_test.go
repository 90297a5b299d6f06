package public

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/driver"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/public/publictest"
	"github.com/lanternway/lanternway/internal/record"
	"github.com/lanternway/lanternway/internal/via"
)

const hash = "c12fe1c06bba254a9dc9f519b335aa7c1367a88a"

var (
	content, _ = lanternway.ParseKey(hash)
	key        = keysOf(content)[0]
	owner      = publictest.NewOwner(0, true)
	providers  = "/v1/providers/" + hash
)

func offering() *publictest.Node {
	return new(publictest.Node).Hold(owner.Sign(publictest.Offer(key, time.Now(), 1)))
}

func call(g http.Handler, method, path, body string, change ...func(*http.Request)) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(method, path, strings.NewReader(body))
	for _, c := range change {
		c(r)
	}
	g.ServeHTTP(w, r)
	return w
}

func get(g http.Handler, path string, change ...func(*http.Request)) *httptest.ResponseRecorder {
	return call(g, http.MethodGet, path, "", change...)
}

// lifeOf returns a response's Age and max-age.
func lifeOf(t *testing.T, w *httptest.ResponseRecorder) (age, more time.Duration) {
	t.Helper()
	seconds, badAge := strconv.Atoi(w.Header().Get("Age"))
	left, badLife := strconv.Atoi(strings.TrimPrefix(w.Header().Get("Cache-Control"), "max-age="))
	if badAge != nil || badLife != nil {
		t.Fatalf("got %d with %v", w.Code, w.Header())
	}
	return time.Duration(seconds) * time.Second, time.Duration(left) * time.Second
}

func TestAnAnswerIsNeverOlderThanItSaysNorThanTenSeconds(t *testing.T) {
	for _, path := range []string{providers, via.Path + key.String()} {
		synctest.Test(t, func(t *testing.T) {
			node, began := offering(), make(chan time.Time, 100)
			node.Before = func(context.Context) error {
				began <- time.Now()
				time.Sleep(700 * time.Millisecond)
				return nil
			}
			g, starts := New(node, Policy{}), []time.Time{}
			for range 200 {
				age, more := lifeOf(t, get(g, path))
				for len(began) > 0 {
					starts = append(starts, <-began)
				}
				last := starts[len(starts)-1]
				if time.Since(last) <= 700*time.Millisecond && age > 0 {
					last = starts[len(starts)-2] // That one is still on its way.
				}
				if time.Since(last) >= age+time.Second || time.Since(last)+more > maxAge {
					t.Fatalf("an answer from %v ago says %v, and %v more", time.Since(last), age, more)
				}
				time.Sleep(230 * time.Millisecond)
			}
			time.Sleep(time.Second)
			if n := node.Lookups.Load(); n < 5 || n > 7 {
				t.Fatalf("46 s have taken %d lookups", n)
			}
		})
	}
}

func TestAnAnswerEndsWithItsFirstRecordOrOffer(t *testing.T) {
	for name, shorten := range map[string]func(*record.Draft, time.Time){
		"record": func(d *record.Draft, end time.Time) { d.Expires = end },
		"offer": func(d *record.Draft, end time.Time) {
			d.Claims = []record.Claim{{Writer: record.User, Edit: 1, Lifetime: time.Hour}, {Writer: record.Tracker, Edit: 1, Until: end}}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			d, end := publictest.Offer(key, time.Now(), 2), time.Now().Add(3500*time.Millisecond)
			shorten(&d, end)
			node := offering().Hold(publictest.NewOwner(1, true).Sign(d))
			g := New(node, Policy{})
			for ; time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
				if _, more := lifeOf(t, get(g, providers)); more > time.Until(end) || node.Lookups.Load() != 1 {
					t.Fatalf("%s: %v before its end, it may be kept for %v", name, time.Until(end), more)
				}
			}
			if get(g, providers); node.Lookups.Load() != 2 {
				t.Fatalf("%s: the answer has outlived it", name)
			}
		})
	}
}

func TestARecordThatExpiresOnItsWayIsNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := offering()
		node.Behind = time.Second
		g := New(hurried{node}, Policy{})
		time.Sleep(time.Hour)
		if w := get(g, providers); w.Code != http.StatusGatewayTimeout || strings.Contains(w.Body.String(), "signed") {
			t.Fatalf("got %d: %s", w.Code, w.Body)
		}
	})
}

// A hurried node's clock is ahead of that by which its lookups go.
type hurried struct{ *publictest.Node }

func (hurried) Now() time.Time { return time.Now() }

func TestOnlyRecordsAreReused(t *testing.T) {
	unconfirmed := &lanternway.UnsettledError{Reason: "holders_silent", Err: lanternway.ErrTimedOut}
	for status, err := range map[int]error{404: lanternway.ErrNotFound, 504: unconfirmed, 503: lanternway.ErrBusy} {
		node := &publictest.Node{Before: func(context.Context) error { return err }}
		g := New(node, Policy{})
		for range 3 {
			if w := get(g, providers); w.Code != status || w.Header().Get("Cache-Control") != "no-store" {
				t.Fatalf("got %d with %v", w.Code, w.Header())
			}
		}
		if node.Lookups.Load() != 3 {
			t.Fatalf("three answers of %d have taken %d lookups", status, node.Lookups.Load())
		}
	}
}

func TestAChangeDuringALookupOutdatesItsAnswer(t *testing.T) {
	node := offering()
	node.Before = func(ctx context.Context) error {
		if !driver.IsGuest(ctx) {
			t.Error("a visitor's lookup may fill the disk")
		}
		node.Changes.CompareAndSwap(0, 1)
		return nil
	}
	g := New(node, Policy{})
	for range 4 {
		get(g, providers)
	}
	if node.Lookups.Load() != 2 {
		t.Fatalf("there were %d lookups", node.Lookups.Load())
	}
}

func TestKeptAnswersStayWithinTheirMemory(t *testing.T) {
	var k kept
	k.init()
	answer, _ := offering().FindUnder(context.Background(), []record.Key{key}, firstPage)
	for i := range 200_000 {
		k.put(question{limit: i}, &result{Answer: answer})
	}
	size := 0
	for i := range k.shards {
		size += (len(k.shards[i].young) + len(k.shards[i].old)) * (&result{Answer: answer}).size()
	}
	if size > keptBytes || size == 0 {
		t.Fatalf("they take %d bytes", size)
	}
}

func TestWhatTheNodeItselfLearnsShowsToTheNextVisitor(t *testing.T) {
	ctx := t.Context()
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	net, err := lanternway.StartTestnet(ctx, 9)
	must(nil, err)
	defer net.Close()
	node, first, second := net.Nodes[0], net.Nodes[1], net.Nodes[2]
	g := New(node, Policy{})
	expect := func(after string, want int) {
		t.Helper()
		var page api.Answer
		var line api.Lookup
		var routed struct{ Providers []any }
		must(nil, json.Unmarshal(get(g, providers).Body.Bytes(), &page))
		must(nil, json.Unmarshal(call(g, "POST", "/v1/lookups", fmt.Sprintf(`{"keys": [%q]}`, hash)).Body.Bytes(), &line))
		must(nil, json.Unmarshal(get(g, "/routing/v1/providers/f01551114"+hash).Body.Bytes(), &routed))
		if len(page.Records) != want || len(line.Records) != want || len(routed.Providers) != want {
			t.Fatalf("after %s: got %d, %d and %d, want %d", after, len(page.Records), len(line.Records), len(routed.Providers), want)
		}
	}
	must(first.Provide(ctx, content, lanternway.Offer{}))
	must(second.Provide(ctx, content, lanternway.Offer{}))
	expect("two provides", 2)
	must(node.Provide(ctx, content, lanternway.Offer{}))
	expect("its own provide", 3)
	must(nil, node.Block(first.Key()))
	expect("a block", 2)
	must(nil, node.Unblock(first.Key()))
	expect("an unblock", 3)
	must(second.Withdraw(ctx, content))
	must(node.Find(ctx, content, lanternway.Query{}))
	expect("a withdrawal that it has seen", 2)
	must(node.Withdraw(ctx, content))
	expect("its own withdrawal", 1)
}

func BenchmarkReusedAnswer(b *testing.B) {
	g := New(offering(), Policy{})
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		for r := httptest.NewRequest(http.MethodGet, providers, nil); pb.Next(); {
			g.ServeHTTP(discard{http.Header{}}, r)
		}
	})
}

type discard struct{ header http.Header }

func (d discard) Header() http.Header       { return d.header }
func (discard) Write(b []byte) (int, error) { return len(b), nil }
func (discard) WriteHeader(int)             {}

func TestNoAnswerOutlastsASleepOfTheMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := offering()
		g := New(node, Policy{})
		get(g, providers)
		node.Behind = -maxAge // The time of day has moved on, and the timers have not.
		if get(g, providers); node.Lookups.Load() != 2 {
			t.Error("the answer from before is given again")
		}
	})
}
