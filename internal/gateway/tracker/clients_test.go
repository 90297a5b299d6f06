package tracker

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/anacrolix/torrent/bencode"
	"github.com/anacrolix/torrent/mse"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/lease"
)

// A swarmNode counts lookups, and finds a seeder from a set time on.
type swarmNode struct {
	fakeNode
	seederComes time.Time
	busyUntil   time.Time
	lookups     atomic.Int32
}

func (n *swarmNode) Find(_ context.Context, _ lanternway.Key, q lanternway.Query) (lanternway.Answer, error) {
	if time.Now().Before(n.busyUntil) {
		return lanternway.Answer{}, lanternway.ErrBusy
	}
	if n.lookups.Add(1); time.Now().Before(n.seederComes) {
		return lanternway.Answer{}, lanternway.ErrNotFound
	}
	return lanternway.Answer{Records: n.answer.Records[:min(len(n.answer.Records), q.Limit)]}, nil
}

// swarmStory also tells when a client is first introduced to a peer.
func swarmStory(t *testing.T, seederAfter time.Duration, tell func(*testing.T, *swarmNode, *Tracker, <-chan time.Time)) {
	synctest.Test(t, func(t *testing.T) {
		node := &swarmNode{fakeNode: fakeNode{published: make(chan string, 10_000)}, seederComes: time.Now().Add(seederAfter)}
		node.knows(1, "/ip4/192.0.2.2/tcp/6881")
		tracker, introduced := newTracker(t, node), make(chan time.Time, 1)
		tracker.starved.introduce = func(context.Context, netip.AddrPort, string, []netip.AddrPort) error {
			select {
			case introduced <- time.Now():
			default:
			}
			return nil
		}
		tell(t, node, tracker, introduced)
		time.Sleep(4 * lifetime)
	})
}

func ask(t *testing.T, tracker *Tracker, torrent int, rest string) (r reply) {
	t.Helper()
	if err := bencode.Unmarshal(get(tracker, fmt.Sprintf("info_hash=%020d&port=6881&%s", torrent, rest)).Body.Bytes(), &r); err != nil {
		t.Fatal(err)
	}
	return r
}

const starved = "left=100&downloaded=0"

func TestDownloaderThatCameFirstHearsOfItsSeederWithinAMinute(t *testing.T) {
	for name, leastInterval := range map[string]time.Duration{"Transmission": 0, "libtorrent": libtorrentInterval} {
		for after := time.Second; after < 3*time.Hour; after = after*5/4 + 7*time.Second {
			swarmStory(t, after, func(t *testing.T, node *swarmNode, tracker *Tracker, introduced <-chan time.Time) {
				for r, told := ask(t, tracker, 0, starved+"&event=started"), false; !told; {
					select {
					case <-introduced:
						told = true
					case <-time.After(max(time.Duration(r.Interval)*time.Second, leastInterval)):
						r = ask(t, tracker, 0, starved)
						told = len(r.Peers) > 0
					}
				}
				// A lookup takes ten seconds at most, and so does the client's first try at connecting.
				if waited := time.Since(node.seederComes); waited > 40*time.Second {
					t.Errorf("%s waited %v for a seeder that came after %v", name, waited, after)
				}
			})
		}
	}
}

func TestAWatchOutlastsARestart(t *testing.T) {
	swarmStory(t, time.Minute, func(t *testing.T, node *swarmNode, tracker *Tracker, _ <-chan time.Time) {
		ask(t, tracker, 0, starved+"&event=started")
		tracker.starved.end(fmt.Sprintf("%020d", 0), tracker.leases.On(numbered(0), lease.Tracker)[0].Client)
		again := New(node, tracker.leases, openGate{})
		again.starved.mu.Lock()
		defer again.starved.mu.Unlock()
		if len(again.starved.watches) != 1 {
			t.Error("the download is no longer watched")
		}
		for _, w := range again.starved.watches {
			w.stop() // It would dial for real.
		}
	})
}

func TestWatchEnds(t *testing.T) {
	for next, want := range map[string]int32{
		"left=0&event=completed": 2, "left=50&downloaded=50": 2, starved + "&event=stopped": 1,
		starved: 2 + int32(watchTime/watchPeriod), // The client then vanishes.
	} {
		swarmStory(t, 0, func(t *testing.T, node *swarmNode, tracker *Tracker, _ <-chan time.Time) {
			ask(t, tracker, 0, starved+"&event=started")
			ask(t, tracker, 0, next)
			if time.Sleep(time.Hour); node.lookups.Load() != want {
				t.Errorf("after %s there were %d lookups, want %d", next, node.lookups.Load(), want)
			}
		})
	}
}

func TestOnlyTheNewestDownloadsAreWatched(t *testing.T) {
	swarmStory(t, 0, func(t *testing.T, node *swarmNode, tracker *Tracker, _ <-chan time.Time) {
		for torrent := range 100 {
			ask(t, tracker, torrent, starved+"&event=started")
		}
		if time.Sleep(2*watchPeriod + time.Second); node.lookups.Load() != 100+2*maxWatched {
			t.Errorf("%d lookups", node.lookups.Load())
		}
		for torrent := range 100 {
			if r := ask(t, tracker, torrent, starved); (r.Interval == seconds(minInterval)) != (torrent >= 100-maxWatched) {
				t.Errorf("torrent %d is to come back in %d s", torrent, r.Interval)
			}
		}
	})
}

func TestTwentyHybridsAreWatched(t *testing.T) {
	swarmStory(t, 0, func(t *testing.T, node *swarmNode, tracker *Tracker, _ <-chan time.Time) {
		for hash := range 2 * 20 {
			ask(t, tracker, hash, starved+"&event=started")
		}
		if time.Sleep(watchPeriod + time.Second); node.lookups.Load() != 2*2*20 {
			t.Errorf("%d lookups", node.lookups.Load())
		}
	})
}

func TestASeederIsFoundBehindAllWhoWaitForIt(t *testing.T) {
	swarmStory(t, 0, func(t *testing.T, node *swarmNode, tracker *Tracker, _ <-chan time.Time) {
		seeder := node.answer.Records[0]
		node.answer.Records = nil
		for i := range byte(100) {
			node.knows(2+i, fmt.Sprintf("/ip4/198.51.100.%d/tcp/1", i), lease.Downloading.String())
		}
		node.answer.Records = append(node.answer.Records, seeder)
		first := make(chan string, 100)
		tracker.starved.introduce = func(_ context.Context, _ netip.AddrPort, _ string, peers []netip.AddrPort) error {
			first <- peers[0].String()
			return nil
		}
		ask(t, tracker, 0, starved+"&event=started")
		if got := <-first; got != "192.0.2.2:6881" {
			t.Errorf("the client was introduced to %s", got)
		}
		if r := ask(t, tracker, 0, starved); !strings.HasPrefix(string(r.Peers), "\xc0\x00\x02\x02") {
			t.Errorf("the client was given %x", r.Peers)
		}
	})
}

func TestOneClientsSeedsDoNotUseUpAnothersRation(t *testing.T) {
	swarmStory(t, 0, func(t *testing.T, _ *swarmNode, tracker *Tracker, _ <-chan time.Time) {
		for torrent := range 100 {
			ask(t, tracker, torrent, "left=0&event=started")
		}
		if got := get(tracker, hash+"&port=7000&left=0&event=started").Body.String(); !strings.Contains(got, "5:peers6:") {
			t.Errorf("aria2 with a magnet link got %q", got)
		}
	})
}

func TestADownloadWaitsOutABusyMoment(t *testing.T) {
	for _, rest := range []string{starved, "left=0"} {
		swarmStory(t, 0, func(t *testing.T, node *swarmNode, tracker *Tracker, _ <-chan time.Time) {
			node.busyUntil = time.Now().Add(3 * time.Second)
			if r := ask(t, tracker, 0, rest+"&event=started"); len(r.Peers) == 0 {
				t.Errorf("with %s it got %+v", rest, r)
			}
		})
	}
	swarmStory(t, 0, func(t *testing.T, node *swarmNode, tracker *Tracker, _ <-chan time.Time) {
		node.busyUntil = time.Now().Add(time.Hour)
		began := time.Now()
		got := get(tracker, hash+"&port=6881&"+starved).Body.String()
		if !strings.Contains(got, "the lookup failed") || time.Since(began) > 8*time.Second {
			t.Errorf("after %v it got %q", time.Since(began), got)
		}
	})
}

func TestHundredsOfSeedsDoNotHoldUpADownload(t *testing.T) {
	swarmStory(t, 0, func(t *testing.T, node *swarmNode, tracker *Tracker, _ <-chan time.Time) {
		returns := map[int]int{}
		for torrent := range 500 {
			if r := ask(t, tracker, torrent, "left=0&event=started"); r.Complete == nil {
				returns[r.Interval/60]++
			}
		}
		if r := ask(t, tracker, 500, starved+"&event=started"); len(r.Peers) == 0 || node.lookups.Load() != rationBurst+1 {
			t.Errorf("after %d lookups, the download got %+v", node.lookups.Load(), r)
		}
		for minute, seeds := range returns {
			if minute < 5 || minute >= 15 || seeds > 60*rationRate {
				t.Errorf("%d seeds come back in minute %d", seeds, minute)
			}
		}
	})
}

func TestScrapeTellsSeedersFromDownloaders(t *testing.T) {
	story(t, func(t *testing.T, node *fakeNode, tracker *Tracker) {
		scrape := func(query string) string {
			w := httptest.NewRecorder()
			tracker.ServeHTTP(w, httptest.NewRequest(http.MethodGet, ScrapePath+"?"+query, nil))
			return w.Body.String()
		}
		node.knows(1, "/ip4/192.0.2.1/tcp/1")
		node.knows(2, "/ip4/192.0.2.2/tcp/1", "/ip6/2001:db8::2/tcp/1")
		node.knows(3, "/ip4/192.0.2.3/tcp/1", lease.Downloading.String())
		node.knows(4, "/ip4/192.0.2.4/udp/7500") // No client is there.
		if got := scrape("info_hash=01234567890123456789"); got != "d5:filesd20:01234567890123456789d8:completei2e10:downloadedi0e10:incompletei1eeee" {
			t.Errorf("got %s", got)
		}
		var many string
		for torrent := range 60 {
			many += fmt.Sprintf("info_hash=%020d&", torrent)
		}
		began := time.Now()
		if got := strings.Count(scrape(many), "8:complete"); got != 45 || time.Since(began) >= 10*time.Second {
			t.Errorf("%d torrents were counted in %v, by a node that looks up five a second", got, time.Since(began))
		}
		for _, query := range []string{"", many + "info_hash=short"} {
			if got := scrape(query); got != "d14:failure reason26:info_hash must be 20 bytese" {
				t.Errorf("got %s", got)
			}
		}
		if synctest.Wait(); len(node.published) > 0 {
			t.Errorf("a scrape published %s", <-node.published)
		}
		get(tracker, started+"&left=1")
		if got := <-node.published; !strings.Contains(got, " /dns/downloading.invalid]") {
			t.Errorf("a download published %s", got)
		}
	})
}

func TestIntroduction(t *testing.T) {
	const hash = "01234567890123456789"
	client, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	heard := make(chan string)
	go func() {
		conn, _ := client.Accept()
		defer conn.Close()
		stream, _, err := mse.ReceiveHandshake(conn, func(try func([]byte) bool) { try([]byte(hash)) }, mse.DefaultCryptoSelector)
		if err != nil {
			heard <- err.Error()
			return
		}
		// A keep-alive and "have none" come before the list of extensions.
		io.WriteString(stream, greeting+hash+"-qB4520-012345678901"+"\x00\x00\x00\x00"+"\x00\x00\x00\x01\x0f"+"\x00\x00\x00\x1b\x14\x00d1:md12:ut_holepunchi4eee")
		all, _ := io.ReadAll(stream)
		heard <- string(all)
	}()
	peers := []netip.AddrPort{netip.MustParseAddrPort("192.0.2.2:6881"), netip.MustParseAddrPort("[2001:db8::3]:1")}
	go introduce(t.Context(), netip.MustParseAddrPort(client.Addr().String()), hash, peers)

	const want = "\x00\x00\x00\x1b\x14\x00d1:md12:ut_holepunchi1eee" +
		"\x00\x00\x00\x0e\x14\x04\x01\x00\xc0\x00\x02\x02\x1a\xe1\x00\x00\x00\x00" +
		"\x00\x00\x00\x1a\x14\x04\x01\x01\x20\x01\x0d\xb8\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x03\x00\x01\x00\x00\x00\x00"
	if got := <-heard; !strings.HasPrefix(got, greeting+hash) || got[greetingSize:] != want {
		t.Errorf("the client heard %q", got)
	}
}
