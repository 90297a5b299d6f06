package follow

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/fetch"
	"github.com/lanternway/lanternway/internal/network"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func owners(n int) (keys []lanternway.PeerKey) {
	for i := range n {
		keys = append(keys, lanternway.PeerKey{0xee, byte(i >> 8), byte(i)})
	}
	return keys
}

// A mock is a moderator with one list, and the node of its follower.
type mock struct {
	mu      sync.Mutex
	version lanternway.Record
	failure error
	files   map[fetch.Sum][]byte
	fetches int
	blocked []lanternway.PeerKey
}

func (m *mock) pointer(context.Context, Name) (lanternway.Record, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.version, m.failure
}

func (m *mock) file(_ context.Context, _ Name, sum fetch.Sum) ([]lanternway.PeerKey, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fetches++
	if m.files[sum] == nil {
		return nil, fetch.ErrNoneDelivered
	}
	return read(bytes.NewReader(m.files[sum]))
}

func (m *mock) block(owners []lanternway.PeerKey) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.blocked = owners
}

// state returns whom the node blocks, and how often it has fetched a file.
func (m *mock) state() (blocked []lanternway.PeerKey, fetches int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.blocked, m.fetches
}

// point sets the pointer to a file's hash. The file can be fetched if it is served.
func (m *mock) point(seq uint64, text []byte, served bool, failure error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	sum := sha256.Sum256(text)
	m.version, m.failure, m.files = lanternway.Record{Seq: seq, Value: fmt.Sprintf("%x", sum)}, failure, nil
	if served {
		m.files = map[fetch.Sum][]byte{sum: text}
	}
}

func TestOnlyANewerListThatIsWholeAndConfirmedReplacesTheLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, path, name := new(mock), filepath.Join(t.TempDir(), FileName), Name{lanternway.PeerKey{1}, "banned"}
		var f *Follower
		restart := func() {
			if f != nil {
				f.Close()
			}
			m.block(nil)
			var err error
			f, err = open(path, m, m.block, slog.New(slog.DiscardHandler))
			must(t, err)
		}
		expect := func(what string, count int, fails bool) {
			t.Helper()
			time.Sleep(checkPeriod)
			synctest.Wait()
			blocked, _ := m.state()
			if l := f.Lists()[0]; !slices.Equal(blocked, owners(count)) || (l.Err != nil) != fails {
				t.Fatalf("with %s, %d are blocked (%v), want %d", what, len(blocked), l.Err, count)
			}
		}
		restart()
		defer func() { f.Close() }()
		if len(f.Lists()) > 0 {
			t.Fatal("a new node follows a list")
		}
		m.point(5, File(owners(3)), true, nil)
		if l, err := f.Follow(t.Context(), name); err != nil || len(l.Owners) != 3 {
			t.Fatalf("it follows %+v (%v)", l, err)
		}
		for what, change := range map[string]func(){
			"an older pointer":       func() { m.point(4, File(owners(1)), true, nil) },
			"an unconfirmed pointer": func() { m.point(6, File(owners(1)), true, lanternway.ErrTimedOut) },
			"no pointer":             func() { m.point(0, nil, false, lanternway.ErrNotFound) },
			"no provider":            func() { m.point(6, File(owners(1)), false, nil) },
			"a bad line":             func() { m.point(6, append(File(owners(1)), "e3b0c442\n"...), true, nil) },
		} {
			change()
			expect(what, 3, true)
			restart()
			expect(what+" after a restart", 3, true)
		}

		m.point(7, []byte("<html>"), true, nil)
		expect("a web page", 3, true)
		_, before := m.state()
		expect("the same again", 3, true)
		if _, after := m.state(); after != before {
			t.Error("a list that is not valid is fetched again")
		}
		m.point(8, File(owners(50)), true, nil)
		must(t, os.MkdirAll(filepath.Join(path+".new", "in the way"), 0o700))
		expect("a disk that fails", 3, true)
		must(t, os.RemoveAll(path+".new"))
		expect("a disk that works again", 50, false)
		m.point(9, []byte{}, true, nil)
		expect("an empty list", 0, false)

		m.point(10, File(owners(2)), true, nil)
		expect("a short list", 2, false)
		must(t, f.Unfollow(name))
		ended := len(m.blocked) == 0
		if restart(); !ended || len(m.blocked)+len(f.Lists()) > 0 {
			t.Error("a list outlasts its following")
		}
		for i := range byte(MaxLists + 1) {
			if _, err := f.Follow(t.Context(), Name{lanternway.PeerKey{i}, "banned"}); (err != nil) != (i == MaxLists) {
				t.Errorf("list %d gives %v", i+1, err)
			}
		}
	})
}

func TestAListMayBeWrittenByHand(t *testing.T) {
	want := owners(2)
	for _, text := range []string{
		fmt.Sprintf("\ufeff# banned\r\n%v  spam\r\n\r\n%v\r\n%[1]v", want[1], want[0]),
		fmt.Sprintf("%v # spam\n%s\n", want[0], strings.ToUpper(want[1].String())),
		fmt.Sprintf("[%q, %q]", want[0], want[1]),
	} {
		if got, err := read(strings.NewReader(text)); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q has %v (%v)", text, got, err)
		}
	}
	for n := range 13 {
		value, fits := Inline(owners(n))
		_, isFile := sumIn(value)
		got, err := readInline(value)
		if isRight := err == nil && !isFile && slices.Equal(got, owners(n)); fits != (n <= 11) || (fits && !isRight) {
			t.Errorf("%d owners are %q, which has %d (%v)", n, value, len(got), err)
		}
	}
}

func TestNeitherACatalogueNorAnEmptyValuePassesForAList(t *testing.T) {
	var catalog, remarked bytes.Buffer
	for i := range 64 {
		seed := sha256.Sum256([]byte{byte(i)})
		fmt.Fprintf(&catalog, "%x  film%02d.mkv\n", seed, i)
		fmt.Fprintf(&remarked, "%x  case%02d\n", ed25519.NewKeyFromSeed(seed[:]).Public(), i)
	}
	if got, err := read(&catalog); !errors.Is(err, errBadList) {
		t.Errorf("a catalogue has %d owners (%v)", len(got), err)
	}
	if got, err := read(&remarked); len(got) != 64 {
		t.Errorf("real keys in that form are %d owners (%v)", len(got), err)
	}
	for _, value := range []string{"", " ", "#", fmt.Sprint(owners(2)[0], " ", owners(2)[1])} {
		if got, err := readInline(value); !errors.Is(err, errBadList) {
			t.Errorf("%q has %d owners (%v)", value, len(got), err)
		}
	}
}

func TestAListMayBeAsLongAsTheLimitAndNoLonger(t *testing.T) {
	for _, n := range []int{MaxOwners, MaxOwners + 1} {
		if _, err := read(bytes.NewReader(File(owners(n)))); errors.Is(err, errBadList) != (n > MaxOwners) {
			t.Errorf("%d owners give %v", n, err)
		}
	}
}

// served returns a target that a server on loopback has, and the count of its requests.
func served(t testing.TB, text []byte) (fetch.Target, *atomic.Int32) {
	requests := new(atomic.Int32)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		requests.Add(1)
		w.Write(text)
	}))
	t.Cleanup(server.Close)
	return fetch.Target{Sum: sha256.Sum256(text), Sources: []fetch.Source{{URL: server.URL}}}, requests
}

var private = fetch.Policy{Rules: network.Rules{Private: true}}

func TestAProviderCannotAimAFollowerAtLoopbackNorSendMoreThanTheLimit(t *testing.T) {
	network := lanternway.NewDevnet()
	network.Private = false
	node, err := lanternway.Start(t.Context(), lanternway.Config{
		Dir: t.TempDir(), Network: network, Listen: "127.0.0.1:0", PortMapping: lanternway.MapManual,
	})
	must(t, err)
	defer node.Close()
	target, requests := served(t, File(owners(20)))
	_, err = download(t.Context(), providers{node: node}.policy(false), t.TempDir(), target)
	if err == nil || !strings.Contains(err.Error(), fetch.ErrInward.Error()) || requests.Load() > 0 {
		t.Errorf("in a public network it makes %d requests (%v)", requests.Load(), err)
	}
	if got, err := download(t.Context(), private, t.TempDir(), target); len(got) != 20 {
		t.Errorf("in a private network it gets %d owners (%v)", len(got), err)
	}
	target, _ = served(t, bytes.Repeat([]byte("\n"), MaxBytes+1))
	if _, err := download(t.Context(), private, t.TempDir(), target); !errors.Is(err, fetch.ErrNoneDelivered) {
		t.Errorf("a file that is too long gives %v", err)
	}
}

func BenchmarkDownload(b *testing.B) {
	for _, n := range []int{12, MaxOwners} {
		target, _ := served(b, File(owners(n)))
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			for dir := b.TempDir(); b.Loop(); {
				_, err := download(b.Context(), private, dir, target)
				must(b, err)
			}
		})
	}
}
