package fetch

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lanternway/internal/network"
)

var content, junk = noise(1, 3<<20), noise(2, 3<<20)

func noise(seed byte, size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

func serve(t *testing.T, h http.HandlerFunc) Source {
	server := httptest.NewServer(h)
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return Source{URL: server.URL}
}

func giving(b []byte) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(b))
	}
}

// givingHalf ignores ranges, and after half of b it hangs, or hangs up.
func givingHalf(b []byte, hangs bool) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(len(b)))
		w.Write(b[:len(b)/2])
		if hangs {
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		}
	}
}

func silent(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

func endless(w http.ResponseWriter, r *http.Request) {
	for r.Context().Err() == nil {
		w.Write(junk)
	}
}

func trickling(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Length", strconv.Itoa(len(content)))
	for piece := range slices.Chunk(content, 1000) {
		if r.Context().Err() == nil {
			w.Write(piece)
			w.(http.Flusher).Flush()
			time.Sleep(200 * time.Millisecond)
		}
	}
}

// A scene is a folder that the content is fetched into.
type scene struct {
	*testing.T
	*Client
	Target
}

func newScene(t *testing.T) *scene {
	t.Parallel()
	dir, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dir.Close() })
	client := NewClient(Policy{Rules: network.Rules{Private: true}})
	return &scene{t, client, Target{Sum: sha256.Sum256(content), Dir: dir, Name: "file"}}
}

func (s *scene) from(handlers ...http.HandlerFunc) (Result, error) {
	s.Sources = nil
	for _, h := range handlers {
		s.Sources = append(s.Sources, serve(s.T, h))
	}
	ctx, cancel := context.WithTimeout(s.Context(), 3*time.Minute)
	defer cancel()
	return s.Fetch(ctx, s.Target)
}

func (s *scene) files() []string {
	found, _ := filepath.Glob(filepath.Join(s.Dir.Name(), "*"))
	return found
}

func (s *scene) expectContent(_ Result, err error) {
	s.Helper()
	if got, _ := s.Dir.ReadFile("file"); err != nil || !bytes.Equal(got, content) || len(s.files()) != 1 {
		s.Fatalf("it ended with %v, and the folder has %v", err, s.files())
	}
}

func TestOneGoodProviderIsEnough(t *testing.T) {
	t.Parallel()
	missing := http.NotFound
	for name, others := range map[string][]http.HandlerFunc{
		"corrupt":                   {giving(junk)},
		"short":                     {giving(content[:1000])},
		"long":                      {giving(slices.Concat(content, junk))},
		"empty":                     {giving(nil)},
		"silent":                    {silent, silent, silent},
		"missing":                   {missing},
		"slow":                      {trickling},
		"stalled":                   {givingHalf(content, true)},
		"stalled after a bad half":  {givingHalf(junk, true)},
		"gone after a bad half":     {givingHalf(junk, false)},
		"gone after a longer start": {givingHalf(slices.Concat(junk, junk, junk), false)},
		"endless":                   {endless},
		"all kinds":                 {givingHalf(junk, true), giving(junk), silent, trickling, givingHalf(junk, false)},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.expectContent(s.from(append(others, giving(content))...))
		})
	}
}

func TestNoFileIsLeftIfNoProviderIsGood(t *testing.T) {
	s := newScene(t)
	s.MaxSize = 20 << 20
	result, err := s.from(giving(junk), http.NotFound, endless, giving(slices.Repeat(junk, 7)))
	var all []error
	for _, f := range result.Failures {
		all = append(all, f.Err)
	}
	for _, want := range []error{ErrCorrupt, ErrEndless, ErrTooLarge} {
		if !errors.Is(errors.Join(all...), want) {
			t.Errorf("%q is not among the failures %v", want, all)
		}
	}
	if !errors.Is(err, ErrNoneDelivered) || len(s.files()) > 0 {
		t.Errorf("it ended with %v, and the folder has %v", err, s.files())
	}
}

func TestAProviderThatClaimsMoreThanTheDiskHasIsNotRead(t *testing.T) {
	s := newScene(t)
	result, err := s.from(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", fmt.Sprint(int64(1)<<60))
		endless(w, r)
	})
	if !errors.Is(err, ErrNoneDelivered) || !errors.Is(result.Failures[0].Err, ErrTooLarge) {
		t.Errorf("it ended with %v: %v", err, result.Failures)
	}
}

func TestADownloadResumesWhereAnEarlierRunEnded(t *testing.T) {
	s := newScene(t)
	if result, err := s.from(givingHalf(content, false)); err == nil || result.Size != int64(len(content)/2) {
		t.Fatalf("it ended with %v after %d bytes", err, result.Size)
	}
	if _, err := s.Dir.Stat("file"); err == nil {
		t.Fatal("half of the file has its name")
	}
	var asked atomic.Value
	s.expectContent(s.from(func(w http.ResponseWriter, r *http.Request) {
		asked.Store(r.Header.Get("Range"))
		giving(content)(w, r)
	}))
	if want := fmt.Sprintf("bytes=%d-", len(content)/2); asked.Load() != want {
		t.Errorf("it asked for %q, want %q", asked.Load(), want)
	}
}

func TestABadStartFromAnEarlierRunIsNotBlamedOnTheOnlyProvider(t *testing.T) {
	s := newScene(t)
	s.from(givingHalf(junk, false))
	s.expectContent(s.from(giving(content)))
}

func TestAFileThatAppearsMeanwhileIsKept(t *testing.T) {
	s := newScene(t)
	_, err := s.from(func(w http.ResponseWriter, r *http.Request) {
		s.Dir.WriteFile("file", []byte("mine"), 0o600)
		giving(content)(w, r)
	})
	if got, _ := s.Dir.ReadFile("file"); !errors.Is(err, ErrDiffers) || string(got) != "mine" {
		t.Errorf("it ended with %v, and the file has %d bytes", err, len(got))
	}
}

func TestTheSameFileMayAppearMeanwhile(t *testing.T) {
	s := newScene(t)
	s.expectContent(s.from(func(w http.ResponseWriter, r *http.Request) {
		s.Dir.WriteFile("file", content, 0o600)
		giving(content)(w, r)
	}))
}

func TestThePartOfALaterDownloadDoesNotGetTheName(t *testing.T) {
	s := newScene(t)
	later := serve(t, givingHalf(content, false))
	_, err := s.from(func(w http.ResponseWriter, r *http.Request) {
		os.Remove(s.files()[0]) // The user tidies up, and runs the command again.
		s.Fetch(r.Context(), Target{Sum: s.Sum, Dir: s.Dir, Name: s.Name, Sources: []Source{later}})
		giving(content)(w, r)
	})
	if got, unread := s.Dir.ReadFile("file"); unread == nil || !errors.Is(err, ErrLocal) {
		t.Fatalf("it ended with %v, and the file has %d of %d bytes", err, len(got), len(content))
	}
	s.expectContent(s.from(giving(content)))
}

func TestTwoDownloadsDoNotShareAPart(t *testing.T) {
	s := newScene(t)
	var second atomic.Value
	s.expectContent(s.from(func(w http.ResponseWriter, r *http.Request) {
		_, err := s.Fetch(s.Context(), Target{Sum: s.Sum, Dir: s.Dir, Name: s.Name})
		second.Store(errors.Is(err, ErrLocal))
		giving(content)(w, r)
	}))
	if second.Load() != true {
		t.Error("the second was not refused")
	}
}

func TestNoAddressNameOrRedirectLeadsIntoTheUsersNetwork(t *testing.T) {
	s := newScene(t)
	var reached atomic.Bool
	inside := serve(t, func(w http.ResponseWriter, r *http.Request) {
		reached.Store(true)
		giving(content)(w, r)
	})
	stranger := serve(t, func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, inside.URL, http.StatusFound) })
	public := Policy{}
	// Only the stranger's port passes for a public address.
	s.Client = &Client{strangers: public.client(func(at netip.AddrPort) bool {
		return "http://"+at.String() == stranger.URL || public.Rules.Allows(at)
	})}
	_, port, _ := net.SplitHostPort(strings.TrimPrefix(inside.URL, "http://"))
	s.Sources = []Source{inside, stranger, {URL: "http://localhost:" + port}, {URL: "http://[::ffff:127.0.0.1]:" + port}}
	result, err := s.Fetch(t.Context(), s.Target)
	if !errors.Is(err, ErrNoneDelivered) || reached.Load() || len(result.Failures) != len(s.Sources) {
		t.Fatalf("it ended with %v: %v", err, result.Failures)
	}
	for _, f := range result.Failures {
		if !errors.Is(f.Err, ErrInward) {
			t.Errorf("%s failed with %v", f.URL, f.Err)
		}
	}
}

func TestTheUsersPublicAddressesAreInward(t *testing.T) {
	blocks := Policy{Public: []netip.Addr{netip.MustParseAddr("81.2.7.10"), netip.MustParseAddr("2a02:1:2:3::10")}}.inward()
	for ip, want := range map[string]bool{"81.2.7.10": true, "81.2.7.11": false, "2a02:1:2:3::1": true, "2a02:1:2:4::1": false} {
		if slices.ContainsFunc(blocks, func(b netip.Prefix) bool { return b.Contains(netip.MustParseAddr(ip)) }) != want {
			t.Errorf("for %s it is not %v", ip, want)
		}
	}
}

func TestNothingIsFetchedWhileTheNodesInterfaceIsMissing(t *testing.T) {
	s := newScene(t)
	s.Client = NewClient(Policy{Rules: network.Rules{Private: true}, Interface: "no-such-tunnel"})
	if _, err := s.from(giving(content)); !errors.Is(err, ErrNoneDelivered) {
		t.Errorf("it ended with %v", err)
	}
}

func TestNoNameLeavesTheFolderOrIsHidden(t *testing.T) {
	for name, want := range map[string]string{
		"a": "a", "./a/b c": "a/b c", "a//b": "a/b", "a/./b": "a/b", "a..b": "a..b", "-": "-",
		"": "", ".": "", "./": "", "a/": "", "..": "", "../a": "", "a/../b": "", "/etc/passwd": "",
		".ssh/authorized_keys": "", "a/.git/config": "", "./.profile": "", "a\x00": "",
	} {
		if got, err := SafeName(name); filepath.ToSlash(got) != want || (err == nil) != (want != "") {
			t.Errorf("%q gives %q, %v", name, got, err)
		}
	}
}

func TestNoDirectoryOfANameMayBeALink(t *testing.T) {
	s := newScene(t)
	s.Dir.Mkdir(".git", 0o700)
	if err := s.Dir.Symlink(".git", "docs"); err != nil {
		t.Fatal(err)
	}
	if _, err := MakeParents(s.Dir, filepath.Join("docs", "hooks", "a")); !errors.Is(err, ErrDiffers) {
		t.Errorf("it ended with %v", err)
	}
}

func TestFilesThatEachFitAreNotWrittenTogetherIfBothDoNot(t *testing.T) {
	s := newScene(t)
	dir, _ := s.Dir.Open(".")
	defer dir.Close()
	mostOfTheDisk := func(w http.ResponseWriter) {
		w.Header().Set("Content-Length", fmt.Sprint(roomFor(dir)/3*2))
		w.Write(junk)
	}
	second := s.Target
	second.Name, second.Sources = "second", []Source{serve(t, func(w http.ResponseWriter, _ *http.Request) { mostOfTheDisk(w) })}
	var result Result
	ctx, cancel := context.WithCancel(t.Context())
	s.Sources = []Source{serve(t, func(w http.ResponseWriter, r *http.Request) {
		mostOfTheDisk(w)
		silent(w, r)
	})}
	s.Progress = func(int64, int64) {
		if ctx.Err() == nil {
			result, _ = s.Fetch(ctx, second)
		}
		cancel()
	}
	s.Fetch(ctx, s.Target)
	if len(result.Failures) != 1 || !errors.Is(result.Failures[0].Err, ErrTooLarge) || result.Size > 0 {
		t.Errorf("the second has ended with %+v", result)
	}
}

func TestAProviderThatKeepsBackTheLastByteIsOutpaced(t *testing.T) {
	s := newScene(t)
	allButOne := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(len(junk)))
		w.Write(junk[1:])
		w.(http.Flusher).Flush()
		silent(w, r)
	}
	withoutRanges := func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(len(content)))
		for piece := range slices.Chunk(content, len(content)/20) {
			time.Sleep(100 * time.Millisecond)
			w.Write(piece)
		}
	}
	result, err := s.from(allButOne, withoutRanges)
	s.expectContent(result, err)
	if len(result.Failures) > 0 {
		t.Errorf("it was waited for until %v", result.Failures[0].Err)
	}
}

func TestADownloadThroughAProxyGoesNeitherAroundItNorInward(t *testing.T) {
	s := newScene(t)
	const good, redirecting = "http://81.2.7.11/file", "http://81.2.7.12/file"
	var misled atomic.Value
	proxy := serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.RequestURI {
		case good, "http://provider.onion/file":
			giving(content)(w, r)
		case redirecting:
			http.Redirect(w, r, "http://192.168.1.1/", http.StatusFound)
		case "provider.example:443":
			w.WriteHeader(http.StatusBadGateway)
		default:
			misled.Store(r.RequestURI)
		}
	})
	choose := func(u *url.URL) (*url.URL, error) {
		if u.Hostname() == "127.0.0.1" {
			return nil, nil
		}
		return url.Parse(proxy.URL)
	}
	s.Client = NewClient(Policy{Proxy: choose, Public: []netip.Addr{netip.MustParseAddr("81.2.7.10")}})
	for at, want := range map[string]error{
		proxy.URL: ErrInward, redirecting: ErrInward, "http://81.2.7.10/": ErrInward, "http://[::ffff:10.0.0.1]/": ErrInward,
		"http://provider.example/": ErrUnchecked, "https://0x7f.1/": ErrUnchecked, "https://router/": ErrUnchecked,
		"https://printer.LOCAL/": ErrUnchecked, "https://printer.local./": ErrUnchecked, "https://provider.example/": nil,
	} {
		s.Sources = []Source{{URL: at}}
		result, _ := s.Fetch(t.Context(), s.Target)
		if len(result.Failures) != 1 || misled.Load() != nil {
			t.Fatalf("for %s the proxy was asked for %v: %v", at, misled.Load(), result.Failures)
		}
		err := result.Failures[0].Err
		if isRefused := errors.Is(err, ErrInward) || errors.Is(err, ErrUnchecked); isRefused != (want != nil) || (isRefused && !errors.Is(err, want)) {
			t.Errorf("%s failed with %v", at, err)
		}
	}
	for i, at := range []string{good, "http://provider.onion/file"} {
		s.Name, s.Sources = fmt.Sprint(i), []Source{{URL: at}}
		if result, err := s.Fetch(t.Context(), s.Target); err != nil {
			t.Errorf("%s failed with %v", at, result.Failures)
		}
	}
}

func TestAPageAboutADeadLinkDoesNotEraseThePart(t *testing.T) {
	s := newScene(t)
	s.from(givingHalf(content, false))
	result, err := s.from(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<p>This domain is for sale") })
	if !errors.Is(err, ErrNoneDelivered) || result.Size != int64(len(content)/2) {
		t.Errorf("it ended with %v, and has kept %d bytes", err, result.Size)
	}
}

func TestAProviderIsNotDroppedHoweverOftenItIsOutpaced(t *testing.T) {
	s := newScene(t)
	p, err := openPart(t.Context(), s.Target)
	if err != nil {
		t.Fatal(err)
	}
	defer p.abandon()
	d := &download{Client: s.Client, Target: s.Target, ctx: t.Context(), part: p, reports: make(chan func())}
	c := &candidate{Source: serve(t, givingHalf(content, true))}
	for range 20 {
		a, err := d.request(t.Context(), c.Source, 0, p.room())
		if err != nil {
			t.Fatal(err)
		}
		d.write(c, a)
		a.cancel(errOutpaced)
		(<-d.reports)()
	}
	if len(d.result.Failures) > 0 {
		t.Errorf("it is dropped: %v", d.result.Failures[0])
	}
}

func TestOnlyTimeInWhichADownloadRunsCountsAsAStall(t *testing.T) {
	s := newScene(t)
	synctest.Test(t, func(t *testing.T) {
		p, err := openPart(t.Context(), s.Target)
		if err != nil {
			t.Fatal(err)
		}
		defer p.abandon()
		d := &download{Client: s.Client, Target: s.Target, ctx: t.Context(), part: p, reports: make(chan func(), 1)}
		body, _ := io.Pipe()
		a := &answer{body: body, size: 1, left: 1, sized: true}
		a.ctx, a.cancel = context.WithCancelCause(t.Context())
		d.write(new(candidate), a)
		time.Sleep(2 * stallTime) // The process is paused.
		if d.look(); a.ctx.Err() != nil {
			t.Error("the provider is dropped at the first look")
		}
		for range stallTime / pace {
			time.Sleep(pace)
			d.look()
		}
		if a.ctx.Err() == nil {
			t.Error("a provider that sends nothing is kept")
		}
		body.Close()
		d.helpers.Wait()
	})
}
