package interop

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lanternway"
	"github.com/lanternway/lanternway/internal/gateway/api"
	"github.com/lanternway/lanternway/internal/gateway/lease"
	"github.com/lanternway/lanternway/lab/testbed"
)

var (
	libraryTorrents = flag.Int("torrents", 0, "how many torrents qBittorrent has in TestLibraries")
	libraryPins     = flag.Int("pins", 0, "how many pins Kubo has in TestLibraries")
)

const libraryMembers = 40

// TestLibraries is "make libraries". The owner's node has the default upload cap. The other members have none, so that
// every key can be looked up after each step.
func TestLibraries(t *testing.T) {
	for name, story := range map[string]struct {
		size int
		tell func(*testing.T, *testbed.Internet, int)
	}{"qBittorrent": {*libraryTorrents, libraryInQBittorrent}, "Kubo": {*libraryPins, libraryInKubo}} {
		t.Run(name, func(t *testing.T) {
			if story.size == 0 {
				t.Skip(`it takes an hour; "make libraries" runs it`)
			}
			t.Parallel()
			internet := testbed.NewInternet(t, "--upload-cap", "0")
			for len(internet.Members) < libraryMembers {
				host, _ := internet.NewHost(t)
				internet.Members = append(internet.Members, internet.StartNode(host, "--upload-cap", "0"))
			}
			for _, member := range internet.Members {
				member.Await(lanternway.Serving)
			}
			story.tell(t, internet, story.size)
		})
	}
}

func libraryInQBittorrent(t *testing.T, internet *testbed.Internet, size int) {
	h := newHome(t, internet)
	l := newLibrary(t, internet, h.Node, "/ip4/"+h.router.ip+"/tcp/6881")
	for len(l.keys) < size {
		var torrents []made
		for range min(size-len(l.keys), 1000) {
			m := makeTorrent(fmt.Sprint("film-", len(l.keys)), version1, "")
			torrents, l.keys = append(torrents, m), append(l.keys, m.hash())
		}
		h.seed(torrents...)
	}
	l.step("attach", func() { h.attach("Added") })
	l.step("until all are saved", l.awaitSaved)
	l.expectFound(size)
	l.restartNode()
	l.step("restart qBittorrent", func() {
		h.restartQBittorrent(size)
		l.await("qBittorrent has loaded its torrents", time.Hour, func(api.Status) bool { return len(h.torrents()) == size })
		l.awaitSaved()
	})
	l.expectFound(size)
	l.step("kill qBittorrent, until all are withdrawn", func() {
		h.qBittorrent.Kill()
		l.await("all are withdrawn", lease.AnnounceLifetime, func(s api.Status) bool { return s.Published == 1 && s.Queued == 0 })
	})
	l.expectFound(0)
}

func libraryInKubo(t *testing.T, internet *testbed.Internet, size int) {
	ipfs, h := tool(t, "ipfs"), internet.StartNode(newRouter(t, internet).newHost(2))
	h.Await(lanternway.Client)
	prepareKubo(t, h)
	stop := startKubo(t, h, "Provide.Strategy", `"roots"`, "Addresses.Swarm", `["/ip4/0.0.0.0/tcp/4001",
		"/ip4/0.0.0.0/udp/4001/webrtc-direct", "/ip4/0.0.0.0/udp/4001/quic-v1", "/ip4/0.0.0.0/udp/4001/quic-v1/webtransport"]`)
	l := newLibrary(t, internet, h, "/tcp/4001/p2p/"+h.Run(ipfs, "id", "--format", "<id>"))
	l.step("ipfs add", func() {
		for len(l.keys) < size {
			args := []string{"add", "--quiet"}
			for i := range min(size-len(l.keys), 500) {
				name := fmt.Sprint("page-", len(l.keys)+i)
				write(t, h.Host, name, []byte(name))
				args = append(args, name)
			}
			l.keys = append(l.keys, strings.Fields(h.Run(ipfs, args...))...)
		}
	})
	l.step("until all are saved", l.awaitSaved)
	l.expectFound(size)
	l.restartNode()
	l.step("restart Kubo, and have it provide all again", func() {
		stop()
		startKubo(t, h)
		h.Run(ipfs, "routing", "reprovide")
		l.awaitSaved()
	})
	l.expectFound(size)
}

// A library is the keys that one program has, and the nodes that publish and read them.
type library struct {
	t             *testing.T
	internet      *testbed.Internet
	owner, reader *testbed.Node
	keys          []string
	// ending is that of an address which each record must have.
	ending string
}

func newLibrary(t *testing.T, internet *testbed.Internet, owner *testbed.Node, ending string) *library {
	return &library{t: t, internet: internet, owner: owner, reader: internet.Members[1], ending: ending}
}

// step logs what something costs the owner's node.
func (l *library) step(what string, do func()) {
	l.t.Helper()
	began := time.Now()
	sentBefore, cpuBefore, _ := l.costs()
	do()
	sent, cpu, memory := l.costs()
	l.t.Logf("%s: %v, %.1f MB sent, %v of processor, %d MiB of memory",
		what, time.Since(began).Round(time.Second), float64(sent-sentBefore)/1e6, cpu-cpuBefore, memory>>20)
}

func (l *library) costs() (sent uint64, cpu time.Duration, memory uint64) {
	s, _ := l.owner.API.Status(l.t.Context())
	for _, traffic := range s.Sent {
		sent += traffic.Bytes
	}
	stat, _ := os.ReadFile(filepath.Join("/proc", strconv.Itoa(l.owner.Process.Pid), "stat"))
	for _, field := range strings.Fields(string(stat))[13:15] {
		ticks, _ := strconv.Atoi(field)
		cpu += time.Duration(ticks) * 10 * time.Millisecond
	}
	return sent, cpu, s.MemoryBytes
}

func (l *library) await(what string, limit time.Duration, holds func(api.Status) bool) {
	for deadline := time.Now().Add(limit); ; time.Sleep(2 * time.Second) {
		s, err := l.owner.API.Status(l.t.Context())
		if err == nil && holds(s) {
			return
		}
		if time.Now().After(deadline) {
			l.t.Fatalf("gave up waiting until %s: %+v, %v", what, s, err)
		}
	}
}

func (l *library) awaitSaved() {
	last := -1
	l.await("all are saved", time.Hour, func(s api.Status) bool {
		steady := s.Published == last && s.Published > len(l.keys)
		last = s.Published
		return steady && s.Unsaved == 0
	})
}

// restartNode kills the owner's node. Every key must be found while it is off, and after it is back.
func (l *library) restartNode() {
	l.owner.Stop()
	l.expectFound(len(l.keys))
	began := time.Now()
	*l.owner = *l.internet.StartNode(l.owner.Host)
	l.t.Logf("the node answers %v after its start", time.Since(began).Round(100*time.Millisecond))
	l.step("until all are shown saved again", l.awaitSaved)
	l.expectFound(len(l.keys))
}

// expectFound looks up every key from another node.
func (l *library) expectFound(want int) {
	l.t.Helper()
	isOwners := func(r api.Record) bool {
		isRight := func(address string) bool { return strings.HasSuffix(address, l.ending) }
		return r.Owner == l.owner.Key && slices.ContainsFunc(r.Addresses, isRight)
	}
	began, found, statuses := time.Now(), 0, map[int]int{}
	for keys := range slices.Chunk(l.keys, api.MaxLookups) {
		err := l.reader.API.FindAll(l.t.Context(), keys, api.Query{}, func(answer api.Lookup) {
			statuses[answer.Status]++
			if slices.ContainsFunc(answer.Records, isOwners) {
				found++
			}
		})
		if err != nil {
			l.t.Fatal(err)
		}
	}
	l.t.Logf("found %d of %d in %v", found, len(l.keys), time.Since(began).Round(time.Second))
	if found != want || statuses[404] != len(l.keys)-want {
		l.t.Errorf("want %d found and the rest not; the statuses are %v", want, statuses)
	}
}
